package dispatch

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const maxReadAheadPartitionCount = 32

// listReadAhead holds the concurrent requests for the next ranges of one page. A request that the page turns out not to
// need is not waited for, and its error is ignored.
type listReadAhead struct {
	ctx     context.Context
	cancel  context.CancelFunc
	results map[string]chan listResult // By the lowest routing key.
}

type listResult struct {
	page *wire.ListReply
	err  error
}

// estimatePartitionCount returns how many more partitions hold missingCount items and one more, if pageCount
// partitions have held itemCount.
func estimatePartitionCount(missingCount, itemCount, pageCount int) int {
	if itemCount == 0 {
		return min(pageCount, maxReadAheadPartitionCount)
	}
	return min(missingCount*pageCount/itemCount+1, maxReadAheadPartitionCount)
}

// startReadAhead sends request to each of the next partitionCount cached partitions that has not received it yet.
func (d *Dispatcher) startReadAhead(ctx context.Context, name string, request wire.ListRequest, readAhead *listReadAhead, partitionCount int) {
	bucket := d.findBucket(name)
	if partitionCount < 2 || bucket == nil || bucket.getKeySpace().IsHashed {
		return
	}
	if readAhead.results == nil {
		readAhead.ctx, readAhead.cancel = context.WithCancel(ctx)
		readAhead.results = map[string]chan listResult{}
	}
	remaining := request.ComputeInterval(routing.Interval{})
	request.Limit = min(request.Limit+1, wire.MaxListLimit) // The first item may repeat a common prefix.
	for from := remaining.Start; partitionCount > 0 && from != "" && remaining.Contains(from); partitionCount-- {
		if readAhead.results[from] == nil {
			result, share := make(chan listResult, 1), request
			readAhead.results[from], share.From = result, from
			go func() {
				page, err := d.listPartition(readAhead.ctx, name, nil, share)
				result <- listResult{page, err}
			}()
		}
		found := bucket.findRoute(from)
		if found == nil {
			return
		}
		from = found.config.Interval.End
	}
}

// takePage waits for the page of request, or returns nils if that was not read ahead.
func (r *listReadAhead) takePage(request *wire.ListRequest) (*wire.ListReply, error) {
	if r.results == nil {
		return nil, nil
	}
	from := request.ComputeInterval(routing.Interval{}).Start
	pending := r.results[from]
	if pending == nil {
		return nil, nil
	}
	delete(r.results, from)
	result := <-pending
	if result.err == nil {
		result.page.Items = slices.DeleteFunc(result.page.Items, func(item wire.ListItem) bool {
			return item.Key < request.StartAfter || item.Key == request.StartAfter && !item.GetVersionID().IsBelow(request.AfterVersion)
		})
	}
	return result.page, result.err
}

func (r *listReadAhead) cancelRequests() {
	if r.cancel != nil {
		r.cancel()
	}
}
