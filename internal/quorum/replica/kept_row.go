package replica

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage"
)

// Only a quorum stores a head's archive row before that head is replaced (A2). A source outside it would overwrite its copy of a
// version of any age, and a forced recovery from that source would lose it. So the source archives the version itself.

// addsArchiveRow reports whether entry is a head under which the version of an earlier one may be noncurrent.
func addsArchiveRow(entry *object.Entry) bool {
	return entry.GetAttribute(object.VersionStateAttribute) != "" && !object.IsHiddenKey(entry.Key) && entry.GetVersionState().HasOlder
}

// findKeptRowKey returns the key of the archive row of held, if its version is noncurrent under entry, or "". A head from another
// upgrade base may be an interrupted copy that no quorum has ever held (R7).
func findKeptRowKey(entry, held *object.Entry) string {
	next, replaced := entry.GetVersionState(), held.GetVersionState()
	hasSameBase := held.Version.Timestamp == entry.Version.Timestamp && held.Version.OperationID == entry.Version.OperationID
	if !held.Version.IsBelow(entry.Version) || !replaced.HasVersion() || !next.IsNoncurrent(&replaced) || !hasSameBase && !replaced.IsNull {
		return ""
	}
	return object.FormatArchiveKey(entry.Key, replaced.ID)
}

// mayLackKeptRow reports whether archiveReplacedHead may have anything to do for entry. It does not read the index.
func (r *Replica) mayLackKeptRow(entry *object.Entry) bool {
	if !addsArchiveRow(entry) {
		return false
	}
	store, sourceID := r.registry.store, r.GetSourceID()
	held, isKnown, err := store.TryGetEntry(sourceID, entry.Key)
	if !isKnown || err != nil {
		return true
	}
	rowKey := findKeptRowKey(entry, &held.Entry)
	if rowKey == "" {
		return false
	}
	row, isKnown, err := store.TryGetEntry(sourceID, rowKey)
	return !isKnown || err != nil || row.Version.IsBelow(held.Version)
}

// archiveReplacedHead precedes the write of entry, and stores the archive row of the held head if this source lacks it. A failure,
// such as a damaged body or a full disk, must not delay entry: a quorum holds that row, and the feed delivers it.
func (r *Replica) archiveReplacedHead(entry *object.Entry) {
	if !r.mayLackKeptRow(entry) {
		return
	}
	store, sourceID, version := r.registry.store, r.GetSourceID(), r.GetConfig().Version
	held, err := store.GetEntry(sourceID, entry.Key)
	rowKey := findKeptRowKey(entry, &held.Entry)
	if err != nil || rowKey == "" {
		return
	}
	if row, err := store.GetEntry(sourceID, rowKey); err != nil || !row.Version.IsBelow(held.Version) {
		return
	}
	stored, body, err := store.ReadEntry(sourceID, entry.Key, object.Range{})
	if err != nil || stored.Version != held.Version {
		return
	}
	_ = store.UpdateLazily(func(transaction *storage.Transaction) error { // It precedes entry in the log.
		if r.checkFence(r.pending, version) != nil || r.pending.SourceID != sourceID {
			return nil
		}
		transaction.OnCommit(r.markChanged)
		return r.applyItem(transaction, sourceID, Item{Entry: object.CreateArchiveRow(&stored.Entry), Body: body})
	})
}
