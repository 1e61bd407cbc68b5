package storage

import "github.com/reelhouse/reelstore/internal/storage/seglog"

// hasRelocationSpace reports whether the disk has space for the compaction of candidate. A relocation also writes its rows to the
// index, which keeps the old ones until its own compaction. Where that exceeds the segment's garbage, the difference must
// not come from the space of deletes. The caller holds maintenanceSlot.
func (s *Store) hasRelocationSpace(candidate *segmentUsage) bool {
	if candidate.liveBytes > 0 && s.checkFloor(ClassReclaim, candidate.liveBytes) != nil {
		return false
	}
	garbageBytes := candidate.totalBytes - candidate.liveBytes
	isAffordable := func(indexBytes int64) bool {
		return indexBytes <= garbageBytes || s.checkFloor(ClassQuorum, indexBytes-garbageBytes) == nil
	}
	return candidate.isDamaged || isAffordable(candidate.liveBytes) || isAffordable(s.measureMetadata(candidate))
}

// measuredSegment is the result of measureMetadata for a segment of totalBytes.
type measuredSegment struct{ totalBytes, metadataBytes int64 }

// measureMetadata returns the size of the readable operations in a segment.
func (s *Store) measureMetadata(segment *segmentUsage) int64 {
	measured := s.measuredSegments[segment.id]
	if measured.totalBytes != segment.totalBytes {
		measured = measuredSegment{totalBytes: segment.totalBytes}
		task := s.budget.StartTask(nil)
		defer task.EndSlice()
		for frame, err := range s.log.IterateFrames(seglog.NewPosition(segment.id, 0)) {
			if err != nil {
				return 0 // The relocation meets the error again.
			}
			task.YieldIfDue()
			measured.metadataBytes += int64(len(frame.Metadata))
		}
		s.measuredSegments[segment.id] = measured
	}
	return measured.metadataBytes
}
