package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Pages grow from the first size to wire.MaxListLimit, so that both the first item and a long listing come fast.
const (
	firstPageSize = 250
	pageGrowth    = 4
	// A page that took longer than maxGrowingPageTime stops the growth, so that each fits a slow link.
	maxGrowingPageTime = 2 * time.Second
)

// ListOptions modify [Client.List].
type ListOptions struct {
	Prefix string
	// Delimiter folds all keys that contain it after Prefix into one item per common prefix, like directories.
	Delimiter string
	// StartAfter skips the items up to and including this key or common prefix.
	StartAfter string
}

// ListItem is an object, or a common prefix, of which only Key is set.
type ListItem struct {
	ObjectInfo
	IsPrefix bool
}

// List iterates over a bucket in the byte order of its keys, fetching pages as needed. The listing reflects every write
// that was acknowledged before it began. An error is the last value. options may be nil.
func (c *Client) List(ctx context.Context, bucket string, options *ListOptions) iter.Seq2[ListItem, error] {
	selected := *cmp.Or(options, &ListOptions{})
	return func(yield func(ListItem, error) bool) {
		bound, release := c.bindContext(ctx)
		defer release()
		request := dispatch.ListOptions{Prefix: selected.Prefix, Delimiter: selected.Delimiter, StartAfter: selected.StartAfter, Limit: firstPageSize}
		for {
			startedAt := time.Now()
			page, err := c.dispatcher.List(bound, bucket, request)
			if time.Since(startedAt) < maxGrowingPageTime {
				request.Limit = min(request.Limit*pageGrowth, wire.MaxListLimit)
			}
			if err != nil {
				yield(ListItem{}, wrapError(ctx, "list", bucket, selected.Prefix, err))
				return
			}
			for index := range page.Items {
				if !yield(describeListItem(&page.Items[index]), nil) {
					return
				}
			}
			if !page.IsTruncated || len(page.Items) == 0 {
				return
			}
			request.StartAfter = page.Items[len(page.Items)-1].Key
		}
	}
}

func describeListItem(item *wire.ListItem) ListItem {
	if item.IsPrefix {
		return ListItem{ObjectInfo: ObjectInfo{Key: item.Key}, IsPrefix: true}
	}
	return ListItem{ObjectInfo: ObjectInfo{Key: item.Key, Size: item.Size, ETag: object.FormatETag(item.MD5, item.PartCount),
		Version: Version{version: item.Version}, ModifiedAt: time.Unix(0, item.ModifiedAt)}}
}
