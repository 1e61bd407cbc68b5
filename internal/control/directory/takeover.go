package directory

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/storage"
)

// Nodes act on an entry as soon as the feed of one source has it. If its writer fails before a quorum does, and that source
// fails too, the system bucket lacks a value that R7 has chosen and that some copies hold. So its acceptors finish the write (R13).

// takeoverInterval is how long an acceptor leaves a write to its writer, at least.
const takeoverInterval = time.Second

// runTakeovers finishes each value that this node's source of the system bucket holds accepted in two consecutive scans.
func (d *Directory) runTakeovers(ctx context.Context) {
	var previous map[string]object.Version
	for clock.Sleep(ctx, takeoverInterval+clock.AddJitter(takeoverInterval)/2) == nil {
		local := d.options.Replicas.GetReplica(routing.SystemBucketID)
		if local == nil || !local.IsVoter() {
			continue
		}
		rows, _, err := d.options.Store.Scan(local.GetSourceID(), storage.ScanOptions{Prefix: object.InstancePrefix, IncludeTombstones: true})
		ballots := map[string]object.Version{}
		for _, row := range rows {
			if ballots[row.Key] = row.Version; previous[row.Key] == row.Version {
				err = cmp.Or(d.finishWrite(ctx, local.GetSourceID(), row.Key), err)
			}
		}
		if previous = ballots; err != nil {
			d.options.Logger.Debug("an accepted write of the directory is not finished yet", "error", err)
		}
	}
}

// finishWrite proposes the value that sourceID has accepted under instanceKey, unless its instance is over.
func (d *Directory) finishWrite(ctx context.Context, sourceID routing.SourceID, instanceKey string) error {
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	key, base, _ := object.ParseInstanceKey(instanceKey)
	accepted, body, err := d.options.Store.ReadEntry(sourceID, instanceKey, object.Range{})
	if err != nil || accepted.Version.IsZero() {
		return err
	}
	current, err := d.readItem(ctx, key)
	// A value from before a forced recovery may have had successors, which the nodes write back.
	if err != nil || current.Entry.Version.GetInstanceBase(uint64(routing.SystemBucketID), d.GetSystemConfig().Epoch) != base {
		return err
	}
	if accepted.IsTombstone {
		body = nil
	}
	return d.replaceItem(ctx, current.Entry.Version, newItem(key, body))
}
