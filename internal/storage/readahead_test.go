package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/object"
)

func (f *fixture) requireBulkReadMatches(keys []string) {
	entries, bodies, err := f.ReadEntries(1, keys, 1<<30)
	require.NoError(f.t, err)
	require.Len(f.t, entries, len(keys))
	for index, key := range keys {
		expected, body, err := f.ReadEntry(1, key, object.Range{})
		require.True(f.t, err == nil || errors.Is(err, ErrDamaged), err)
		require.Equal(f.t, expected, entries[index])
		require.Equal(f.t, string(body), string(bodies[index]))
	}
}

func TestReadEntriesReturnsCurrentEntriesForAnOutdatedFeedPage(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newModelRun(t, seed)
		for range 20 {
			page, err := r.ReadFeed(1, 0, 1000)
			require.NoError(t, err)
			r.commitRandomUpdates(15)
			if r.random.IntN(3) == 0 {
				require.NoError(t, r.Compact(t.Context()))
			}
			var keys []string
			for _, row := range page.Rows {
				if row.Key != "" {
					keys = append(keys, row.Key)
				}
			}
			r.requireBulkReadMatches(append(keys, keys[:len(keys)/4]...))
		}
	})
}

func TestReadAheadFindsOnlyCurrentUndamagedRows(t *testing.T) {
	f := newFixture(t)
	f.tuning.maxDeferredRows = 0 // It leaves entries with deferred feed rows to lookups in the index.
	var keys []string
	for index := range 40 {
		keys = append(keys, fmt.Sprint("key", index))
		require.NoError(t, putEntry(f.Store, 1, buildEntry(keys[index], 1, []byte("body")), []byte("body")))
	}
	f.runUpdate(func(transaction *Transaction) error {
		_, err := transaction.PutEntry(1, buildTombstone(keys[7], 2), nil)
		return errors.Join(err, transaction.RemoveEntry(1, keys[9]))
	})
	rows := make([]operation, len(keys))
	_, err := f.getDurableEntry(1, keys[0], &rows[0])
	require.NoError(t, err)
	feed, err := f.index.NewIter(nil)
	require.NoError(t, err)
	newReadAhead(new(background.Task), f.log, feed, rows[0].Keyspace, keys, rows).readAfter(&rows[0])
	require.NoError(t, feed.Close())
	for index, row := range rows {
		require.Equal(t, index != 9, row.exists(), index)
		require.Equal(t, index == 7, row.Entry.IsTombstone, index)
	}
	require.NoError(t, f.markDamaged(&rows[20]))
	f.requireBulkReadMatches(keys)
}

func TestReadAheadPassesTheWritesThatWereInFlight(t *testing.T) {
	f := newFixture(t)
	f.tuning.maxDeferredRows = 0
	keys := make([]string, 200)
	for index := range keys {
		keys[index] = fmt.Sprint("key", index)
	}
	putEntries := func(keys []string) {
		f.runUpdate(func(transaction *Transaction) (err error) {
			for _, key := range keys {
				_, putErr := transaction.PutEntry(1, buildEntry(key, 1, []byte("body")), []byte("body"))
				err = errors.Join(err, putErr)
			}
			return err
		})
	}
	putEntries(keys[:100])
	putEntries(keys[100:])
	first := new(operation)
	_, err := f.getDurableEntry(1, keys[0], first)
	require.NoError(t, err)
	feed, err := f.index.NewIter(nil)
	require.NoError(t, err)
	rows := make([]operation, 100)
	newReadAhead(new(background.Task), f.log, feed, first.Keyspace, keys[100:], rows).readAfter(first)
	require.NoError(t, feed.Close())
	for index, row := range rows {
		require.Equal(t, keys[100+index], row.Entry.Key)
	}
}
