package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkCheckPreload checks one shard's part of a large bucket: each key is written once and read back.
func BenchmarkCheckPreload(b *testing.B) {
	const keyCount = 500_000
	var records History
	for index := range int64(keyCount) {
		key := fmt.Sprintf("thumbnails/%09d.jpg", index)
		records.Operations = append(records.Operations, Operation{Kind: KindPut, Key: key, Value: 1, Start: index, End: index + 1},
			Operation{Key: key, Value: 1, Start: index + 2, End: index + 3, IsReadBack: true})
	}
	for b.Loop() {
		result := Check(&records, Options{ShouldRequireReadBack: true})
		require.NoError(b, result.GetError())
		require.EqualValues(b, keyCount, result.Verdicts[PromiseDurability].CheckedCount)
	}
}

// BenchmarkCheckTimeOrderedListings checks listings that end at the newest key of their time.
func BenchmarkCheckTimeOrderedListings(b *testing.B) {
	var records History
	for index := range int64(100_000) {
		key := fmt.Sprintf("uploads/%09d", index)
		records.Operations = append(records.Operations, Operation{Kind: KindPut, Key: key, Value: 1, Start: 10 * index, End: 10*index + 1})
		if index%100 == 0 {
			records.Listings = append(records.Listings, Listing{StartAfter: key, Start: 10*index + 2, End: 10*index + 3})
		}
	}
	for b.Loop() {
		require.NoError(b, Check(&records, Options{}).GetError())
	}
}
