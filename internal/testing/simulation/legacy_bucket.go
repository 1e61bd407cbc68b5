package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The late source starts within maxLateStartDelay, and so while the write of raceLateSource is delayed.
const (
	maxLateStartDelay = 100 * time.Millisecond
	maxCreationDelay  = time.Second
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

// setUpLegacyBucket gives the main bucket the state that an upgrade leaves: one source alone holds an interrupted write of each
// key, and starts while the clients are writing. It returns an actor that races with that start.
func (r *run) setUpLegacyBucket() (actor func(deadline time.Time), err error) {
	if err := waitUntil(progressTimeout, r.checkSettled); err != nil {
		return nil, err
	}
	config, stream, writer := r.monitor.getNewestConfig(mainBucket), r.random.deriveStream(), r.newClient(dispatch.Options{}, false)
	if err := r.clearEpoch(config.PartitionID); err != nil {
		return nil, err
	}
	holder := r.getMachine(pickValue(stream, config.Sources...).Address)
	feeds := r.network.dropMessages(matchRequests(wire.MethodFeed), matchBucket(config.PartitionID))
	racedKey := formatNewKey(r.newKeyCount.Add(1))
	for _, key := range append([]string{racedKey}, objectKeys[:r.profile.keyCount]...) {
		interrupted := write{bucket: mainBucket, key: key}
		if key == racedKey || stream.drawEvent(.5) {
			interrupted.content = r.contents.createContent(key, 0, false)
		}
		if err := writer.storeInterruptedWrite(interrupted, holder.name, r.drawClockOffset(stream)); err != nil {
			return nil, fmt.Errorf("store the interrupted write of key %s: %w", key, err)
		}
	}
	holder.crashProcess()
	feeds.stopCapturing()
	if err := r.upgradeWithout(holder); err != nil {
		return nil, err
	}
	time.AfterFunc(stream.drawUniform(maxLateStartDelay), holder.startProcess)
	return func(time.Time) { r.raceLateSource(racedKey, stream.drawUniform(maxCreationDelay)) }, nil
}

// raceLateSource creates key conditionally, and reads it while the write is delayed after its token.
func (r *run) raceLateSource(key string, delay time.Duration) {
	creator, reader := r.newClient(dispatch.Options{}, false), r.newClient(dispatch.Options{}, false)
	puts := r.network.holdMessages(matchRequests(wire.MethodPut), matchSender(creator.name))
	var creation sync.WaitGroup
	creation.Go(func() {
		err := creator.writeObject(write{bucket: mainBucket, key: key, content: r.contents.createContent(key, 0, false), condition: history.IfAbsent})
		if wire.GetCode(err) == wire.CodePreconditionFailed {
			r.monitor.countEvent("conditional write refused for an interrupted write")
		}
	})
	time.Sleep(delay)
	_, _ = reader.getObject(mainBucket, key, dispatch.GetOptions{}) // The history holds the outcome.
	puts.releaseMessages()
	creation.Wait()
}

// upgradeWithout restarts all nodes but stopped, as an upgrade does. It confirms their disks, as an operator must then.
func (r *run) upgradeWithout(stopped *machine) error {
	others := slices.DeleteFunc(slices.Clone(r.machines), func(host *machine) bool { return host == stopped })
	for _, host := range others {
		host.crashProcess()
	}
	for _, host := range others {
		host.startProcess()
	}
	return waitUntil(progressTimeout, func() (err error) {
		config := r.monitor.getNewestConfig(mainBucket)
		for _, host := range others {
			if err = errors.Join(err, r.confirmDisk(host.name)); config.FindSource(host.getNodeID()) != nil {
				err = errors.Join(err, host.checkVoter(config))
			}
		}
		return err
	})
}
