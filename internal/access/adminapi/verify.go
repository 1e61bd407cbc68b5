package adminapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	verifyConcurrency = 8 // Partitions.
	// maxDifferenceCount bounds the differences that are reported, and those that wait to be read again.
	maxDifferenceCount = 1000
	// A write that is in flight reaches the copies at different times, so a difference is read again before it counts.
	recheckCount    = 3
	recheckInterval = 200 * time.Millisecond
)

// Verification is the result of comparing the listings of a bucket's copies.
type Verification struct {
	Name            string         `json:"name"`
	Version         uint64         `json:"version"` // Of the first partition.
	PartitionCount  int            `json:"partition_count"`
	IsMatch         bool           `json:"match"` // Every copy was listed, and no key differs.
	Copies          []VerifiedCopy `json:"copies"`
	DifferenceCount int            `json:"difference_count"`
	Differences     []Difference   `json:"differences,omitempty"` // The first 1,000.
}

// VerifiedCopy sums the listings of one node's copies.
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

	entryKey string      // Key, or the hidden key that belongs to it.
	rows     []*wire.Row // By cursor; nil where the key was absent.
}

// VerifyBucket lists each source of each partition's old set separately and compares keys, versions, sizes and checksums.
// That covers objects, deleted keys and the entries of object.VerifiedNamespaces.
// The incoming source of a running move is left out, but not those of a forced recovery.
// onProgress, which may be nil, receives the number of keys compared
// and an estimate of the total.
func (c *Client) VerifyBucket(ctx context.Context, name string, onProgress func(keyCount, totalCount int64)) (*Verification, error) {
	bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: name})
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var keyCount int64
	addProgress := func(addedCount int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if keyCount += addedCount; onProgress != nil {
			onProgress(keyCount, max(keyCount, bucket.ObjectCount))
		}
	}
	results := make([]Verification, len(bucket.Partitions))
	var group errgroup.Group
	group.SetLimit(verifyConcurrency)
	for index := range results {
		group.Go(func() error {
			return c.verifyInterval(ctx, &results[index], &bucket.Partitions[index].Config, addProgress)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "verify bucket %s: %v", name, ctx.Err())
	}
	total := &Verification{Name: name, Version: bucket.Version}
	for index := range results {
		total.addResult(&results[index])
	}
	total.IsMatch = total.DifferenceCount == 0 && !slices.ContainsFunc(total.Copies, func(listed VerifiedCopy) bool { return listed.Error != "" })
	return total, nil
}

func (v *Verification) addResult(added *Verification) {
	v.PartitionCount += added.PartitionCount
	v.addDifferences(added.DifferenceCount, added.Differences)
	for _, listed := range added.Copies {
		index := slices.IndexFunc(v.Copies, func(sum VerifiedCopy) bool { return sum.NodeID == listed.NodeID })
		if index < 0 {
			v.Copies = append(v.Copies, listed)
			continue
		}
		sum := &v.Copies[index]
		sum.ObjectCount, sum.ByteCount, sum.Error = sum.ObjectCount+listed.ObjectCount, sum.ByteCount+listed.ByteCount, cmp.Or(sum.Error, listed.Error)
	}
}

func (v *Verification) addDifferences(count int, differences []Difference) {
	v.DifferenceCount += count
	v.Differences = append(v.Differences, differences[:min(len(differences), maxDifferenceCount-len(v.Differences))]...)
}

// verifyInterval verifies partition or, if that splits meanwhile, the partitions that then hold its keys.
func (c *Client) verifyInterval(ctx context.Context, total *Verification, partition *Config, addProgress func(int64)) error {
	for end := partition.End; ; {
		from := partition.Start
		if result := c.verifyPartition(ctx, partition, addProgress); result != nil {
			total.addResult(result)
			if from = partition.End; from == end || from == "" {
				return nil
			}
		}
		bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: partition.Name, StartAt: from, PartitionLimit: 1})
		if err != nil {
			return err
		}
		if bucket.BucketID != partition.BucketID {
			return wire.NewError(wire.CodeNoSuchBucket, "bucket %s was deleted during the verification", partition.Name)
		}
		partition = &bucket.Config
	}
}

// verifyPartition returns nil if the partition has split since its config was read.
func (c *Client) verifyPartition(ctx context.Context, partition *Config, addProgress func(int64)) *Verification {
	var cursors []*copyCursor
	sources := slices.DeleteFunc(slices.Clone(partition.Sources), func(source Source) bool {
		return source.State != routing.StateActive.String() && source.State != routing.StateLeaving.String()
	})
	if len(sources) < routing.CopyCount { // The old set of a forced recovery is the survivor alone.
		sources = partition.Sources
	}
	for _, source := range sources {
		cursor := newCopyCursor(partition, &source, "")
		cursor.request.IncludeTombstones, cursor.nextPrefixes = true, object.VerifiedNamespaces // A current delete marker is a tombstone.
		cursors = append(cursors, cursor)
	}
	result := &Verification{PartitionCount: 1}
	var suspects []Difference
	keyCount := int64(0)
	for {
		_ = c.fillCursors(ctx, cursors) // The cursors record their errors.
		if slices.ContainsFunc(cursors, func(cursor *copyCursor) bool { return cursor.hasSplit }) {
			addProgress(keyCount%copyPageSize - keyCount)
			return nil
		}
		key, rows := takeSmallestKey(cursors)
		if rows == nil {
			break
		}
		if keyCount++; keyCount%copyPageSize == 0 {
			addProgress(copyPageSize)
		}
		if strings.HasPrefix(key, object.HistoryPrefix) {
			if difference := c.compareHistoryRows(ctx, key, cursors, rows); difference != nil {
				result.addDifferences(1, []Difference{*difference})
			}
		} else if difference := compareRows(key, cursors, rows); difference != nil {
			if suspects = append(suspects, *difference); len(suspects) == maxDifferenceCount {
				c.addLastingDifferences(ctx, result, partition.PartitionID, suspects, cursors)
				suspects = nil
			}
		}
	}
	addProgress(keyCount % copyPageSize)
	c.addLastingDifferences(ctx, result, partition.PartitionID, suspects, cursors)
	for _, cursor := range cursors {
		result.Copies = append(result.Copies, cursor.VerifiedCopy)
	}
	return result
}

// addLastingDifferences adds to result the suspects that further reads do not settle. Once result is full, it only counts.
func (c *Client) addLastingDifferences(ctx context.Context, result *Verification, partitionID routing.PartitionID, suspects []Difference, cursors []*copyCursor) {
	for attempt := 0; attempt < recheckCount && len(suspects) > 0 && result.DifferenceCount < maxDifferenceCount; attempt++ {
		if clock.Sleep(ctx, recheckInterval) != nil {
			break
		}
		suspects = slices.DeleteFunc(suspects, func(difference Difference) bool { return c.isSettled(ctx, partitionID, &difference, cursors) })
	}
	result.addDifferences(len(suspects), suspects)
}

// compareRows returns nil if the copies that could be listed hold the same undamaged entry for key, or none.
func compareRows(key string, cursors []*copyCursor, rows []*wire.Row) *Difference {
	first := slices.IndexFunc(cursors, func(cursor *copyCursor) bool { return cursor.Error == "" })
	isEqual := true
	for index, row := range rows {
		isEqual = isEqual && (cursors[index].Error != "" || isSameRow(cursors[index].request.PartitionID, row, rows[first]))
	}
	if isEqual {
		return nil
	}
	objectKey, _ := object.GetObjectKey(key)
	difference := &Difference{Key: objectKey, Copies: map[routing.NodeID]string{}, entryKey: key, rows: rows}
	for index, row := range rows {
		if cursors[index].Error == "" {
			difference.Copies[cursors[index].NodeID] = namespaceLabels[key[:min(len(key), object.NamespaceLength)]] + describeRow(row)
		}
	}
	return difference
}

func isSameRow(partitionID routing.PartitionID, left, right *wire.Row) bool {
	if left == nil || right == nil {
		return left == right
	}
	return left.HasSameContent(partitionID, right) && !left.IsDamaged && !right.IsDamaged
}

// namespaceLabels precede the descriptions of hidden rows.
var namespaceLabels = map[string]string{object.PartPrefix: "part of an upload: ", object.UploadPrefix: "upload: ", object.ArchivePrefix: "noncurrent version: "}

func describeRow(row *wire.Row) string {
	switch {
	case row == nil:
		return "absent"
	case row.IsTombstone:
		return fmt.Sprintf("version %s, deleted", row.Version)
	case row.IsDamaged:
		return fmt.Sprintf("version %s, damaged", row.Version)
	}
	return fmt.Sprintf("version %s, %d bytes, MD5 %x, checksum %08x", row.Version, row.Size, row.MD5, row.Checksum)
}

// isSettled reads a differing key from the copies again, in parallel, and reports whether they now agree, or have all
// reached the newest state of the first read. A key that is overwritten continuously may never agree at one instant.
func (c *Client) isSettled(ctx context.Context, partitionID routing.PartitionID, difference *Difference, cursors []*copyCursor) bool {
	key := difference.entryKey
	rows, errs := make([]*wire.Row, len(cursors)), make([]error, len(cursors))
	var group sync.WaitGroup
	for index, cursor := range cursors {
		if cursor.Error != "" {
			continue
		}
		group.Go(func() {
			reply, err := c.listCopy(ctx, cursor, wire.InspectRequest{PartitionID: partitionID, Prefix: key, Limit: 1, IncludeTombstones: !object.IsHiddenKey(key)})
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
		if cursors[index].Error == "" && !isDeleted && !isNewer && !isSameRow(cursors[index].request.PartitionID, row, highest) {
			return false
		}
	}
	return true
}
