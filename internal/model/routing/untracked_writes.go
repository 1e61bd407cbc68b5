package routing

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// A bucket has no entries for the writes to an earlier bucket with its name, or for those that a forced recovery has lost.
// Its config bounds their times, so that their dates do not validate later content.

// MarkDeleted returns the successor with StatusDeleted. Its Settings.CreatedAt is deletedAt, which no write of the bucket follows.
func (c *Config) MarkDeleted(deletedAt int64) *Config {
	successor := c.ChangeStatus(StatusDeleted)
	if c.Epoch != firstEpoch { // A bucket of disk format 2 must not fall in the order of CompareBuckets.
		deletedAt = max(deletedAt, c.Settings.CreatedAt)
	}
	successor.Settings.CreatedAt = deletedAt
	return successor
}

// OrderCreationAfter encodes Settings.CreatedAt of the first config c as the time of a write that follows deleted, which may be nil.
func (c *Config) OrderCreationAfter(deleted *Config) {
	if deleted == nil {
		return
	}
	now, deletedAt := c.Settings.CreatedAt, deleted.Settings.CreatedAt
	if deletedAt > now+int64(object.MaxAdoptedClockLead) {
		deletedAt = now
	}
	c.Settings.CreatedAt = object.EncodeModifiedAt(max(now, deletedAt), deletedAt)
}

// GetLastUntrackedWriteAt returns the latest time of a write that may have left no entry in the partition, or 0.
func (c *Config) GetLastUntrackedWriteAt() (writtenAt int64) {
	if createdAt := c.Settings.CreatedAt; c.FirstVersion > 1 {
		writtenAt = object.ComputeOverwrittenModifiedAt(createdAt, createdAt)
	}
	if c.WasForced() && c.Move.ScheduledAt == 0 { // Only the move of ForceRebuild has no schedule.
		writtenAt = max(writtenAt, c.Move.RequestedAt)
	}
	return writtenAt
}

// GetLostWriteBound returns the latest time of a write that replaced version and that a forced recovery may have lost, or 0.
// The epoch gives the time of that recovery, to which the bound adds the lead of the writer's clock.
func (c *Config) GetLostWriteBound(version object.Version) int64 {
	if !c.WasForced() || version.GetEpoch() >= c.Epoch {
		return 0
	}
	return c.Settings.CreatedAt + int64(c.Epoch-firstEpoch)*int64(time.Second) + int64(object.MaxAdoptedClockLead)
}
