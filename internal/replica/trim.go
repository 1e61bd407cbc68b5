package replica

import (
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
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
			if err := transaction.RemoveEntry(sourceID, rows[index].Key); err != nil {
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

func (r *Replica) finishTrim(transaction *storage.Transaction) {
	trimmed := *r.pending
	trimmed.StoredEnd, trimmed.DamageCount = trimmed.Config.Interval.End, r.registry.identity.DamageCount
	for key := range r.instances {
		if !trimmed.Config.HoldsKey(key) {
			r.dropPromises(transaction, key)
		}
	}
	r.saveState(transaction, &trimmed)
	transaction.OnCommit(r.markChanged)
}
