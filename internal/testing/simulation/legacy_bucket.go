package simulation

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// clearEpoch turns an empty bucket into one of disk format 2.
func (c *cluster) clearEpoch(partitionID routing.PartitionID) error {
	_, err := c.proposeConfig(c.names[0], partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
		successor := current.CreateSuccessor()
		successor.Epoch = 0
		return successor, nil
	})
	if err != nil {
		return fmt.Errorf("clear the epoch of bucket %s: %w", partitionID, err)
	}
	return waitUntil(progressTimeout, c.checkSettled)
}

// storeInterruptedWrite leaves w on holder alone, as an interrupted write of disk format 2 does. Its timestamp is that of a
// clock that is ahead by clockLead.
func (c *client) storeInterruptedWrite(w write, holder string, clockLead time.Duration) error {
	entry, inline, err := c.uploadContent(context.Background(), w)
	if err != nil {
		return err
	}
	config, operation := c.cluster.monitor.getNewestConfig(w.bucket), c.beginWrite(w)
	entry.Key, entry.ModifiedAt = w.key, operation.Start+int64(clockLead)
	entry.Version = object.Version{Timestamp: uint64(entry.ModifiedAt), OperationID: 1}
	err = c.cluster.getMachine(holder).getNode().Replicas.GetReplica(config.PartitionID).Apply(config.Version, replica.Item{Entry: &entry, Body: inline})
	c.endOperation(operation, wire.NewError(wire.CodeOutcomeUnknown, "the upgrade has interrupted the write"))
	c.cluster.monitor.countEvent("write interrupted by the upgrade")
	time.Sleep(time.Millisecond) // Later operations start strictly after its end.
	return err
}

// setUpLegacyBucket gives the main bucket the state that an upgrade leaves. Only seeds without conditional writes get interrupted
// ones; see TestConditionalWriteFailsAfterInterruptedWriteWasRead.
func (r *run) setUpLegacyBucket() error {
	if err := waitUntil(progressTimeout, r.checkSettled); err != nil {
		return err
	}
	config, stream, writer := r.monitor.getNewestConfig(mainBucket), r.random.deriveStream(), r.newClient(dispatch.Options{}, false)
	if err := r.clearEpoch(config.PartitionID); err != nil || r.profile.conditionalRate > 0 {
		return err
	}
	for _, key := range objectKeys[:r.profile.keyCount] {
		interrupted := write{bucket: mainBucket, key: key, content: pickValue(stream, nil, r.contents.createContent(key, 0, false))}
		if err := writer.storeInterruptedWrite(interrupted, pickValue(stream, config.Sources...).Address, r.drawClockOffset(stream)); err != nil {
			return fmt.Errorf("store the interrupted write of key %s: %w", key, err)
		}
	}
	return nil
}
