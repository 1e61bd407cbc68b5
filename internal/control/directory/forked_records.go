package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// A forced recovery of disk format 1 or 2 raised no epoch, so the survivor has reused the versions of the records that it lacked.
// Versions do not order the two sides of such a fork, and the write-back does not merge them (R13).

// forkedTable keeps the lost side of each forked record.
const forkedTable = "forked/"

// ForkedRecord is the value that a node's copy had for Key, and that the system bucket has not adopted.
type ForkedRecord struct {
	Key        string
	Version    string
	ModifiedAt time.Time
	Value      string // "" for a deletion.
}

// isForkedFrom reports whether a record with another value cannot descend from v, although its version is not lower.
func (v entryVersion) isForkedFrom(version object.Version, value []byte, modifiedAt int64) bool {
	if v.CASCount == 0 || version.GetEpoch() > 0 || version.IsBelow(v.Version) || v.checksum == object.ComputeChecksum(value) {
		return false
	}
	return version == v.Version || modifiedAt < v.modifiedAt
}

// restoreRecord writes item back over current, the system bucket's entry, unless they are forked. The revocation of an
// access key always follows its creation, whatever the clocks were.
func (d *Directory) restoreRecord(ctx context.Context, item replica.Item, current entryVersion) error {
	lost := item.Entry
	if strings.HasPrefix(lost.Key, keyTable) || !current.isForkedFrom(lost.Version, item.Body, lost.ModifiedAt) {
		return d.options.Coordinator.WriteVersioned(ctx, d.GetSystemConfig(), item)
	}
	value, err := json.Marshal(ForkedRecord{lost.Key, lost.Version.String(), time.Unix(0, lost.ModifiedAt).UTC(), string(item.Body)})
	if err != nil {
		return err
	}
	forkedKey := fmt.Sprintf("%s%s/%x", forkedTable, lost.Key, lost.MD5)
	if err := d.writeVersioned(ctx, forkedKey, value, 1); err != nil {
		return err
	}
	kept, err := d.readStoredItem(ctx, lost.Key)
	if err != nil {
		return err
	}
	d.options.Logger.Error("an earlier release has forked a directory record; the surviving value stays in effect, and the other is kept in the system bucket",
		"record", lost.Key, "surviving_value", string(kept.Body), "other_value", string(item.Body), "kept_as", forkedKey)
	if kept.Entry.Version.GetEpoch() > 0 {
		return nil
	}
	if kept.Entry.IsTombstone {
		kept.Body = nil
	}
	return d.replaceItem(ctx, kept.Entry.Version, newItem(lost.Key, kept.Body)) // In the new epoch, it replaces both sides in every copy.
}
