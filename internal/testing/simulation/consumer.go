package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// consumer watches the main bucket, and checks the promises of R20:
//   - An event is a linearizable read, and the events of a key never go back.
//   - A batch's CaughtUpAt follows no acknowledgement that the consumer has missed.
//   - The events, after a listing unless the watch is from the beginning, add up to the bucket's content.
type consumer struct {
	*client
	options watch.Options

	mutex      sync.Mutex
	latest     map[string]wire.Change
	eventCount int
	resetCount int
	caughtUpAt time.Time           // The latest of all batches.
	snapshots  []confirmedSnapshot // Those that no CaughtUpAt has passed, oldest first.
}

// confirmedSnapshot holds the versions that clients had seen at one time.
type confirmedSnapshot struct {
	takenAt  time.Time
	versions map[string]confirmedWrite
}

func (c *cluster) newConsumer(prefix string, isFromBeginning bool) *consumer {
	return &consumer{client: c.newClient(dispatch.Options{}, false), latest: make(map[string]wire.Change),
		options: watch.Options{Bucket: mainBucket, Prefix: prefix, IsFromBeginning: isFromBeginning}}
}

// runWatch resumes from the saved cursor. It saves that of a batch if shouldSave returns true, and ends once isDone does.
func (c *consumer) runWatch(ctx context.Context, shouldSave func() bool, isDone func(watch.Batch) bool) error {
	errDone := errors.New("done")
	c.takeSnapshot()
	err := watch.Run(ctx, c.dispatcher, c.options, func(batch watch.Batch) error {
		isStart := c.options.Cursor == "" && !c.options.IsFromBeginning
		if isStart {
			items, err := c.listContent(ctx)
			if err != nil {
				return err
			}
			c.mutex.Lock()
			c.latest = items
			c.mutex.Unlock()
		}
		if c.recordBatch(batch); isStart || shouldSave() {
			c.options.Cursor = batch.Cursor
		}
		if c.takeSnapshot(); isDone(batch) {
			return errDone
		}
		return nil
	})
	if errors.Is(err, errDone) {
		return nil
	}
	return err
}

func (c *consumer) takeSnapshot() {
	m := c.cluster.monitor
	bucketID := m.getNewestConfig(mainBucket).PartitionID
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c.snapshots = append(c.snapshots, confirmedSnapshot{time.Now(), maps.Clone(m.buckets[bucketID].confirmed)})
}

func (c *consumer) recordBatch(batch watch.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m := c.cluster.monitor
	c.cluster.trace.addEvent("client: batch of %s, caught up %v ago: %+v", c.name, time.Since(batch.CaughtUpAt), batch.Changes)
	for _, change := range batch.Changes {
		if m.countEvent("watch reported a " + change.Kind.String()); change.Kind == wire.ChangeReset {
			c.resetCount++
		} else {
			c.recordChange(change)
		}
	}
	for ; len(c.snapshots) > 0 && !c.snapshots[0].takenAt.After(batch.CaughtUpAt); c.snapshots = c.snapshots[1:] {
		for key, written := range c.snapshots[0].versions {
			latest, isKnown := c.latest[key] // A listing omits deleted keys.
			if c.isWatched(key) && (isKnown || c.options.IsFromBeginning) && latest.Version.IsBelow(written.version) {
				m.reportViolation("%s has caught up with version %v of key %q, but %v was acknowledged before", c.name, latest.Version, key, written.version)
			}
		}
	}
	if batch.CaughtUpAt.After(c.caughtUpAt) {
		c.caughtUpAt = batch.CaughtUpAt
	}
}

func (c *consumer) isWatched(key string) bool {
	return strings.HasPrefix(key, c.options.Prefix) && !object.IsHiddenKey(key)
}

func (c *consumer) recordChange(change wire.Change) {
	m, previous := c.cluster.monitor, c.latest[change.Key]
	if !c.isWatched(change.Key) || change.Version.IsBelow(previous.Version) {
		m.reportViolation("%s, with prefix %q, received %+v after %+v", c.name, c.options.Prefix, change, previous)
	}
	if c.latest[change.Key], c.eventCount = change, c.eventCount+1; change.Version == previous.Version {
		m.countEvent("watch repeated a change")
		return
	}
	read := history.Operation{Kind: history.KindGet, Client: c.id, Bucket: mainBucket, Key: change.Key, End: time.Now().UnixNano()}
	if !c.caughtUpAt.IsZero() {
		read.Start = c.caughtUpAt.UnixNano()
	}
	if change.Kind == wire.ChangeDelete {
		read.Outcome = history.ClassifyError(wire.NewError(wire.CodeNotFound, "the key was deleted"))
	} else if written := c.cluster.contents.findContent(&object.Entry{Key: change.Key, MD5: change.MD5}); written != nil {
		read.Value = written.value
		c.checkVersion(written, change.Version.String())
	} else {
		read.IsCorrupt = true
	}
	m.updateHistory(func(recorded *history.History) { recorded.Operations = append(recorded.Operations, read) })
	m.checkQuorumsHold(m.getNewestConfig(mainBucket).PartitionID, change.Key, confirmedWrite{change.Version, &change.MD5})
}

func (c *consumer) listContent(ctx context.Context) (map[string]wire.Change, error) {
	page, err := c.dispatcher.List(ctx, mainBucket, dispatch.ListOptions{Prefix: c.options.Prefix, Limit: wire.MaxListLimit})
	if err != nil {
		return nil, err
	}
	items := make(map[string]wire.Change)
	for _, item := range page.Items {
		items[item.Key] = wire.Change{ListItem: item}
	}
	return items, nil
}

// checkContent returns an error unless the consumer has the content of the bucket.
func (c *consumer) checkContent() error {
	expected, err := c.listContent(context.Background())
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	actual := maps.Clone(c.latest)
	maps.DeleteFunc(actual, func(_ string, change wire.Change) bool { return change.Kind == wire.ChangeDelete })
	if !maps.Equal(actual, expected) || c.caughtUpAt.IsZero() {
		return fmt.Errorf("%s, caught up at %v, has %+v, expected %+v", c.name, c.caughtUpAt, actual, expected)
	}
	return nil
}

// consumerGroup holds the consumers of a run.
type consumerGroup struct {
	consumers []*consumer
	cancel    context.CancelFunc
	running   sync.WaitGroup
}

// startConsumers starts consumers that crash at random, stay offline for a while, and resume from an earlier cursor.
func (r *run) startConsumers() *consumerGroup {
	ctx, cancel := context.WithCancel(context.Background())
	group := &consumerGroup{cancel: cancel}
	if !r.profile.hasConsumers {
		return group
	}
	for _, isFromBeginning := range []bool{true, false} {
		stream := r.random.deriveStream()
		started := r.newConsumer(pickValue(stream, "", "", "p/", "r"), isFromBeginning)
		group.consumers = append(group.consumers, started)
		maxDowntime := pickValue(stream, 10*time.Millisecond, time.Second, r.profile.duration)
		group.running.Go(func() {
			for clock.Sleep(ctx, stream.drawHeavyTailed(maxDowntime)) == nil {
				lifetime, crash := context.WithTimeout(ctx, stream.drawUniform(pickValue(stream, 200*time.Millisecond, 3*time.Second)))
				err := started.runWatch(lifetime, func() bool { return stream.drawEvent(.8) }, func(watch.Batch) bool { return false })
				crash()
				r.trace.addEvent("client: the watch of %s has ended: %v", started.name, err)
			}
		})
	}
	return group
}

func (g *consumerGroup) stopAll() {
	g.cancel()
	g.running.Wait()
}

func (g *consumerGroup) checkAll() (err error) {
	for _, checked := range g.consumers {
		err = errors.Join(err, waitUntil(progressTimeout, checked.checkContent))
	}
	return err
}
