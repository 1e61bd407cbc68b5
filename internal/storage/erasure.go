package storage

import (
	"fmt"
	"slices"
	"time"
)

// Compaction would leave the body of a deleted object in a segment that stays half live. So each segment records when it
// first held a dead body, and is compacted before Options.EraseDeadline has passed since (journal/designs/erasure.md).

// DefaultEraseDeadline is the default of Options.EraseDeadline.
const DefaultEraseDeadline = 30 * 24 * time.Hour

// unflushedAgeDivisor divides Options.EraseDeadline into the time for which a deadSince may be only in the memtable.
const unflushedAgeDivisor = 10_000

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

// flushDeadSinceIfDue keeps a crash from postponing an erasure. The log does not hold deadSince, and a store with few
// writes would not flush its index for months.
func (s *Store) flushDeadSinceIfDue() error {
	if !s.usage.takeDueFlush(s.options.EraseDeadline / unflushedAgeDivisor) {
		return nil
	}
	return s.flushIndex()
}

// readLastWriteTime dates the bodies that die in the replay, so that the time for which the node was down counts toward
// their deadline. It must precede the recovery's own writes to the log.
func (r *recovery) readLastWriteTime() error {
	if r.lastWriteAt = time.Now(); len(r.segments) == 0 {
		return nil
	}
	info, err := r.options.FS.Stat(r.log.GetPath(slices.Max(r.segments)))
	if err != nil {
		return fmt.Errorf("read the modification time of the newest segment: %w", err)
	}
	if info.ModTime().Before(r.lastWriteAt) {
		r.lastWriteAt = info.ModTime()
	}
	return nil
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
