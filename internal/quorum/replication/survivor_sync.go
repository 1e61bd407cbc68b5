package replication

import (
	"context"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A forced recovery abandons the sources that its survivor syncs from, so one unreadable body must not end that sync.

// SkippedRows collects the rows whose bodies SyncReadableRows could not fetch.
type SkippedRows struct {
	mutex sync.Mutex
	rows  []wire.FeedRow
}

func (s *SkippedRows) addRows(rows []*wire.FeedRow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, row := range rows {
		s.rows = append(s.rows, *row)
	}
}

func (s *SkippedRows) listRows() []wire.FeedRow {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rows
}

// CheckImported returns an error unless local has the version of each skipped row, for example from another source.
func (s *SkippedRows) CheckImported(local *replica.Replica) error {
	missingKeys, lastKey := map[string]struct{}{}, ""
	for _, row := range s.listRows() {
		held, err := local.GetEntry(local.GetConfig().Version, row.Key)
		if err != nil {
			return err
		}
		if held.Version.IsBelow(row.Version) {
			missingKeys[row.Key], lastKey = struct{}{}, row.Key
		}
	}
	if len(missingKeys) == 0 {
		return nil
	}
	return wire.NewError(wire.CodeUnavailable, "skipped %d of the keys, including %q, because no reachable source has sent an undamaged body", len(missingKeys), lastKey)
}

// SyncReadableRows is Sync, but fetches only from the source at index, and adds the rows without a readable body to skipped.
// config is that of local, or its view.
func (p *Puller) SyncReadableRows(ctx context.Context, local *replica.Replica, config *routing.Config, index int, skipped *SkippedRows) error {
	t := p.newBackfill(local, config, index, nil)
	t.skipped = skipped
	standing, err := t.syncFeed(ctx)
	if err == nil && t.canStoreCursor() {
		local.RecordSurvivorSync(config, index, standing)
	}
	return err
}

// canStoreCursor is false after a skipped row, which a cursor must not cover (R8), and for a parent source that reads a child's feed.
func (t transfer) canStoreCursor() bool {
	return t.skipped == nil || !t.config.IsView() && len(t.skipped.listRows()) == 0
}

// importReadableEntries is importEntries for SyncReadableRows.
func (t transfer) importReadableEntries(ctx context.Context, rows []*wire.FeedRow) error {
	remaining, err := t.fetchEntries(ctx, t.index, rows)
	if err != nil && wire.GetCode(err) != wire.CodeMissingChunk {
		return err
	}
	if err == nil || len(rows) == 1 {
		t.skipped.addRows(remaining)
		return ctx.Err()
	}
	for index := range rows { // The missing chunk has cancelled the fetches for the other entries.
		if err := t.importReadableEntries(ctx, rows[index:index+1]); err != nil {
			return err
		}
	}
	return nil
}
