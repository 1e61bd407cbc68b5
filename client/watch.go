package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// WatchOptions modify [Client.Watch].
type WatchOptions struct {
	Prefix string
	// Cursor resumes after the [EventBatch] that had it. The bucket and Prefix must be the same. A cursor does not expire.
	Cursor string
	// IsFromBeginning makes a watch without Cursor begin with the last event of every key that the bucket has ever had.
	IsFromBeginning bool
	// OnRetry receives each error after which the watch continues, such as [ErrUnavailable]. It may be called concurrently.
	OnRetry func(error)
}

// EventType says what an [Event] reports.
type EventType string

// Types of event.
const (
	EventPut    EventType = "put"
	EventDelete EventType = "delete"
	// EventReset names no key. An operator has forced the recovery of a partition, which may have undone writes that were
	// reported. The last event of each key that the partition still has follows.
	EventReset EventType = "reset"
)

// Event is the state of a key after a write. ContentType and Metadata are empty, and so is the ETag of a delete.
type Event struct {
	Type EventType
	ObjectInfo
}

// EventBatch is one step of a watch. It may have no events.
type EventBatch struct {
	Events []Event
	// Cursor is opaque ASCII text. Store it after Events have been processed.
	Cursor string
	// CaughtUpAt is a time, by this machine's clock, before which every acknowledged write has been delivered. It is zero
	// until the watch has caught up with its own start.
	CaughtUpAt time.Time
}

var errIterationStopped = errors.New("the caller has stopped the iteration")

// Watch iterates over the changes of a bucket, and needs the right to read it. Each write that takes effect after the first
// batch is reported at least once, unless a later write of its key is reported instead. A read after an event returns its
// version or a later one. options may be nil.
//
// Watch retries while the cluster is unavailable. It ends with an error when ctx ends, the bucket is deleted or access is denied.
func (c *Client) Watch(ctx context.Context, bucket string, options *WatchOptions) iter.Seq2[EventBatch, error] {
	selected := *cmp.Or(options, &WatchOptions{})
	return func(yield func(EventBatch, error) bool) {
		bound, release := c.bindContext(ctx)
		defer release()
		request := watch.Options{Bucket: bucket, Prefix: selected.Prefix, Cursor: selected.Cursor, IsFromBeginning: selected.IsFromBeginning}
		if selected.OnRetry != nil {
			request.OnRetry = func(err error) { selected.OnRetry(wrapError(ctx, "watch", bucket, selected.Prefix, err)) }
		}
		err := watch.Run(bound, c.dispatcher, request, func(batch watch.Batch) error {
			if !yield(describeBatch(batch), nil) {
				return errIterationStopped
			}
			return nil
		})
		if !errors.Is(err, errIterationStopped) {
			yield(EventBatch{}, wrapError(ctx, "watch", bucket, selected.Prefix, err))
		}
	}
}

func describeBatch(batch watch.Batch) EventBatch {
	events := make([]Event, len(batch.Changes))
	for index := range batch.Changes {
		change, event := &batch.Changes[index], &events[index]
		if event.Type = EventType(change.Kind.String()); change.Kind != wire.ChangeReset {
			event.ObjectInfo = describeListItem(&change.ListItem).ObjectInfo
		}
		if change.Kind == wire.ChangeDelete {
			event.ETag = ""
		}
	}
	return EventBatch{Events: events, Cursor: batch.Cursor, CaughtUpAt: batch.CaughtUpAt}
}
