package standby

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxVerificationPause is how long a verification lists before it copies the origin's changes again.
const maxVerificationPause = time.Second

// verifyListings compares the listings of all versions in both buckets, independently of the watch, while the origin accepts writes. It copies
// the keys that the standby lacks. It returns CodeConflict if the standby has an entry that the origin cannot have had.
func (w *worker) verifyListings(ctx context.Context) error {
	var differingKeys []string
	for position, caughtUpAt := new(dispatch.ListOptions), time.Now(); position != nil; {
		originPage, standbyPage, err := w.listPages(ctx, *position)
		if err != nil {
			return err
		}
		comparison := comparePages(originPage, standbyPage)
		differingKeys, position = append(differingKeys, comparison.differingKeys...), comparison.next
		if position == nil || len(differingKeys) >= wire.MaxListLimit || time.Since(caughtUpAt) > maxVerificationPause {
			if err := w.resolveDifferences(ctx, differingKeys); err != nil {
				return err
			}
			differingKeys, caughtUpAt = nil, time.Now()
		}
		w.tracker.UpdateState(func(current *progress) { current.Promotion.VerifiedCount += int64(comparison.versionCount) })
	}
	return nil
}

func (w *worker) listPages(ctx context.Context, options dispatch.ListOptions) (originPage, standbyPage *wire.ListReply, err error) {
	options.Limit, options.IncludeVersions = wire.MaxListLimit, true
	var listings errgroup.Group
	listings.Go(func() error {
		var refusal error
		err := w.retryStep(ctx, wire.CodeWrongCluster, func() (err error) {
			originPage, err = w.origin.dispatcher.List(ctx, w.origin.name, options)
			if wire.GetCode(err) == wire.CodeUnavailable { // An import may have started, which refuses listings until its end (R24).
				if origin, err := w.origin.handOver(ctx, adminapi.HandoverRequest{Step: adminapi.HandoverDescribe}); err == nil {
					if refusal = checkPromotable(origin, w.record); refusal != nil {
						return nil
					}
				}
			}
			return wrapError(err, "list the origin")
		})
		return cmp.Or(err, refusal)
	})
	listings.Go(func() error {
		return w.retryStep(ctx, wire.CodeOK, func() (err error) {
			standbyPage, err = w.service.options.Dispatcher.List(ctx, w.getRoot().Name, options)
			return wrapError(err, "list the standby")
		})
	})
	err = listings.Wait()
	return originPage, standbyPage, err
}

// resolveDifferences tells lag from a gap and from a fork. After a catch-up, the standby's version of a key must lie between the
// origin's versions from before and after it.
func (w *worker) resolveDifferences(ctx context.Context, keys []string) error {
	earlier, err := w.readEntries(ctx, keys, w.readOriginEntry)
	if err == nil {
		err = w.catchUp(ctx)
	}
	if err != nil {
		return err
	}
	held, err := w.readEntries(ctx, keys, w.readStandbyEntry)
	if err != nil {
		return err
	}
	later, err := w.readEntries(ctx, keys, w.readOriginEntry)
	if err != nil {
		return err
	}
	var copies errgroup.Group
	for index, key := range keys {
		if later[index].Version.IsBelow(held[index].Version) || later[index].Version == held[index].Version && later[index].ComputeDigest(nil) != held[index].ComputeDigest(nil) {
			err = wire.NewError(wire.CodeConflict, "key %q has version %s and ETag %s in the standby, but version %s and ETag %s in the origin",
				key, held[index].Version, held[index].GetETag(), later[index].Version, later[index].GetETag())
			break
		}
		if held[index].Version.IsBelow(earlier[index].Version) {
			w.service.options.Logger.Warn("the verification of a standby has found a change that its watch had not delivered", "bucket", w.getRoot().Name, "key", key)
			w.tracker.UpdateState(func(current *progress) { current.Promotion.GapCount++ })
			releaseSlot, err := w.acquireKeySlot(ctx)
			if err != nil {
				return cmp.Or(copies.Wait(), err)
			}
			copies.Go(func() error {
				defer releaseSlot()
				w.copyKey(ctx, wire.NewChange(later[index]).ListItem)
				return ctx.Err()
			})
		}
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	return err
}

func (w *worker) readEntries(ctx context.Context, keys []string, read func(context.Context, string) (*object.Entry, error)) ([]*object.Entry, error) {
	entries := make([]*object.Entry, len(keys))
	var reads errgroup.Group
	for index, key := range keys {
		releaseSlot, err := w.acquireKeySlot(ctx)
		if err != nil {
			return nil, cmp.Or(reads.Wait(), err)
		}
		reads.Go(func() error {
			defer releaseSlot()
			return w.retryStep(ctx, wire.CodeOK, func() (err error) {
				entries[index], err = read(ctx, key)
				return wrapError(err, fmt.Sprintf("verify key %q", key))
			})
		})
	}
	return entries, reads.Wait()
}
