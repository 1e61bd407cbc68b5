package changes

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// advancePositions returns the positions that hold once the round's changes have been delivered: those of the view's
// sources in their order, and then those of removed sources, which identify rows that were imported from them.
func (r *round) advancePositions() []wire.Cursor {
	isComplete, positions := r.isComplete(), make([]wire.Cursor, len(r.view.Sources))
	for index, source := range r.view.Sources {
		if !r.pages.Responders.Contains(index) {
			positions[index] = wire.FindCursor(r.request.Positions, source.ID)
			continue
		}
		positions[index] = r.passConfirmedRows(r.pages.Messages[index])
		if head, isCovered := r.getCoveredHead(index); isCovered && isComplete && !r.hasUnchosenRows() {
			positions[index].Sequence = max(positions[index].Sequence, head.Sequence)
		}
	}
	// The cursors of a split's child cover only its own keys.
	for index := range (r.pages.Voters & r.config.GetAllSources()).All() {
		if page := r.pages.Messages[index]; positions[index].Sequence >= page.Cursor.Head {
			r.adoptCursors(positions, page.Synced)
		}
	}
	positions = slices.DeleteFunc(positions, func(position wire.Cursor) bool { return position.SourceID == 0 })
	for _, position := range r.request.Positions {
		if !isComplete && len(positions) < wire.MaxWatchPositions && wire.FindCursor(positions, position.SourceID).SourceID == 0 {
			positions = append(positions, position)
		}
	}
	return positions
}

// passConfirmedRows returns the position before the first row of page that is above its key's confirmed state.
func (r *round) passConfirmedRows(page *wire.ChangePage) wire.Cursor {
	position := page.Cursor
	for _, row := range page.Rows {
		if r.candidates[r.indexes[row.Key]].confirmed.Version.IsBelow(row.Version) {
			position.Sequence = row.Sequence - 1
			break
		}
	}
	return position
}

// getCoveredHead returns the head that the source at index had before the round, and whether a complete round covers all
// its entries up to there. Each was chosen before the round, so a quorum has stored or accepted it, and its key has been
// reported or is a candidate. So the watcher never reads the backfill of a new source.
func (r *round) getCoveredHead(index int) (head wire.Cursor, isCovered bool) {
	current := r.pages.Messages[index].Cursor
	head = wire.FindCursor(r.request.Positions, current.SourceID)
	if head.Sequence = head.Head; !r.examined.Contains(index) || head.SourceID == 0 || head.Incarnation != current.Incarnation || head.Head > current.Head {
		return head, false
	}
	for candidateIndex, state := range r.states[index] {
		if state.Sequence <= head.Sequence && r.candidates[candidateIndex].confirmed.Version.IsBelow(state.Version) {
			return head, false
		}
	}
	return head, true
}

// hasUnchosenRows reports whether one source alone may hold a watched entry, of which no quorum knows, and which takes effect
// when it spreads. R7 does not choose archive rows.
func (r *round) hasUnchosenRows() bool {
	return r.config.HasUnchosenEntries() || r.request.IncludesArchive && r.config.Settings.IsVersioned()
}

// findQuorumPositions returns, for each source, the highest position whose entries a quorum is known to hold (R8).
func (r *round) findQuorumPositions() (positions []wire.Cursor) {
	voters := r.pages.Voters & r.config.GetAllSources()
	for index := range r.pages.Responders.All() {
		position := r.pages.Messages[index].Cursor
		sequences := make(map[int]uint64) // By the voter that holds the entries.
		for voter := range voters.All() {
			if cursor := wire.FindCursor(r.pages.Messages[voter].Synced, position.SourceID); voter == index {
				sequences[voter] = position.Head
			} else if cursor.Incarnation == position.Incarnation {
				sequences[voter] = min(cursor.Sequence, position.Head)
			}
		}
		for _, sequence := range sequences {
			var holders routing.Set
			for voter, held := range sequences {
				if held >= sequence {
					holders |= routing.NewSet(voter)
				}
			}
			if r.config.HasQuorum(holders) {
				position.Sequence = max(position.Sequence, sequence)
			}
		}
		positions = append(positions, position)
	}
	return positions
}

// adoptCursors advances positions to the cursors of a source whose feed has been read to its end. That source holds
// everything behind them (R8).
func (r *round) adoptCursors(positions, synced []wire.Cursor) {
	for _, cursor := range synced {
		index := slices.IndexFunc(r.view.Sources, func(source routing.Source) bool { return source.ID == cursor.SourceID })
		if index < 0 {
			continue
		}
		if position := &positions[index]; position.SourceID == 0 {
			*position = cursor
		} else if position.Incarnation == cursor.Incarnation {
			position.Sequence, position.Head = max(position.Sequence, cursor.Sequence), max(position.Head, cursor.Head)
		}
	}
}
