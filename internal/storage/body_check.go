package storage

import (
	"errors"
	"fmt"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A copy of a running node can have pre-written zeros in place of frames that its index covers, in any segment that was
// written while it was copied. A recovery fetches only the rows that are marked as damaged, so Open must find them.

// finishBodyCheck verifies the bodies in each segment that may be such a copy, and records the stamps of the sealed ones.
func (s *Store) finishBodyCheck() error {
	suspects, stamps, err := s.listUnverifiedSegments()
	if err != nil {
		return err
	}
	if len(suspects) > 0 {
		s.options.Logger.Info("verifying log segments", "segment_count", len(suspects))
	}
	scrubber := &scrubber{store: s}
	for index, segment := range suspects {
		s.reportProgress("verifying log segment %d of %d", index+1, len(suspects))
		err := s.visitLoggedOperations(segment, scrubber.verifyBody)
		if errors.Is(err, errMetadataDamaged) {
			err = s.visitIndexedRows(segment, scrubber.verifyBody)
		}
		if wire.GetCode(err) == wire.CodeDiskFull { // The node must start, so that it can free space.
			s.options.Logger.Warn("damage was not recorded; the next start verifies the segments again", "segment", segment, "error", err)
			return nil
		} else if err != nil {
			return fmt.Errorf("verify segment %d: %w", segment, err)
		}
	}
	if len(stamps) > 0 {
		err = s.Update(func(t *Transaction) error {
			t.group.usageChanges = append(t.group.usageChanges, stamps...)
			return nil
		})
	}
	if err != nil || s.identity.UncheckedSegment == 0 {
		return err
	}
	s.identity.UncheckedSegment = 0
	return s.saveIdentity()
}

// listUnverifiedSegments returns the segments whose stamps have changed and, after a start without proof, those that have
// none or are at least UncheckedSegment, or all if mayBeRewritten. stamps are the changes that
// bring the stamps of the sealed segments up to date.
func (s *Store) listUnverifiedSegments() (suspects []seglog.SegmentID, stamps []usageChange, err error) {
	unchecked, open := s.identity.UncheckedSegment, s.usage.getEnd().GetSegment()
	var mayBeRewritten bool // A restore can overwrite a segment in place, and reset its modification time.
	if unchecked != 0 {
		if mayBeRewritten, err = s.mayBeRewritten(); err != nil {
			return nil, nil, err
		}
	}
	for _, usage := range s.usage.listSegments(func(*segmentUsage) bool { return true }) {
		stamp, err := s.log.ReadStamp(usage.id)
		if err != nil {
			return nil, nil, err
		}
		if usage.stamp != 0 && usage.stamp != stamp || unchecked != 0 && (mayBeRewritten || usage.stamp == 0 || usage.id >= unchecked) {
			suspects = append(suspects, usage.id)
		}
		if usage.id < open && usage.stamp != stamp {
			stamps = append(stamps, usageChange{segment: usage.id, stamp: stamp})
		}
	}
	return suspects, stamps, nil
}
