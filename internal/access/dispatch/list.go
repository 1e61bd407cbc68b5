package dispatch

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	defaultListLimit = 1000
	// listDelayPerItem extends the hedge delay of a listing.
	listDelayPerItem = 5 * time.Microsecond
	// A listing of a hashed bucket asks this many partitions at a time.
	listConcurrency = 64
	// It asks each for half as much again as its share of the page, and for minHashedListLimit items more.
	minHashedListLimit = 16
)

// ListOptions select one page of a listing. A Limit of 0 means 1,000.
type ListOptions struct {
	Prefix, Delimiter, StartAfter string
	Limit                         int
	// IncludeVersions and AfterVersion are as in wire.ListRequest.
	IncludeVersions bool
	AfterVersion    object.Version
	// Partition selects the partition whose own hidden keys, such as its config history, are listed. The default is the root.
	Partition *routing.Config
}

// NewProbeListOptions selects a listing that asks a quorum of the partition of key. It starts after every key with its prefix, so
// it does not wait for an import (R24).
func NewProbeListOptions(key string) ListOptions {
	return ListOptions{Prefix: "\x01", StartAfter: max(key, "\x02"), Limit: 1}
}

// List returns one page of the live keys of bucket, from as many partitions as it takes to fill it (R16).
func (d *Dispatcher) List(ctx context.Context, bucket string, options ListOptions) (*wire.ListReply, error) {
	limit := min(cmp.Or(options.Limit, defaultListLimit), wire.MaxListLimit)
	request := wire.ListRequest{Prefix: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter, Limit: limit,
		IncludeVersions: options.IncludeVersions, AfterVersion: options.AfterVersion}
	var readAhead listReadAhead
	defer readAhead.cancelRequests()
	for items, pageCount := []wire.ListItem(nil), 1; ; pageCount++ {
		page, isLast, err := d.listNextItems(ctx, bucket, options.Partition, &request, &readAhead)
		if err != nil {
			return nil, err
		}
		if items == nil {
			items = page.Items
		} else {
			items = append(items, page.Items...)
		}
		if isLast || len(items) > limit || len(items) == limit && page.IsTruncated {
			return &wire.ListReply{Items: items[:min(limit, len(items))], IsTruncated: page.IsTruncated || len(items) > limit}, nil
		}
		if len(items) > 0 {
			request.StartAfter, request.AfterVersion = items[len(items)-1].Key, items[len(items)-1].GetVersionID()
		}
		request.Limit = max(limit-len(items), 1) // A full page needs one more item to know whether it is truncated.
		d.startReadAhead(ctx, bucket, request, &readAhead, estimatePartitionCount(limit-len(items), len(items), pageCount))
	}
}

// listNextItems returns items that follow request.StartAfter without a gap. Unless isLast, the caller may repeat request,
// which this advances to the next partition, after the last of them.
func (d *Dispatcher) listNextItems(ctx context.Context, name string, partition *routing.Config, request *wire.ListRequest,
	readAhead *listReadAhead,
) (page *wire.ListReply, isLast bool, err error) {
	starts := d.listHashedStarts(name, request)
	if len(starts) <= 1 {
		if page, err = readAhead.takePage(request); page == nil && err == nil {
			page, err = d.listPartition(ctx, name, partition, *request)
		}
		if err != nil || page.End == "" {
			return page, true, err
		}
		// The answer has brought the config, even if the request named none.
		if remaining := request.ComputeInterval(d.findBucket(name).getKeySpace()); !remaining.IsWhole() {
			request.From = page.End
			return page, page.IsTruncated || !remaining.Contains(page.End), nil
		}
		starts = []string{"", page.End} // The page was only one share of a hashed bucket.
	}
	page, err = d.listHashedPartitions(ctx, name, *request, starts)
	return page, err == nil && !page.IsTruncated, err
}

// listHashedStarts returns the starts of the known partitions if each of them may hold the next item of request.
func (d *Dispatcher) listHashedStarts(name string, request *wire.ListRequest) []string {
	bucket := d.findBucket(name)
	if bucket == nil || bucket.isDeleted.Load() || !request.ComputeInterval(bucket.getKeySpace()).IsWhole() {
		return nil
	}
	starts := []string{""}
	for _, partition := range bucket.partitions.Load().List() {
		starts = append(starts, partition.route.Load().config.Interval.Start)
	}
	return slices.Compact(starts)
}

// listHashedPartitions merges a page of every partition, up to the smallest last key of the truncated ones.
func (d *Dispatcher) listHashedPartitions(ctx context.Context, name string, request wire.ListRequest, starts []string) (*wire.ListReply, error) {
	request.Limit = min(request.Limit, request.Limit*3/2/len(starts)+minHashedListLimit)
	pages := make([][]*wire.ListReply, len(starts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listConcurrency)
	for index, start := range starts {
		group.Go(func() error {
			for share := request; ; {
				share.From = start
				page, err := d.listPartition(ctx, name, nil, share)
				if err != nil {
					return err
				}
				// Partitions that the cache lacks may lie between two starts.
				if pages[index], start = append(pages[index], page), page.End; start == "" || index+1 < len(starts) && start >= starts[index+1] {
					return nil
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return mergeHashedPages(slices.Concat(pages...)), nil
}

// mergeHashedPages takes each key's items from one page. Several can hold it: a common prefix spans partitions, and after an
// aborted split one partition answers for two starts.
func mergeHashedPages(pages []*wire.ListReply) *wire.ListReply {
	merged, lastKey, firstPages := new(wire.ListReply), "", map[string]*wire.ListReply{}
	for _, page := range pages {
		for _, item := range page.Items {
			if first := firstPages[item.Key]; first == nil || first == page {
				firstPages[item.Key], merged.Items = page, append(merged.Items, item)
			}
		}
		if page.IsTruncated && (!merged.IsTruncated || page.Items[len(page.Items)-1].Key < lastKey) {
			merged.IsTruncated, lastKey = true, page.Items[len(page.Items)-1].Key
		}
	}
	merged.Items = slices.DeleteFunc(merged.Items, func(item wire.ListItem) bool { return merged.IsTruncated && item.Key > lastKey })
	slices.SortStableFunc(merged.Items, func(first, second wire.ListItem) int { return strings.Compare(first.Key, second.Key) })
	return merged
}

// listPartition returns the page of the one partition that holds the routing key of request. config may be nil.
func (d *Dispatcher) listPartition(ctx context.Context, name string, config *routing.Config, request wire.ListRequest) (*wire.ListReply, error) {
	reply, c := new(wire.ListReply), createListCall(&request)
	c.bucketName, c.config, c.deadline, c.decodeReply = name, config, d.computeDeadline(ctx), createDecoder(reply)
	progress := d.findListProgress(name, &request)
	if !progress.beginRequest(ctx) {
		return nil, ErrPartitionStalled
	}
	_, err := d.executeCall(ctx, c)
	progress.endRequest(err)
	return reply, err
}

func createListCall(request *wire.ListRequest) *call {
	return &call{method: wire.MethodList, class: classList, message: request, request: request,
		isBulk: request.Limit > defaultListLimit, extraHedgeDelay: time.Duration(request.Limit) * listDelayPerItem}
}
