package monitor

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/routing"
)

// Leadership decides whether this node polls the cluster and runs the placer, and keeps the leader's last advisory. A
// source of the system bucket takes over when no leader has polled it for a while. Of two leaders the lower ID stays.
type Leadership struct {
	self routing.Destination

	mutex          sync.Mutex
	isLeader       bool
	leaderAddress  string
	leaderSeenAt   time.Time
	advisoryDigest uint64
	downSince      map[routing.NodeID]time.Time
	fullNodeIDs    []routing.NodeID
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
		l.advisoryDigest, l.downSince, l.fullNodeIDs = advisory.Digest, downSince, advisory.FullNodes
	}
	if request.LeaderID != l.self.NodeID {
		l.isLeader, l.leaderAddress, l.leaderSeenAt = false, request.LeaderAddress, now
	}
	return l.advisoryDigest
}

// UpdateRole takes or gives up the leadership, and reports whether this node leads. systemConfig may be nil.
func (l *Leadership) UpdateRole(systemConfig *routing.Config, nodeCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rank := -1
	if systemConfig != nil {
		rank = systemConfig.FindIndex(l.self.NodeID)
	}
	if rank < 0 {
		l.isLeader = false
	} else if time.Since(l.leaderSeenAt) >= getLeaseDuration(nodeCount)+time.Duration(rank)*GetPollInterval(nodeCount) {
		l.isLeader = true
	}
	return l.isLeader
}

// TakeOver makes this node the leader without a delay. The node that creates the system bucket calls it.
func (l *Leadership) TakeOver() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLeader = true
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

// IsFull reports whether the last advisory says that a node has no room for more sources.
func (l *Leadership) IsFull(nodeID routing.NodeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.fullNodeIDs, nodeID)
}

func createAdvisory(view View) *Advisory {
	advisory := &Advisory{Digest: 1}
	for nodeID, node := range view {
		if node.IsDown() {
			advisory.Outages = append(advisory.Outages, Outage{nodeID, time.Since(node.DownSince)})
			advisory.Digest += xxh3.HashString(fmt.Sprint(nodeID, " ", node.DownSince.UnixNano()))
		} else if node.GetSpareBytes() < 0 {
			advisory.FullNodes = append(advisory.FullNodes, nodeID)
			advisory.Digest += xxh3.HashString(string(nodeID))
		}
	}
	return advisory
}
