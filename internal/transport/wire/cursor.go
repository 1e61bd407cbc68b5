package wire

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// FindCursor returns the cursor on the source sourceID, or the zero Cursor, which starts at the beginning.
func FindCursor(cursors []Cursor, sourceID routing.SourceID) Cursor {
	if index := slices.IndexFunc(cursors, func(cursor Cursor) bool { return cursor.SourceID == sourceID }); index >= 0 {
		return cursors[index]
	}
	return Cursor{}
}

// ReplaceCursor returns a new list with cursor, and with the other cursors whose sources config lists.
func ReplaceCursor(cursors []Cursor, config *routing.Config, cursor Cursor) []Cursor {
	replaced := []Cursor{cursor}
	for _, source := range config.Sources {
		if other := FindCursor(cursors, source.ID); other.SourceID != 0 && other.SourceID != cursor.SourceID {
			replaced = append(replaced, other)
		}
	}
	return replaced
}
