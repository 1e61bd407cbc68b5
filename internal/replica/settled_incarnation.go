package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// inferSettledIncarnation completes the state of a recovering source that was stored without SettledIncarnation, from the
// config history. It skips unreadable configs: an earlier incarnation can only make more restores count.
func (r *Registry) inferSettledIncarnation(loaded *state) error {
	source := loaded.Config.FindSource(r.nodeID)
	if source == nil || !source.IsRecovering || loaded.SettledIncarnation != 0 {
		return nil
	}
	rows, _, err := r.store.Scan(loaded.SourceID, storage.ScanOptions{Prefix: object.HistoryPrefix})
	for _, row := range slices.Backward(rows) {
		var config routing.Config
		_, body, readErr := r.store.ReadEntry(loaded.SourceID, row.Key, object.Range{})
		if readErr == nil {
			_, readErr = config.UnmarshalMsg(body)
		}
		if readErr != nil || config.Version >= loaded.Config.Version {
			continue
		}
		if earlier := config.FindSource(r.nodeID); earlier != nil && earlier.ID == source.ID && !earlier.IsRecovering {
			loaded.SettledIncarnation = earlier.Incarnation
			break
		}
	}
	return err
}
