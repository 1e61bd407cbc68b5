package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestScanReturnsOnlyRowsOfInterval(t *testing.T) {
	f := newFixture(t)
	history, lowUpload, highUpload := object.HistoryPrefix+"01", object.UploadPrefix+"a\x00id", object.UploadPrefix+"p/n\x00id"
	keys := []string{"a", "p/a", "p/m", "p/n", "t", "z", history, lowUpload, highUpload}
	require.NoError(t, f.Update(func(transaction *Transaction) error {
		for _, key := range keys {
			entry := &object.Entry{Key: key, Version: object.Version{Timestamp: 1}, IsTombstone: key == "p/n" || key == "z"}
			if _, err := transaction.PutEntry(testSource, entry, nil); err != nil {
				return err
			}
		}
		return nil
	}))
	scanKeys := func(options ScanOptions) (scanned []string) {
		rows, isTruncated, err := f.Scan(testSource, options)
		require.NoError(t, err)
		require.False(t, isTruncated)
		for _, row := range rows {
			scanned = append(scanned, row.Key)
		}
		return scanned
	}
	middle := routing.Interval{Start: "p/m", End: "t"}
	require.Equal(t, []string{"p/m"}, scanKeys(ScanOptions{Interval: middle, Delimiter: "/", Limit: 1}))
	all := ScanOptions{Interval: middle, IncludeTombstones: true, IncludeHidden: true}
	require.Equal(t, []string{"p/m", "p/n", history, highUpload}, scanKeys(all))
	all.ExcludeUnrouted = true
	require.Equal(t, []string{"p/m", "p/n", highUpload}, scanKeys(all))

	all.Interval = routing.Interval{End: "8", IsHashed: true}
	lower := scanKeys(all)
	all.Interval = routing.Interval{Start: "8", IsHashed: true}
	upper := scanKeys(all)
	require.True(t, len(lower) > 0 && len(upper) > 0)
	require.ElementsMatch(t, keys, append(append(lower, upper...), history))
}
