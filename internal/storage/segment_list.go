package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// This file checks that the segments on disk are those that the log needs, which a restored backup may not have.

// segmentListKey is the record of the segments that remained after the last deletion, as uvarint differences in ascending
// order. It ends with the segment that it was first written to. Without the record, no segment has been deleted.
const segmentListKey = "\x00segments"

// putSegmentList records that the log has all its current segments except deleted.
func (t *Transaction) putSegmentList(deleted []seglog.SegmentID) {
	s := t.store
	// Segments from published on may not be in the usage table yet.
	published := s.usage.getEnd().GetSegment()
	var encoded []byte
	var previous seglog.SegmentID
	addSegment := func(id seglog.SegmentID) { encoded, previous = binary.AppendUvarint(encoded, uint64(id-previous)), id }
	for _, usage := range s.usage.listSegments(func(usage *segmentUsage) bool { return usage.id < published && !slices.Contains(deleted, usage.id) }) {
		addSegment(usage.id)
	}
	for id := published; id <= t.group.header.Position.GetSegment(); id++ {
		addSegment(id)
	}
	t.PutRecord(segmentListKey, encoded)
}

// listExpectedSegments returns the segments up to newest that have not been deleted, in ascending order.
func (s *Store) listExpectedSegments(newest seglog.SegmentID) (expected []seglog.SegmentID, err error) {
	row, err := s.getDurableRow(buildRecordKey(segmentListKey))
	var id seglog.SegmentID
	for reader := bytes.NewReader(row.Data); err == nil && reader.Len() > 0; {
		var difference uint64
		difference, err = binary.ReadUvarint(reader)
		id += seglog.SegmentID(difference)
		expected = append(expected, id)
	}
	for id++; id <= newest; id++ {
		expected = append(expected, id)
	}
	return expected, err
}

// checkSegments follows the replay. It reports a missing segment as untraced damage, and finds the surplus ones, which a
// crash during a deletion or a restored backup has left.
func (r *recovery) checkSegments() error {
	if r.surplus = nil; len(r.segments) == 0 {
		return nil
	}
	end, newest := r.appender.getOpenGroup().end, slices.Max(r.segments)
	if !r.identity.HasSegmentList {
		if absentCount := uint32(newest) - uint32(len(r.segments)); absentCount > end.deletedCount {
			return r.reportUntracedDamage(fmt.Sprintf("%d segments are absent, but only %d were deleted", absentCount, end.deletedCount), end.position)
		}
		return nil
	}
	expected, err := r.listExpectedSegments(newest)
	if err != nil {
		return err
	}
	if missing := subtractSegments(expected, r.segments); len(missing) > 0 {
		return r.reportUntracedDamage(fmt.Sprintf("%d segments are absent, but were not deleted", len(missing)), seglog.NewPosition(missing[0], 0))
	}
	if r.surplus = subtractSegments(r.segments, expected); !r.isFullReplay || len(r.surplus) == 0 {
		return nil
	}
	// The replay has applied their rows, whose removals compaction may have dropped. The index must not outlive them.
	r.options.Logger.Warn("rebuilding the index without the segments that compaction has deleted", "segment_count", len(r.surplus))
	if err := r.discardIndex(); err != nil {
		return err
	}
	for _, segment := range r.surplus {
		if err := r.log.DeleteSegment(segment); err != nil {
			return err
		}
	}
	r.segments = expected
	return r.replayLog(r.getLogStart(), 0)
}

// subtractSegments returns the elements of segments that are not in excluded, which is sorted.
func subtractSegments(segments, excluded []seglog.SegmentID) []seglog.SegmentID {
	return slices.DeleteFunc(slices.Clone(segments), func(id seglog.SegmentID) bool {
		_, isFound := slices.BinarySearch(excluded, id)
		return isFound
	})
}

// finishSegmentCheck makes the segment list agree with the disk. It needs the commit pipeline.
func (r *recovery) finishSegmentCheck() error {
	if err := r.deleteSegments(r.surplus); err != nil || r.identity.HasSegmentList && r.standing != diskDamaged {
		return err
	}
	err := r.Update(func(t *Transaction) error {
		t.putSegmentList(nil)
		return nil
	})
	if err != nil {
		return err
	}
	r.identity.HasSegmentList = true
	return r.saveIdentity()
}

// checkSegmentLength returns errIndexUnusable if the segment lacks frames that the index covers. An earlier copy of a
// segment is shorter, or has pre-written zeros in their place. No frame ends with a header's length of zeros.
func (r *recovery) checkSegmentLength(usage *segmentUsage) error {
	size, err := r.log.GetFileSize(usage.id)
	if err != nil {
		return err
	}
	isComplete := size >= usage.totalBytes
	mayEndInZeros := size > usage.totalBytes || size%minPrewriteBytes == 0
	if isComplete && mayEndInZeros && !usage.isDamaged && usage.totalBytes >= seglog.HeaderSize {
		var tail [seglog.HeaderSize]byte
		err := r.log.ReadAt(tail[:], seglog.NewPosition(usage.id, usage.totalBytes-seglog.HeaderSize))
		if err != nil && !seglog.IsUnreadable(err) {
			return err
		}
		isComplete = err != nil || tail != [seglog.HeaderSize]byte{}
	}
	if !isComplete {
		return fmt.Errorf("%w: segment %d ends before its indexed length of %d bytes", errIndexUnusable, usage.id, usage.totalBytes)
	}
	return nil
}
