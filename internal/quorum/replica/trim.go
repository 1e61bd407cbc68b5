package replica

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// trimBatchRows bounds the time for which a removal holds the append lock.
const trimBatchRows = 256

// NeedsTrim reports whether the source may hold keys that a settled split has handed to a child (R14).
func (r *Replica) NeedsTrim() bool {
	installed := r.durable.Load()
	end := installed.Config.Interval.End
	isTrimmed := end == "" || installed.StoredEnd == end && installed.DamageCount == r.registry.identity.DamageCount
	return !isTrimmed && installed.Config.GetCarriedChild() == nil
}

// TrimRows removes a batch of the rows past the end of config's interval, with keys after startAfter. It returns the
// startAfter of the next batch, or "" after the last. The fence stores no such row, so one pass removes them all.
func (r *Replica) TrimRows(config *routing.Config, startAfter string) (next string, err error) {
	if config.GetCarriedChild() != nil || config.Interval.End == "" {
		return "", nil
	}
	rows, isTruncated, err := r.registry.store.Scan(r.GetSourceID(), storage.ScanOptions{StartAfter: startAfter, Limit: trimBatchRows,
		IncludeTombstones: true, IncludeHidden: true, ExcludeUnrouted: true,
		Interval: routing.Interval{Start: config.Interval.End, IsHashed: config.Interval.IsHashed}})
	if err != nil {
		return startAfter, err
	}
	err = r.updateFenced(config.Version, bulkUpdateBytes, func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		transaction.AllowClass(storage.ClassReclaim)
		for index := range rows {
			if err := removeMovedRow(transaction, sourceID, &rows[index]); err != nil {
				return err
			}
		}
		if !isTruncated {
			r.finishTrim(transaction)
		}
		return nil
	})
	switch {
	case err != nil:
		return startAfter, err
	case isTruncated:
		return rows[len(rows)-1].Key, nil
	}
	return "", nil
}

// removeMovedRow also releases the row's blobs. Downloads go on from the child, and the next split would copy them again.
func removeMovedRow(transaction *storage.Transaction, sourceID routing.SourceID, row *wire.Row) (err error) {
	var stored storage.Stored
	if row.Size > 0 && row.Checksum == 0 { // Only an inline body has a checksum.
		stored, err = transaction.GetEntry(sourceID, row.Key)
	}
	if err == nil {
		err = transaction.RemoveEntry(sourceID, row.Key)
	}
	for _, extent := range stored.Extents {
		transaction.ReleaseBlob(sourceID, extent.Blob)
	}
	return err
}

func (r *Replica) finishTrim(transaction *storage.Transaction) {
	trimmed := *r.pending
	trimmed.StoredEnd, trimmed.DamageCount = trimmed.Config.Interval.End, r.registry.identity.DamageCount
	r.saveState(transaction, &trimmed)
	transaction.OnCommit(r.markChanged)
}
