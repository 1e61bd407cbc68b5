package storage

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestFeedIsCompleteWhileRowsMoveToTheIndex reads the feed during overwrites, which defer, delete and insert feed rows.
func TestFeedIsCompleteWhileRowsMoveToTheIndex(t *testing.T) {
	const keyCount, writeCount = 70, 2000
	f := newFixture(t)
	for index := range keyCount {
		f.putObject(fmt.Sprint(index), 1, nil)
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for index := range writeCount {
			if err := putEntry(f.Store, testSource, buildEntry(fmt.Sprint(index*index%keyCount), uint64(2+index), nil), nil); err != nil {
				t.Error(err)
			}
		}
	})
	for head := uint64(0); head < keyCount+writeCount && !t.Failed(); {
		page, err := f.ReadFeed(testSource, 0, keyCount)
		require.NoError(t, err)
		keys := map[string]bool{}
		for _, row := range page.Rows {
			keys[row.Key] = true
		}
		require.True(t, page.IsEnd)
		require.Len(t, keys, keyCount)
		require.Equal(t, page.Head, page.Rows[keyCount-1].Sequence)
		head = page.Head
	}
}

func TestDeferredRowsSurviveARestartWithoutAReplay(t *testing.T) {
	f := newFixture(t)
	for index, key := range []string{"a", "b", "a"} {
		f.putObject(key, uint64(1+index), nil)
	}
	expectedSummary := f.GetSummary(testSource)
	f.closeStore()
	f.openStore()
	require.False(t, f.counters.hasReplayed)
	require.EqualValues(t, 3, f.deferred.bundleCount)
	require.Equal(t, expectedSummary, f.GetSummary(testSource))
	page, err := f.ReadFeed(testSource, 0, 10)
	require.NoError(t, err)
	require.Len(t, page.Rows, 2)
	require.Equal(t, []string{"b", "a"}, []string{page.Rows[0].Key, page.Rows[1].Key})

	value, err := readValue(f.index, []byte{tableCheckpoint})
	require.NoError(t, err)
	require.NotEqual(t, f.log.GetSalt(f.usage.getEnd()), decodeWord(value, 0), "a version without bundles would trust this index")
}
