package standby

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// The first page of a listing of rows is short, so that it needs no unit of budgets.longListings.
	maxFirstRowLimit = 64
	maxRowLimit      = 1000
)

// copySkippedRows copies the rows that the origin's heads between heldVersion and head have added or changed. It returns
// the keys of the standby's rows that they have removed.
func (w *worker) copySkippedRows(ctx context.Context, bucket string, head *object.Entry, heldVersion object.Version) (removedKeys []string, err error) {
	originCount, removedKeys, err := w.copyRowsAfter(ctx, bucket, head, heldVersion)
	if err != nil || heldVersion.IsZero() {
		return removedKeys, err
	}
	// Unless each skipped head has only added a version, one may have changed an older row.
	added := heldVersion
	if added.CASCount += originCount; added.GetSuccessor() != head.Version {
		_, removedKeys, err = w.copyRowsAfter(ctx, bucket, head, object.Version{})
	}
	return removedKeys, err
}

// copyRowsAfter compares both buckets' live archive rows whose IDs lie between after and the version of head, and copies those that
// are newer in the origin. It returns the number of the origin's rows, and the keys of the rows that only the standby has.
func (w *worker) copyRowsAfter(ctx context.Context, bucket string, head *object.Entry, after object.Version) (originCount uint64, removedKeys []string, err error) {
	origin := newRowListing(w.origin.dispatcher, w.origin.name, w.origin.bucketID, head, after)
	standby := newRowListing(w.service.options.Dispatcher, bucket, w.record.BucketID, head, after)
	var releaseListing func()
	var copies errgroup.Group
	copies.SetLimit(rowConcurrency)
	for err == nil {
		if releaseListing == nil && (origin.needsLongPage() || standby.needsLongPage()) {
			if releaseListing, err = w.service.budgets.longListings.Acquire(ctx, w.origin.owner, 1); err != nil {
				break
			}
			defer releaseListing()
		}
		var row, held *wire.ListItem
		if row, err = origin.peekRow(ctx); err != nil {
			err = wrapError(err, "list the origin's versions")
			break
		} else if held, err = standby.peekRow(ctx); err != nil || row == nil && held == nil {
			err = wrapError(err, "list the standby's versions")
			break
		}
		if row == nil || held != nil && row.VersionState.ID.IsBelow(held.VersionState.ID) {
			// A token may have archived the current version since the origin's listing.
			if standby.skipRow(); held.VersionState.ID != head.GetVersionState().ID {
				removedKeys = append(removedKeys, held.Key)
			}
			continue
		}
		origin.skipRow()
		originCount++
		if held != nil && held.Key == row.Key {
			if standby.skipRow(); !held.Version.IsBelow(row.Version) {
				continue
			}
		}
		changed := *row // A pointer would keep its page in memory.
		err = w.startRowStep(ctx, &copies, func() error {
			if err := w.tryCopyOnce(ctx, &changed); !errors.Is(err, errRowRemoved) {
				return err
			}
			return nil // The watch reports that removal.
		})
	}
	return originCount, removedKeys, cmp.Or(err, copies.Wait())
}

// rowListing holds one page of the live archive rows of a key, which it lists in the order of falling IDs.
type rowListing struct {
	dispatcher *dispatch.Dispatcher
	bucket     string
	after      object.Version // The listing ends before this ID.
	request    wire.ListRowsRequest
	rows       []wire.ListItem // The rest of the page.
	isLastPage bool
}

func newRowListing(dispatcher *dispatch.Dispatcher, bucket string, bucketID routing.PartitionID, head *object.Entry, after object.Version) *rowListing {
	return &rowListing{dispatcher: dispatcher, bucket: bucket, after: after, request: wire.ListRowsRequest{BucketID: bucketID, Key: head.Key,
		Before: head.Version, Limit: int(min(head.Version.CASCount-after.CASCount-1, maxFirstRowLimit-1)) + 1}}
}

// needsLongPage reports whether peekRow would request a page other than the first.
func (l *rowListing) needsLongPage() bool {
	return len(l.rows) == 0 && !l.isLastPage && l.request.Limit == maxRowLimit
}

// peekRow returns the next row, or nil at the end.
func (l *rowListing) peekRow(ctx context.Context) (*wire.ListItem, error) {
	for len(l.rows) == 0 && !l.isLastPage {
		page, err := l.dispatcher.ListRows(ctx, l.bucket, l.request)
		if err != nil {
			return nil, err
		}
		l.rows, l.isLastPage, l.request.Limit = page.Items, !page.IsTruncated, maxRowLimit
	}
	if len(l.rows) == 0 || !l.after.IsBelow(l.rows[0].VersionState.ID) {
		return nil, nil
	}
	return &l.rows[0], nil
}

// skipRow passes the row that peekRow has returned.
func (l *rowListing) skipRow() {
	l.request.Before, l.rows = l.rows[0].VersionState.ID, l.rows[1:]
}
