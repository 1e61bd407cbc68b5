package monitor

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Leadership decides whether this node polls the cluster and runs the placer, and keeps the leader's last advisory. A
// source of the system bucket takes over when no leader has polled it for a while. Of two leaders the lower ID stays.
type Leadership struct {
	self routing.Destination

	mutex            sync.Mutex
	isLeader         bool
	leaderAddress    string
	leaderSeenAt     time.Time
	advisoryDigest   uint64 // 0 until the first advisory since the start of the process.
	hasPeerAdvisory  bool   // Another source of the system bucket has reported that it has one.
	downSince        map[routing.NodeID]time.Time
	medianSpareBytes int64
	spareBytes       map[routing.NodeID]int64
}

// NewLeadership returns the state of a node that has just started, and so gives a present leader time to poll it.
func NewLeadership(self routing.Destination) *Leadership {
	return &Leadership{self: self, leaderSeenAt: time.Now()}
}

// getLeaseDuration returns how long after its last poll a leader is presumed to be alive.
func getLeaseDuration(nodeCount int) time.Duration { return 2*GetPollInterval(nodeCount) + pollTimeout }

// ObserveRequest records a poll, and returns the digest of the advisory that this node then has.
func (l *Leadership) ObserveRequest(request *ReportRequest) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.LeaderID == "" || l.isLeader && request.LeaderID > l.self.NodeID {
		return l.advisoryDigest
	}
	now, downSince := time.Now(), map[routing.NodeID]time.Time{}
	if advisory := request.Advisory; advisory != nil {
		for _, outage := range advisory.Outages {
			downSince[outage.NodeID] = now.Add(-outage.Duration)
		}
		if _, isSelfDown := downSince[l.self.NodeID]; isSelfDown {
			return l.advisoryDigest // The leader does not receive this node's replies, and may receive nobody's.
		}
		l.advisoryDigest, l.downSince = advisory.Digest, downSince
		l.medianSpareBytes, l.spareBytes = advisory.MedianSpareBytes, map[routing.NodeID]int64{}
		for _, disk := range advisory.Disks {
			l.spareBytes[disk.NodeID] = disk.SpareBytes
		}
	}
	if request.LeaderID != l.self.NodeID {
		l.isLeader, l.leaderAddress, l.leaderSeenAt = false, request.LeaderAddress, now
	}
	return l.advisoryDigest
}

// UpdateRole takes or gives up the leadership, and reports whether this node leads. systemConfig may be nil.
// A node whose copy of the directory lists no node does not take over.
func (l *Leadership) UpdateRole(systemConfig *routing.Config, nodeCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rank := -1
	if systemConfig != nil {
		rank = systemConfig.FindIndex(l.self.NodeID)
	}
	if rank >= 0 && l.advisoryDigest == 0 && l.hasPeerAdvisory {
		rank += len(systemConfig.Sources) + 1 // The sources that know the outage times go first.
	}
	if rank < 0 {
		l.isLeader = false
	} else if nodeCount > 0 && time.Since(l.leaderSeenAt) >= getLeaseDuration(nodeCount)+time.Duration(rank)*GetPollInterval(nodeCount) {
		l.isLeader = true
	}
	return l.isLeader
}

// needsPeerAdvisoryCheck reports whether this node could take over without knowing if another has the outage times.
func (l *Leadership) needsPeerAdvisoryCheck() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.isLeader && l.advisoryDigest == 0 && !l.hasPeerAdvisory
}

func (l *Leadership) recordPeerAdvisory() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasPeerAdvisory = true
}

// TakeOver makes this node the leader without a delay. The node that creates the system bucket calls it.
func (l *Leadership) TakeOver() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLeader = true
}

// ReleaseLease ends this node's leadership, and keeps it from taking over for the duration of a lease.
func (l *Leadership) ReleaseLease() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLeader, l.leaderAddress, l.leaderSeenAt = false, "", time.Now()
}

// IsLeader reports whether this node leads.
func (l *Leadership) IsLeader() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isLeader
}

// GetLeaderAddress returns the address of the leader, or "" if it is this node or none has polled recently.
func (l *Leadership) GetLeaderAddress(nodeCount int) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isLeader || time.Since(l.leaderSeenAt) >= getLeaseDuration(nodeCount) {
		return ""
	}
	return l.leaderAddress
}

// GetDownSince returns when a node stopped answering according to the last advisory, or the zero time if it is up.
func (l *Leadership) GetDownSince(nodeID routing.NodeID) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.downSince[nodeID]
}

// EstimateSpareBytes returns a node's spare bytes according to the last advisory. Only the sign and the ratios between
// nodes are kept current.
func (l *Leadership) EstimateSpareBytes(nodeID routing.NodeID) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if spareBytes, isListed := l.spareBytes[nodeID]; isListed {
		return spareBytes
	}
	return l.medianSpareBytes
}

// spareClassesPerDoubling is the resolution at which a change of a node's spare bytes changes the advisory's digest.
const spareClassesPerDoubling = 2

func createAdvisory(view View) *Advisory {
	advisory := &Advisory{Digest: 1, MedianSpareBytes: computeMedianSpareBytes(view)}
	for nodeID, node := range view {
		if node.IsDown() {
			advisory.Outages = append(advisory.Outages, Outage{nodeID, time.Since(node.DownSince)})
			advisory.Digest += xxh3.HashString(fmt.Sprint(nodeID, " ", node.DownSince.UnixNano()))
			continue
		}
		spareBytes, class := node.GetSpareBytes(), math.Inf(-1)
		if spareBytes >= 0 {
			class = math.Round(spareClassesPerDoubling * math.Log2(float64(spareBytes+1)/float64(advisory.MedianSpareBytes+1)))
		}
		if node.HasReport() && class != 0 {
			advisory.Disks = append(advisory.Disks, DiskSpace{nodeID, spareBytes})
			advisory.Digest += xxh3.HashString(fmt.Sprint(nodeID, " ", class))
		}
	}
	return advisory
}

// computeMedianSpareBytes returns the median over the nodes that have spare bytes, or 0 if none has.
func computeMedianSpareBytes(view View) int64 {
	var sizes []int64
	for _, node := range view {
		if spareBytes := node.GetSpareBytes(); spareBytes > 0 {
			sizes = append(sizes, spareBytes)
		}
	}
	if slices.Sort(sizes); len(sizes) == 0 {
		return 0
	}
	return sizes[len(sizes)/2]
}
