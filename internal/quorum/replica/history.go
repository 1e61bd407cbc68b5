package replica

import (
	"fmt"
	"iter"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// FormatHistoryKey returns the hidden key under which a source stores its config of version.
func FormatHistoryKey(version uint64) string {
	return fmt.Sprintf("%s%016x", object.HistoryPrefix, version)
}

// IterateHistory returns the readable configs in the history of a source on this node, newest first. The iterator is never nil.
func (r *Registry) IterateHistory(sourceID routing.SourceID) (iter.Seq[*routing.Config], error) {
	rows, _, err := r.store.Scan(sourceID, storage.ScanOptions{Prefix: object.HistoryPrefix})
	return func(yield func(*routing.Config) bool) {
		for _, row := range slices.Backward(rows) {
			config := new(routing.Config)
			_, body, err := r.store.ReadEntry(sourceID, row.Key, object.Range{})
			if err == nil {
				_, err = config.UnmarshalMsg(body)
			}
			if err == nil && !yield(config) {
				return
			}
		}
	}, err
}
