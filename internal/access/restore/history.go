package restore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ErrIncomplete says that the bucket may lack versions of the time. The other keys are done, and another run changes nothing.
var ErrIncomplete = errors.New("the restore is incomplete")

// keyHistory is what the listing of one key shows about the time of a restore.
type keyHistory struct {
	head  wire.ListItem
	found wire.ListItem  // The newest version from before the time, or zero.
	next  object.Version // The ID of the oldest version from after the time, or zero.
	// hasLaterNull says that a write after the time has had no versioning, and so has replaced any earlier null version.
	hasLaterNull bool
}

// addVersion takes the versions of the key from the newest.
func (h *keyHistory) addVersion(item wire.ListItem, at time.Time) {
	switch state := item.VersionState; {
	case h.found.IsVersion():
	case state.CreatedAt <= at.UnixNano():
		h.found = item
	default:
		h.next, h.hasLaterNull = state.ID, h.hasLaterNull || state.IsNull
	}
}

// hasGap reports whether the key may have had a version between found and next. Each write of a key has the successor of the
// previous Version (R7), and an archive row has the Version of the last head that held it, unless it was tagged later.
func (h *keyHistory) hasGap() bool {
	isBase := func(version object.Version) bool {
		return version.GetInstanceBase(h.next.OperationID, h.next.GetEpoch()).GetSuccessor() == h.next
	}
	return !h.next.IsZero() && !isBase(h.found.GetVersionID()) && !isBase(h.found.Version)
}

// iterateHistories yields each key that has a version, in order. It repeats a page that fails. An error is the last value.
func (r *Restore) iterateHistories(ctx context.Context) iter.Seq2[*keyHistory, error] {
	return func(yield func(*keyHistory, error) bool) {
		var history *keyHistory
		for options := (dispatch.ListOptions{Prefix: r.Prefix, Limit: pageSize, IncludeVersions: true, MarksArchivedHeads: true}); ; {
			page, err := retryCall(ctx, func() (*wire.ListReply, error) { return r.Dispatcher.List(ctx, r.Bucket, options) })
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range page.Items {
				options.StartAfter, options.AfterVersion = item.Key, item.GetVersionID()
				item, isVersion := item.DescribeVersion()
				if !isVersion {
					continue
				} else if history == nil || item.Key != history.head.Key {
					if history != nil && !yield(history, nil) {
						return
					}
					history = &keyHistory{head: item}
				} else if item.IsLatest { // The newer versions have been deleted since the previous page.
					history = &keyHistory{head: item}
				}
				history.addVersion(item, r.At)
			}
			if !page.IsTruncated {
				break
			}
		}
		if history != nil {
			yield(history, nil)
		}
	}
}

// createHistoryClock returns a function that returns the time from which the bucket still has every version under prefix,
// apart from null versions and those that were deleted by their IDs. That time advances while a lifecycle rule applies.
func createHistoryClock(settings *routing.Settings, prefix string) func() time.Time {
	retention := lifecycle.Decode(settings.Lifecycle).FindRetention(prefix, lifecycle.GetDay())
	return func() time.Time {
		if retention == 0 {
			return time.Unix(0, settings.HistoryStart)
		}
		return time.Unix(0, max(settings.HistoryStart, time.Now().Add(-retention).UnixNano()))
	}
}

// checkCompleteness returns ErrIncomplete unless the bucket has had the version of the time of every key.
func (r *Restore) checkCompleteness(settings *routing.Settings, historyStart time.Time, unknownCount int64, firstUnknownKey string) error {
	const cause = "replaced without versioning or have expired"
	switch {
	case unknownCount > 0:
		return fmt.Errorf("%w: %d keys, of which %q is the first, stay as they are, because their versions of the time may have been %s",
			ErrIncomplete, unknownCount, firstUnknownKey, cause)
	case r.At.UnixNano() < settings.CreatedAt && settings.Site.Generation == 0: // The bucket had no keys, and no origin had any.
	case r.At.Before(historyStart):
		return fmt.Errorf("%w: keys that were deleted before %s may be missing, because their versions may have been %s",
			ErrIncomplete, historyStart.UTC().Format(time.RFC3339), cause)
	}
	return nil
}
