package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// A head that deletes a version is stored together with the tombstone of that version's archive row (A3). Its coordinator may
// fail before it stores that tombstone, and no later request need follow, but the row's bytes must be erased by their deadline.

// createRemovalTombstone returns the tombstone of the archive row that entry deletes, or nil.
func createRemovalTombstone(entry *object.Entry) *object.Entry {
	encoded := entry.GetAttribute(object.VersionStateAttribute)
	if encoded == "" || object.IsHiddenKey(entry.Key) { // An accepted value may never be chosen.
		return nil
	}
	if state := object.DecodeVersionState(encoded); !state.RemovedID.IsZero() {
		return object.CreateArchiveTombstone(entry.Key, state.RemovedID)
	}
	return nil
}

// createReplacementTombstone returns the tombstone of the archive row of held, if a write from before the bucket's current state has
// replaced that null version, or nil. A competing token may have archived it (A2), and no head names that row. values are the key's
// accepted values. If entry closes the instance of one, R7 has chosen entry, so no later head can admit a row that is obsolete under it.
func createReplacementTombstone(config *routing.Config, entry, held *object.Entry, values []*storage.Accepted) *object.Entry {
	if !slices.ContainsFunc(values, func(value *storage.Accepted) bool {
		state := object.DecodeVersionState(value.GetHiddenEntry().GetAttribute(object.VersionStateAttribute))
		return value.Base.IsBelow(entry.Version) && !state.IsWrittenSince(uint64(config.GetBucketID()), config.StateVersion)
	}) {
		return nil
	}
	if replaced, next := held.GetVersionState(), entry.GetVersionState(); replaced.IsNull && next.IsObsolete(&replaced) {
		return object.CreateArchiveTombstone(entry.Key, replaced.ID)
	}
	return nil
}

// storeRowTombstones precedes the write of entry, which is chosen, over held.
func (r *Replica) storeRowTombstones(transaction *storage.Transaction, sourceID routing.SourceID, entry, held *object.Entry, values []*storage.Accepted) (err error) {
	if !held.Version.IsBelow(entry.Version) {
		return nil
	}
	if tombstone := createRemovalTombstone(entry); tombstone != nil {
		_, err = transaction.PutEntry(sourceID, tombstone, nil)
	}
	if err == nil && r.pending.Config.Settings.IsVersioned() && !object.IsHiddenKey(entry.Key) {
		if tombstone := createReplacementTombstone(r.pending.Config, entry, held, values); tombstone != nil {
			_, err = transaction.PutEntry(sourceID, tombstone, nil)
			r.ownRowSequence = transaction.GetLastSequence()
		}
	}
	return err
}

// listUncachedKeys returns the keys that applyItem would look up in the index for entry.
func (r *Replica) listUncachedKeys(entry *object.Entry) (keys []string) {
	store, sourceID := r.registry.store, r.GetSourceID()
	if !store.IsEntryInMemory(sourceID, entry.Key) {
		keys = append(keys, entry.Key)
	}
	if tombstone := createRemovalTombstone(entry); tombstone != nil && !store.IsEntryInMemory(sourceID, tombstone.Key) {
		keys = append(keys, tombstone.Key)
	}
	return keys
}

// isCommitInMemory reports whether the commit of any accepted value of key needs no lookup in the index.
func (r *Replica) isCommitInMemory(key string) bool {
	store, sourceID := r.registry.store, r.GetSourceID()
	return store.IsEntryInMemory(sourceID, key) && (!r.GetConfig().Settings.IsVersioned() ||
		!slices.ContainsFunc(store.GetAccepted(sourceID, key), func(value *storage.Accepted) bool { return len(r.listUncachedKeys(new(value.GetEntry()))) > 0 }))
}
