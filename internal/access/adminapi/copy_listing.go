package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	copyPageSize       = 2000 // Rows with keys of the maximum length fit rpc.MaxFrameSize.
	minCopyPageSize    = 100
	inspectTimeout     = 5 * time.Second
	inspectConcurrency = 16
)

// copyCursor iterates over the rows of one copy.
type copyCursor struct {
	VerifiedCopy
	address  string
	interval routing.Interval
	request  wire.InspectRequest // Of the next page.
	rows     []wire.Row
	// nextPrefixes are the hidden namespaces whose live rows follow those of request, in ascending order.
	nextPrefixes []string
	isVersioned  bool // The bucket has had versioning, by the config of the last page.
	isEnd        bool
	hasSplit     bool // The copy no longer holds all of interval.
}

func newCopyCursor(partition *Config, source *Source, prefix string) *copyCursor {
	return &copyCursor{VerifiedCopy: VerifiedCopy{NodeID: source.NodeID}, address: source.Address, interval: partition.GetInterval(),
		request: wire.InspectRequest{PartitionID: partition.PartitionID, Prefix: prefix, Limit: copyPageSize}}
}

// ListCopies passes the live keys under prefix in the copies of a bucket on nodeID to visit, in key order. It needs no quorum.
func (c *Client) ListCopies(ctx context.Context, name string, nodeID routing.NodeID, prefix string, visit func(*wire.ListItem) error) error {
	bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: name})
	if err != nil {
		return err
	}
	var cursors []*copyCursor
	var nodeIDs []routing.NodeID
	for _, partition := range bucket.Partitions {
		for _, source := range partition.Sources {
			if nodeIDs = append(nodeIDs, source.NodeID); source.NodeID == nodeID {
				cursors = append(cursors, newCopyCursor(&partition.Config, &source, prefix))
			}
		}
	}
	if slices.Sort(nodeIDs); len(cursors) == 0 {
		return wire.NewError(wire.CodePreconditionFailed, "node %q is not a source of the bucket, whose sources are on %v", nodeID, slices.Compact(nodeIDs))
	}
	mergedCount := 1
	if bucket.PartitionBy == PartitionByHash { // Any copy may hold the next key.
		mergedCount = len(cursors)
	}
	for merged := range slices.Chunk(cursors, mergedCount) {
		if err := c.mergeCopies(ctx, merged, visit); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) mergeCopies(ctx context.Context, cursors []*copyCursor, visit func(*wire.ListItem) error) error {
	for _, cursor := range cursors {
		cursor.request.Limit = max(copyPageSize/len(cursors), minCopyPageSize)
	}
	for {
		if err := c.fillCursors(ctx, cursors); err != nil {
			return err
		}
		_, rows := takeSmallestKey(cursors)
		if rows == nil {
			return nil
		}
		if err := visit(&cmp.Or(rows...).ListItem); err != nil {
			return err
		}
	}
}

// fillCursors reads, in parallel, the next rows of each cursor that has none left. A cursor that fails records its error
// and ends. The result is the first such error.
func (c *Client) fillCursors(ctx context.Context, cursors []*copyCursor) error {
	if !slices.ContainsFunc(cursors, (*copyCursor).needsPage) {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(inspectConcurrency)
	for _, cursor := range cursors {
		if cursor.needsPage() {
			group.Go(func() error { return c.fillCursor(ctx, cursor) })
		}
	}
	return group.Wait()
}

func (c *copyCursor) needsPage() bool { return len(c.rows) == 0 && !c.isEnd }

func (c *copyCursor) recordError(err error) { c.Error, c.isEnd, c.rows = err.Error(), true, nil }

func (c *Client) fillCursor(ctx context.Context, cursor *copyCursor) error {
	for cursor.needsPage() {
		reply, err := c.listCopy(ctx, cursor, cursor.request)
		if wire.GetCode(err) == wire.CodeDenied && object.IsHiddenKey(cursor.request.Prefix) {
			if !cursor.isVersioned { // A reader has compared every object.
				cursor.isEnd = true
				return nil
			}
			err = fmt.Errorf("the comparison of noncurrent versions needs the admin right: %w", err)
		}
		if err != nil {
			cursor.recordError(err)
			return err
		}
		cursor.isVersioned = reply.Config.Settings.IsVersioned()
		if cursor.isEnd = !reply.IsTruncated; len(reply.Rows) > 0 {
			cursor.request.StartAfter = reply.Rows[len(reply.Rows)-1].Key
		}
		if cursor.isEnd && len(cursor.nextPrefixes) > 0 {
			cursor.request.Prefix, cursor.request.IncludeTombstones = cursor.nextPrefixes[0], false
			cursor.nextPrefixes, cursor.isEnd = cursor.nextPrefixes[1:], false
		}
		if end := reply.Config.Interval.End; end != "" && cursor.interval.Contains(end) {
			cursor.hasSplit = true
		}
		// A copy that has not installed the commit of a split still lists the child's keys.
		cursor.rows = slices.DeleteFunc(reply.Rows, func(row wire.Row) bool { return !cursor.interval.ContainsKey(row.Key) })
	}
	return nil
}

// copyPage is a reply to wire.MethodInspect with its body.
type copyPage struct {
	wire.InspectReply
	body []byte
}

// listCopy reads one page of one copy, and retries while the node is overloaded or lacks the partition, which exists
// as soon as a quorum has installed it.
func (c *Client) listCopy(ctx context.Context, cursor *copyCursor, request wire.InspectRequest) (*copyPage, error) {
	for attempt, startedAt := 0, time.Now(); ; attempt++ {
		reply := new(wire.InspectReply)
		response, err := wire.Call(ctx, c.transport, cursor.address,
			rpc.Request{Method: wire.MethodInspect, Header: wire.Encode(&request), Timeout: cmp.Or(c.Timeout, inspectTimeout), IsBulk: request.Limit > 1})
		if err != nil {
			return nil, err
		}
		_, err = wire.DecodeResponse(response, reply)
		switch code := wire.GetCode(err); {
		case (code == wire.CodeOverloaded || code == wire.CodeUnknownBucket) && time.Since(startedAt) < inspectTimeout:
			_ = clock.Sleep(ctx, clock.ComputeBackoff(attempt, 50*time.Millisecond, time.Second)) // The next call fails if ctx has ended.
		case err != nil:
			return nil, err
		case reply.NodeID != cursor.NodeID:
			return nil, fmt.Errorf("node %s answers at the address %s of node %s", reply.NodeID, cursor.address, cursor.NodeID)
		case !reply.HasData:
			return nil, fmt.Errorf("node %s has discarded its copy", reply.NodeID)
		case reply.IsTruncated && len(reply.Rows) == 0:
			return nil, fmt.Errorf("node %s returned a truncated page without rows", reply.NodeID)
		default:
			return &copyPage{InspectReply: *reply, body: response.Body}, nil
		}
	}
}

// takeSmallestKey removes the smallest key from the cursors and returns each cursor's row for it, or nil where it has
// none. rows is nil after the last key.
func takeSmallestKey(cursors []*copyCursor) (key string, rows []*wire.Row) {
	for _, cursor := range cursors {
		if len(cursor.rows) > 0 && (key == "" || cursor.rows[0].Key < key) {
			key = cursor.rows[0].Key
		}
	}
	if key == "" {
		return "", nil
	}
	rows = make([]*wire.Row, len(cursors))
	for index, cursor := range cursors {
		if len(cursor.rows) > 0 && cursor.rows[0].Key == key {
			rows[index], cursor.rows = &cursor.rows[0], cursor.rows[1:]
			if !rows[index].IsTombstone && !object.IsHiddenKey(key) {
				cursor.ObjectCount++
				cursor.ByteCount += rows[index].Size
			}
		}
	}
	return key, rows
}
