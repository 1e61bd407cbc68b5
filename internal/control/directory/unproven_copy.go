package directory

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// voterCheckInterval is how often a rebooted node without a refreshed copy checks whether one of its sources has recovered.
const voterCheckInterval = 500 * time.Millisecond

// checkCopy returns nil if this node's copy cannot have lost a revocation. Otherwise it returns CodePreconditionFailed if the
// disk looks like a rebooted one, CodeConflict if it shows signs of a restore, and CodeUnavailable if the copy has not been
// filled since the disk was empty or lost.
func (d *Directory) checkCopy() error {
	switch nodeID := d.options.Caller.NodeID; {
	case d.HasRefreshed():
		return nil
	case !d.hasRefreshedInLineage():
		return wire.NewError(wire.CodeUnavailable, "node %s has not copied the directory", nodeID)
	case d.options.Replicas.WasRestoredSince(d.readRefreshedIncarnation()) && !d.hasVoter():
		return wire.NewError(wire.CodeConflict, "the data directory of node %s has been restored or copied", nodeID)
	default:
		return wire.NewError(wire.CodePreconditionFailed, "the disk of node %s may have been restored", nodeID)
	}
}

// hasVoter reports whether a source of this node has recovered under the current incarnation. Its bucket must then serve
// existing keys without the system bucket, and fetchRevocationsAfterRecovery has asked its peers. A forced system bucket does
// not count: its survivor votes although no peer has vouched for its disk.
func (d *Directory) hasVoter() bool {
	replicas := d.options.Replicas
	return slices.ContainsFunc(replicas.ListReplicas(), func(local *replica.Replica) bool {
		config := local.GetConfig()
		return replicas.IsVoter(config) && (config.PartitionID != routing.SystemBucketID || !config.WasForced())
	})
}

// fetchRevocationsAfterRecovery confirms every access key if a source of this node recovers while no refresh succeeds.
// The peers that hold the revocations may be restored next, or be down when a key is used.
func (d *Directory) fetchRevocationsAfterRecovery(ctx context.Context) {
	for clock.Sleep(ctx, voterCheckInterval) == nil && !d.HasRefreshed() {
		if d.hasVoter() {
			for _, key := range d.AccessKeys.List() {
				d.keys.attempts.Add(key.ID)
			}
			return
		}
	}
}
