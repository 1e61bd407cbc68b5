package storage

import "time"

// Compaction would leave the body of a deleted object in a segment that stays half live. So each segment records when it
// first held a dead body, and is compacted before Options.EraseDeadline has passed since (journal/designs/erasure.md).

// DefaultEraseDeadline is the default of Options.EraseDeadline.
const DefaultEraseDeadline = 30 * 24 * time.Hour

// getDeadBodyAge returns how long the segment has held a dead body, or 0.
func (u *segmentUsage) getDeadBodyAge(now time.Time) time.Duration {
	if u.deadSince == 0 {
		return 0
	}
	return now.Sub(time.Unix(0, u.deadSince)).Abs() // After a clock has been set back, an early rewrite is harmless.
}

// isErasureDue leaves the last third of the deadline for the rewrite, which waits while it would take the space of deletes.
func (s *Store) isErasureDue(usage *segmentUsage) bool {
	return usage.getDeadBodyAge(time.Now()) >= s.options.EraseDeadline/3*2 && s.checkFloor(ClassBody, usage.liveBytes) == nil
}

// trackEarlierSegments assumes that the segments of an earlier release have held dead bodies from now on.
func (s *Store) trackEarlierSegments() error {
	untracked := s.usage.listSegments(func(usage *segmentUsage) bool { return usage.isUntracked })
	if len(untracked) == 0 {
		return nil
	}
	return s.Update(func(t *Transaction) error {
		for _, usage := range untracked {
			t.group.usageChanges = append(t.group.usageChanges, usageChange{segment: usage.id, hasDeadBody: true})
		}
		return nil
	})
}
