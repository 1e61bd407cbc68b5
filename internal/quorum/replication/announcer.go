package replication

import (
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A round of announcements takes announceInterval, or announceSpacing for each peer up to maxAnnounceInterval. The
	// spacing bounds the packets that a node with many peers spends on copies that nearly always match.
	announceInterval    = 500 * time.Millisecond
	announceSpacing     = 100 * time.Millisecond
	maxAnnounceInterval = 4 * time.Second
	cursorSaveInterval  = 10 * time.Second
	maxAnnouncements    = 1024
	announceConcurrency = 256
	pullConcurrency     = 64
)

// AntiEntropy keeps a node's sources in step with their peers. A node announces the buckets that have changed, in one
// batch per peer, and the peer pulls their feeds. An idle bucket costs no message and no goroutine.
type AntiEntropy struct {
	puller        *Puller
	announcements *workqueue.Queue[routing.NodeID]
	pulls         *workqueue.Queue[pullKey]

	mutex          sync.Mutex
	unannounced    map[routing.NodeID]map[routing.PartitionID]announceFlags
	unreachedSince map[routing.NodeID]time.Time // The first of the announcements that got no answer.
}

type announceFlags uint8

const (
	flagRestart announceFlags = 1 << iota
	flagAttachConfig
)

type pullKey struct {
	partitionID routing.PartitionID
	nodeID      routing.NodeID
}

// NewAntiEntropy returns an AntiEntropy that answers announcements at once, and sends its own while Run runs.
func NewAntiEntropy(puller *Puller, mux *wire.Mux) *AntiEntropy {
	a := &AntiEntropy{puller: puller, unannounced: map[routing.NodeID]map[routing.PartitionID]announceFlags{}, unreachedSince: map[routing.NodeID]time.Time{}}
	a.announcements = workqueue.New(announceConcurrency, a.sendAnnouncements)
	a.pulls = workqueue.New(pullConcurrency, a.pullFeed)
	wire.Register(mux, wire.MethodAnnounce, a.serveAnnounce)
	return a
}

// Run announces changes until ctx ends.
func (a *AntiEntropy) Run(ctx context.Context) {
	replicas := a.puller.replicas
	for _, local := range replicas.ListReplicas() {
		a.markForPeers(local.GetConfig(), flagRestart)
	}
	for lastSave := time.Now(); ctx.Err() == nil; {
		for _, local := range replicas.TakeChangedReplicas() {
			a.markForPeers(local.GetConfig(), 0)
		}
		a.mutex.Lock()
		interval := min(max(announceInterval, time.Duration(len(a.unannounced))*announceSpacing), maxAnnounceInterval)
		for nodeID := range a.unannounced {
			a.announcements.AddAfter(nodeID, clock.AddJitter(interval-announceInterval))
		}
		a.mutex.Unlock()
		if clock.Sleep(ctx, clock.AddJitter(announceInterval)) != nil || time.Since(lastSave) > cursorSaveInterval {
			if err := replicas.SaveCursors(); err != nil {
				a.puller.logger.Warn("feed cursors were not saved", "error", err)
			}
			lastSave = time.Now()
		}
	}
	a.announcements.Close()
	a.pulls.Close()
}

func (a *AntiEntropy) markForPeers(config *routing.Config, flags announceFlags) {
	ownIndex := config.FindIndex(a.puller.caller.NodeID)
	if ownIndex < 0 || config.IsView() { // A child source pulls at the pace of its split.
		return
	}
	for index := range (config.GetAllSources() &^ routing.NewSet(ownIndex)).All() {
		a.markBucket(config.Sources[index].NodeID, config.PartitionID, flags)
	}
}

func (a *AntiEntropy) markBucket(nodeID routing.NodeID, partitionID routing.PartitionID, flags announceFlags) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.unannounced[nodeID] == nil {
		a.unannounced[nodeID] = map[routing.PartitionID]announceFlags{}
	}
	a.unannounced[nodeID][partitionID] |= flags
}

func (a *AntiEntropy) takeBuckets(nodeID routing.NodeID) map[routing.PartitionID]announceFlags {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	taken, unannounced := map[routing.PartitionID]announceFlags{}, a.unannounced[nodeID]
	for partitionID, flags := range unannounced {
		if len(taken) == maxAnnouncements {
			return taken
		}
		taken[partitionID] = flags
		delete(unannounced, partitionID)
	}
	delete(a.unannounced, nodeID)
	return taken
}

// sendAnnouncements sends what is marked for nodeID. What fails is marked again, and retried without spacing.
func (a *AntiEntropy) sendAnnouncements(ctx context.Context, nodeID routing.NodeID) time.Duration {
	for {
		buckets := a.takeBuckets(nodeID)
		reply, err := a.sendBatch(ctx, nodeID, buckets)
		a.recordContact(nodeID, err)
		if err != nil {
			for partitionID, flags := range buckets {
				a.markBucket(nodeID, partitionID, flags)
			}
			return clock.AddJitter(announceInterval)
		}
		for _, partitionID := range reply.Behind {
			a.markBucket(nodeID, partitionID, flagAttachConfig|flagRestart)
		}
		for _, config := range reply.Newer {
			a.markForPeers(config, flagRestart)
		}
		if len(buckets) < maxAnnouncements {
			return 0
		}
	}
}

func (a *AntiEntropy) recordContact(nodeID routing.NodeID, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err == nil || wire.GetCode(err) == wire.CodeOverloaded {
		delete(a.unreachedSince, nodeID)
	} else if a.unreachedSince[nodeID].IsZero() {
		a.unreachedSince[nodeID] = time.Now()
	}
}

// ListUnreachedPeers returns for how long announcements to a peer have failed. Such a peer cannot know that it lags.
func (a *AntiEntropy) ListUnreachedPeers() map[routing.NodeID]time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	durations := map[routing.NodeID]time.Duration{}
	for nodeID, since := range a.unreachedSince {
		durations[nodeID] = time.Since(since)
	}
	return durations
}

func (a *AntiEntropy) sendBatch(ctx context.Context, nodeID routing.NodeID, buckets map[routing.PartitionID]announceFlags) (*wire.AnnounceReply, error) {
	caller, replicas := a.puller.caller, a.puller.replicas
	request := &wire.AnnounceRequest{NodeID: caller.NodeID, Incarnation: replicas.GetIncarnation()}
	byteCount, listedAddress := 0, ""
	for partitionID, flags := range buckets {
		local := replicas.GetReplica(partitionID)
		if local == nil {
			continue
		}
		config, summary := local.GetConfig(), local.GetSummary()
		if config.FindIndex(caller.NodeID) < 0 || config.FindIndex(nodeID) < 0 || local.GetConfig() != config { // An install marks the bucket again.
			continue
		}
		listedAddress = config.FindSource(nodeID).Address
		announcement := wire.Announcement{Fence: wire.NewFence(config), Head: summary.Head, Fingerprint: summary.Fingerprint, IsRestart: flags&flagRestart != 0}
		if flags&flagAttachConfig != 0 && byteCount < maxConfigBytes {
			announcement.Config, byteCount = config, byteCount+config.Msgsize()
		}
		request.Announcements = append(request.Announcements, announcement)
	}
	reply := new(wire.AnnounceReply)
	if len(request.Announcements) == 0 {
		return reply, nil
	}
	response, err := wire.Call(ctx, caller.GetTransport(nodeID), listedAddress,
		rpc.Request{Method: wire.MethodAnnounce, Header: wire.Encode(request), Timeout: caller.GetTransferTimeout(listedAddress)})
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	if err == nil {
		err = caller.Install(reply.Newer...)
	}
	return reply, err
}

// maxConfigBytes bounds the configs attached to one request or reply. The rest follow in later batches.
const maxConfigBytes = rpc.MaxFrameSize / 2

func (a *AntiEntropy) serveAnnounce(_ context.Context, _ *rpc.Call, request *wire.AnnounceRequest) (wire.Reply, error) {
	var attached []*routing.Config
	var head uint64
	for _, announcement := range request.Announcements {
		head = max(head, announcement.Head)
		if announcement.Config != nil {
			attached = append(attached, announcement.Config)
		}
	}
	if err := a.puller.caller.Install(attached...); err != nil {
		return wire.Reply{}, err
	}
	a.puller.replicas.RecordWitness(request.NodeID, request.Incarnation, head)
	reply, byteCount := new(wire.AnnounceReply), 0
	for index := range request.Announcements {
		announcement := &request.Announcements[index]
		local := a.puller.replicas.GetReplica(announcement.PartitionID)
		if local == nil || local.GetConfig().Version < announcement.ConfigVersion {
			reply.Behind = append(reply.Behind, announcement.PartitionID)
			continue
		}
		config := local.GetConfig()
		if config.Version > announcement.ConfigVersion && byteCount < maxConfigBytes {
			reply.Newer, byteCount = append(reply.Newer, config), byteCount+config.Msgsize()
		}
		sender := config.FindSource(request.NodeID)
		if sender == nil || config.FindIndex(a.puller.caller.NodeID) < 0 {
			continue
		}
		if announcement.IsRestart {
			a.markBucket(sender.NodeID, config.PartitionID, 0)
		}
		cursor := wire.Cursor{SourceID: sender.ID, Incarnation: request.Incarnation, Sequence: announcement.Head, Head: announcement.Head}
		if config.IsVoter(config.FindIndex(request.NodeID), routing.Standing{Incarnation: request.Incarnation}) &&
			config.GetMembers().Contains(config.FindIndex(a.puller.caller.NodeID)) {
			local.RecordAnnouncement(cursor)
		}
		summary := local.GetSummary()
		isEqual := config.Version == announcement.ConfigVersion && summary.Fingerprint == announcement.Fingerprint
		if isEqual {
			local.RecordPeerSync(config, cursor, summary.Head)
		}
		switch {
		case sender.State == routing.StatePending || local.GetCursor(sender.ID) == cursor:
		case isEqual:
			local.SetCursor(config, cursor) // Both copies hold the same entries, so the feed has nothing to add.
		case sender.IsLost: // It is being refilled from its peers. The config that ends this marks the bucket again.
		default:
			a.pulls.Add(pullKey{config.PartitionID, request.NodeID})
		}
	}
	return wire.Reply{Message: reply}, nil
}

// pullFeed syncs one bucket from one peer, and retries for as long as both are sources.
func (a *AntiEntropy) pullFeed(ctx context.Context, key pullKey) time.Duration {
	local := a.puller.replicas.GetReplica(key.partitionID)
	config := local.GetConfig()
	index, own := config.FindIndex(key.nodeID), config.FindSource(a.puller.caller.NodeID)
	if !config.GetMembers().Contains(index) || own == nil || own.State == routing.StatePending {
		return 0 // A pending source pulls at the pace of its move.
	}
	if a.puller.caller.SelectReachable(config, routing.NewSet(index)) == 0 {
		a.pullFromOtherVoters(local, config, index)
		return clock.AddJitter(2 * announceInterval)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state := a.puller.getBucketState(key.partitionID)
	if !state.tryAcquireLock(cancel) {
		return clock.AddJitter(announceInterval / 5)
	}
	defer state.releaseLock()
	startedAt := time.Now()
	standing, err := a.puller.Sync(ctx, local, config, index)
	if ctx.Err() != nil {
		return clock.AddJitter(announceInterval) // A sync that a config change waits for has taken over.
	}
	if err != nil || config.IsVoter(index, standing) {
		local.RecordPull(startedAt, err)
	}
	if err != nil {
		a.pullFromOtherVoters(local, config, index)
		a.puller.logger.Debug("anti-entropy will retry", "bucket", config.Name, "source", key.nodeID, "error", err)
		return clock.AddJitter(announceInterval)
	}
	return 0
}

// pullFromOtherVoters follows a failed pull from failedIndex. Another voter has every acknowledged write that local
// lacks, so a sync from it ends the lag.
func (a *AntiEntropy) pullFromOtherVoters(local *replica.Replica, config *routing.Config, failedIndex int) {
	if local.GetLag().Duration < announceInterval {
		return
	}
	for index := range (config.GetPossibleVoters() &^ routing.NewSet(failedIndex) &^ routing.NewSet(config.FindIndex(a.puller.caller.NodeID))).All() {
		a.pulls.AddAfter(pullKey{config.PartitionID, config.Sources[index].NodeID}, clock.AddJitter(2*announceInterval))
	}
}
