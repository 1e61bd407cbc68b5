package replication

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A node exchanges checkpoints with one peer per checkpointInterval, however many it has.
	checkpointInterval = 500 * time.Millisecond
	peerListLifetime   = 5 * time.Second
	// startupCheckTimeout is how long silent peers delay a restarted source.
	startupCheckTimeout = 500 * time.Millisecond
	// witnessSampleSize bounds the exchanges of AskWitnesses, which all nodes run at once after a power cut.
	witnessSampleSize = 8
)

// SnapshotDetector exchanges checkpoints with a node's peers, which reveal a machine that was restored with its memory (R11).
type SnapshotDetector struct {
	caller   *peer.Caller
	replicas *replica.Registry
	logger   *slog.Logger

	hasAskedWitnesses atomic.Bool
	witnessesAnswered chan struct{}
}

// NewSnapshotDetector returns a SnapshotDetector that answers peers at once, and calls them while Run runs.
func NewSnapshotDetector(caller *peer.Caller, replicas *replica.Registry, logger *slog.Logger, mux *wire.Mux) *SnapshotDetector {
	wire.Register(mux, wire.MethodExchangeCheckpoints, func(_ context.Context, _ *rpc.Call, request *wire.CheckpointState) (wire.Reply, error) {
		state, err := replicas.UpdateCheckpoints(request)
		return wire.Reply{Message: state}, err
	})
	return &SnapshotDetector{caller: caller, replicas: replicas, logger: logger, witnessesAnswered: make(chan struct{})}
}

// Run calls the nodes that listPeers returns in turn, until ctx ends. listPeers maps their IDs to their addresses.
func (d *SnapshotDetector) Run(ctx context.Context, listPeers func() map[routing.NodeID]string) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	var addresses map[routing.NodeID]string
	var nodeIDs []routing.NodeID
	var listedAt time.Time
	for turn := rand.Uint(); clock.Sleep(ctx, checkpointInterval) == nil; turn++ {
		if len(nodeIDs) == 0 || time.Since(listedAt) >= peerListLifetime {
			addresses, listedAt = listPeers(), time.Now()
			nodeIDs = slices.Sorted(maps.Keys(addresses))
		}
		if len(nodeIDs) == 0 {
			continue
		}
		nodeID := nodeIDs[turn%uint(len(nodeIDs))]
		address := addresses[nodeID]
		exchanges.Go(func() { d.tryExchange(ctx, nodeID, address, peer.DefaultTimeout) })
	}
}

// exchangeCheckpoints bypasses peer.Caller.Health: its latency is that of an fsync which no client waits for.
func (d *SnapshotDetector) exchangeCheckpoints(ctx context.Context, nodeID routing.NodeID, listedAddress string, timeout time.Duration) error {
	state, err := d.replicas.UpdateCheckpoints(&wire.CheckpointState{NodeID: nodeID})
	if err != nil {
		return err
	}
	request := rpc.Request{Method: wire.MethodExchangeCheckpoints, Header: wire.Encode(state), Timeout: timeout}
	request.Recipient.NodeHash = wire.HashNodeID(nodeID)
	reply := new(wire.CheckpointState)
	response, err := wire.Call(ctx, d.caller.Transport, d.caller.Addresses.Resolve(nodeID, listedAddress), request)
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	if err == nil {
		_, err = d.replicas.UpdateCheckpoints(reply)
	}
	return err
}

// AskWitnesses exchanges checkpoints with a sample of listPeers, for at most startupCheckTimeout. They may prove a restore
// that no other source of a recovery quorum has witnessed. Later calls only wait for the first.
func (d *SnapshotDetector) AskWitnesses(ctx context.Context, listPeers func() map[routing.NodeID]string) {
	if d.hasAskedWitnesses.Swap(true) {
		<-d.witnessesAnswered
		return
	}
	defer close(d.witnessesAnswered)
	addresses := listPeers()
	nodeIDs := slices.Sorted(maps.Keys(addresses))
	var exchanges sync.WaitGroup
	for _, index := range rand.Perm(len(nodeIDs))[:min(len(nodeIDs), witnessSampleSize)] {
		exchanges.Go(func() { d.tryExchange(ctx, nodeIDs[index], addresses[nodeIDs[index]], startupCheckTimeout) })
	}
	exchanges.Wait()
}

func (d *SnapshotDetector) tryExchange(ctx context.Context, nodeID routing.NodeID, listedAddress string, timeout time.Duration) {
	if err := d.exchangeCheckpoints(ctx, nodeID, listedAddress, timeout); err != nil {
		d.logger.Debug("checkpoints were not exchanged", "peer", nodeID, "error", err)
	}
}
