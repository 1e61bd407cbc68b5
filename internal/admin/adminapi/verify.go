package adminapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	verifyPageSize = 2000 // Rows with keys of the maximum length fit rpc.MaxFrameSize.
	inspectTimeout = 5 * time.Second
	// maxDifferenceCount bounds the differences that are reported, and those that wait to be read again.
	maxDifferenceCount = 1000
	// A write that is in flight reaches the copies at different times, so a difference is read again before it counts.
	recheckCount    = 3
	recheckInterval = 200 * time.Millisecond
)

// Verification is the result of comparing the listings of a bucket's copies.
type Verification struct {
	Name            string         `json:"name"`
	Version         uint64         `json:"version"`
	IsMatch         bool           `json:"match"` // Every copy was listed, and no key differs.
	Copies          []VerifiedCopy `json:"copies"`
	DifferenceCount int            `json:"difference_count"`
	Differences     []Difference   `json:"differences,omitempty"` // The first 1,000.
}

// VerifiedCopy is the listing of one copy.
type VerifiedCopy struct {
	NodeID      routing.NodeID `json:"node_id"`
	ObjectCount int64          `json:"object_count"`
	ByteCount   int64          `json:"byte_count"`
	Error       string         `json:"error,omitempty"` // Why the listing is incomplete.
}

// Difference is a key on which the copies disagree.
type Difference struct {
	Key    string                    `json:"key"`
	Copies map[routing.NodeID]string `json:"copies"` // What each copy holds.

	rows []*wire.Row // By cursor; nil where the key was absent.
}

// copyCursor iterates over the live keys of one copy.
type copyCursor struct {
	VerifiedCopy
	address    string
	rows       []wire.Row
	startAfter string
	isEnd      bool
}

// VerifyBucket lists each source of the bucket's old set separately and compares keys, versions, sizes and checksums.
// The incoming source of a running move is left out. onProgress, which may be nil, receives the number of keys compared
// and an estimate of the total.
func (c *Client) VerifyBucket(ctx context.Context, name string, onProgress func(keyCount, totalCount int64)) (*Verification, error) {
	bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: name})
	if err != nil {
		return nil, err
	}
	var cursors []*copyCursor
	for _, source := range bucket.Sources {
		if source.State == routing.StateActive.String() || source.State == routing.StateLeaving.String() {
			cursors = append(cursors, &copyCursor{VerifiedCopy: VerifiedCopy{NodeID: source.NodeID}, address: source.Address})
		}
	}
	result := &Verification{Name: name, Version: bucket.Version}
	var suspects []Difference
	for keyCount := int64(0); ; keyCount++ {
		c.fillCursors(ctx, bucket.PartitionID, cursors)
		key, rows := takeSmallestKey(cursors)
		if onProgress != nil && (rows == nil || keyCount%verifyPageSize == 0) {
			onProgress(keyCount, max(keyCount, bucket.ObjectCount))
		}
		if rows == nil {
			break
		}
		if difference := compareRows(key, cursors, rows); difference != nil {
			if suspects = append(suspects, *difference); len(suspects) == maxDifferenceCount {
				c.addLastingDifferences(ctx, result, bucket.PartitionID, suspects, cursors)
				suspects = nil
			}
		}
	}
	c.addLastingDifferences(ctx, result, bucket.PartitionID, suspects, cursors)
	if ctx.Err() != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "verify bucket %s: %v", name, ctx.Err())
	}
	result.IsMatch = result.DifferenceCount == 0
	for _, cursor := range cursors {
		result.Copies = append(result.Copies, cursor.VerifiedCopy)
		result.IsMatch = result.IsMatch && cursor.Error == ""
	}
	return result, nil
}

// addLastingDifferences adds to result the suspects that further reads do not settle. Once result is full, it only counts.
func (c *Client) addLastingDifferences(ctx context.Context, result *Verification, partitionID routing.PartitionID, suspects []Difference, cursors []*copyCursor) {
	for attempt := 0; attempt < recheckCount && len(suspects) > 0 && result.DifferenceCount < maxDifferenceCount; attempt++ {
		if clock.Sleep(ctx, recheckInterval) != nil {
			break
		}
		suspects = slices.DeleteFunc(suspects, func(difference Difference) bool { return c.isSettled(ctx, partitionID, &difference, cursors) })
	}
	result.DifferenceCount += len(suspects)
	result.Differences = append(result.Differences, suspects[:min(len(suspects), maxDifferenceCount-len(result.Differences))]...)
}

// fillCursors reads, in parallel, the next page of each cursor that has no rows left.
func (c *Client) fillCursors(ctx context.Context, partitionID routing.PartitionID, cursors []*copyCursor) {
	var group sync.WaitGroup
	for _, cursor := range cursors {
		if len(cursor.rows) > 0 || cursor.isEnd {
			continue
		}
		group.Go(func() {
			reply, err := c.listCopy(ctx, cursor.address, wire.InspectRequest{PartitionID: partitionID, StartAfter: cursor.startAfter, Limit: verifyPageSize})
			if err != nil {
				cursor.Error, cursor.isEnd = err.Error(), true
				return
			}
			if cursor.rows, cursor.isEnd = reply.Rows, !reply.IsTruncated; len(reply.Rows) > 0 {
				cursor.startAfter = reply.Rows[len(reply.Rows)-1].Key
			}
		})
	}
	group.Wait()
}

// listCopy reads one page of one copy, and retries while the node is overloaded.
func (c *Client) listCopy(ctx context.Context, address string, request wire.InspectRequest) (*wire.InspectReply, error) {
	for attempt := 0; ; attempt++ {
		reply := new(wire.InspectReply)
		response, err := wire.Call(ctx, c.transport, address,
			rpc.Request{Method: wire.MethodInspect, Header: wire.Encode(&request), Timeout: inspectTimeout, IsBulk: request.Limit > 1})
		if err != nil {
			return nil, err
		}
		_, err = wire.DecodeResponse(response, reply)
		switch {
		case wire.GetCode(err) == wire.CodeOverloaded && attempt < maxRefusalCount:
			_ = clock.Sleep(ctx, clock.ComputeBackoff(attempt, 50*time.Millisecond, time.Second)) // The next call fails if ctx has ended.
		case err != nil:
			return nil, err
		case !reply.HasData:
			return nil, fmt.Errorf("node %s has discarded its copy", reply.NodeID)
		case reply.IsTruncated && len(reply.Rows) == 0:
			return nil, fmt.Errorf("node %s returned a truncated page without rows", reply.NodeID)
		default:
			return reply, nil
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
			cursor.ObjectCount++
			cursor.ByteCount += rows[index].Size
		}
	}
	return key, rows
}

// compareRows returns nil if the copies that could be listed hold the same undamaged entry for key, or none.
func compareRows(key string, cursors []*copyCursor, rows []*wire.Row) *Difference {
	first := slices.IndexFunc(cursors, func(cursor *copyCursor) bool { return cursor.Error == "" })
	isEqual := true
	for index, row := range rows {
		isEqual = isEqual && (cursors[index].Error != "" || isSameRow(row, rows[first]))
	}
	if isEqual {
		return nil
	}
	difference := &Difference{Key: key, Copies: map[routing.NodeID]string{}, rows: rows}
	for index, row := range rows {
		if cursors[index].Error == "" {
			difference.Copies[cursors[index].NodeID] = describeRow(row)
		}
	}
	return difference
}

func isSameRow(left, right *wire.Row) bool {
	if left == nil || right == nil {
		return left == right
	}
	return left.ListItem == right.ListItem && left.Checksum == right.Checksum && !left.IsDamaged && !right.IsDamaged
}

func describeRow(row *wire.Row) string {
	switch {
	case row == nil:
		return "absent"
	case row.IsDamaged:
		return fmt.Sprintf("version %s, damaged", row.Version)
	}
	return fmt.Sprintf("version %s, %d bytes, MD5 %x, checksum %08x", row.Version, row.Size, row.MD5, row.Checksum)
}

// isSettled reads a differing key from the copies again, in parallel, and reports whether they now agree, or have all
// reached the newest state of the first read. A key that is overwritten continuously may never agree at one instant.
func (c *Client) isSettled(ctx context.Context, partitionID routing.PartitionID, difference *Difference, cursors []*copyCursor) bool {
	key := difference.Key
	rows, errs := make([]*wire.Row, len(cursors)), make([]error, len(cursors))
	var group sync.WaitGroup
	for index, cursor := range cursors {
		if cursor.Error != "" {
			continue
		}
		group.Go(func() {
			reply, err := c.listCopy(ctx, cursor.address, wire.InspectRequest{PartitionID: partitionID, Prefix: key, Limit: 1})
			if errs[index] = err; err == nil && len(reply.Rows) > 0 && reply.Rows[0].Key == key {
				rows[index] = &reply.Rows[0]
			}
		})
	}
	group.Wait()
	return errors.Join(errs...) == nil && (compareRows(key, cursors, rows) == nil || haveAdvanced(difference.rows, rows, cursors))
}

// haveAdvanced reports whether each copy holds the highest version in previous or a later one, or has deleted its row since.
func haveAdvanced(previous, current []*wire.Row, cursors []*copyCursor) bool {
	var highest *wire.Row
	for _, row := range previous {
		if row != nil && (highest == nil || highest.Version.IsBelow(row.Version)) {
			highest = row
		}
	}
	for index, row := range current {
		isDeleted := row == nil && previous[index] != nil
		isNewer := row != nil && !row.IsDamaged && highest.Version.IsBelow(row.Version)
		if cursors[index].Error == "" && !isDeleted && !isNewer && !isSameRow(row, highest) {
			return false
		}
	}
	return true
}
