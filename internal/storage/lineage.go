package storage

import (
	"bytes"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// MaxLineageLength is the number of earlier incarnations beyond which a disk forgets those that nothing needs.
	MaxLineageLength = 1024
	// referencedKey is the record of RetainIncarnations.
	referencedKey = "referenced-incarnations"
)

// RetainIncarnations lets later starts forget the incarnations that precede both the current one and all of referenced.
// It stores nothing while the lineage is short.
func (s *Store) RetainIncarnations(referenced []routing.Incarnation) error {
	if len(s.identity.Lineage) < MaxLineageLength {
		return nil
	}
	value := encodeWords(uint64(s.identity.Incarnation))
	for _, incarnation := range referenced {
		value = appendWords(value, uint64(incarnation))
	}
	return s.Update(func(transaction *Transaction) error {
		transaction.PutRecord(referencedKey, value)
		return nil
	})
}

// trimLineage runs in Open. It needs the record of RetainIncarnations, and so the index.
func (s *Store) trimLineage() error {
	if len(s.identity.Lineage) <= MaxLineageLength {
		return nil
	}
	var referenced [][]byte
	err := s.ScanRecords(referencedKey, func(_ string, value []byte) error {
		referenced = slices.Collect(slices.Chunk(bytes.Clone(value), 8))
		return nil
	})
	if err != nil {
		return err
	}
	s.identity.forgetIncarnations(func(end IncarnationEnd) bool {
		return slices.ContainsFunc(referenced, func(word []byte) bool { return bytes.Equal(word, encodeWords(uint64(end.Incarnation))) })
	})
	return s.saveIdentity()
}

// forgetIncarnations shortens the lineage to MaxLineageLength if it can. It first drops the incarnations before the oldest one that
// isReferenced. Of the later ones, a peer's cursor may prove a restore, so it drops only those that added nothing to the feed, as in a crash loop.
func (f *identityFile) forgetIncarnations(isReferenced func(IncarnationEnd) bool) {
	excessCount, oldestIndex := len(f.Lineage)-MaxLineageLength, slices.IndexFunc(f.Lineage, isReferenced)
	var kept []IncarnationEnd
	for index, end := range f.Lineage {
		isEmpty := index > 0 && index < len(f.Lineage)-1 && end.Sequence == f.Lineage[index-1].Sequence
		if excessCount > 0 && (index < oldestIndex || isEmpty && !isReferenced(end)) {
			excessCount--
			delete(f.EndPositions, end.Incarnation)
		} else {
			kept = append(kept, end)
		}
	}
	f.Lineage = kept
}
