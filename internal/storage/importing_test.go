package storage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// importBodies stores count entries at timestamp in one bulk transaction, and returns their keys and bodies.
func importBodies(t *testing.T, store *Store, count, bodySize int, timestamp uint64) (keys []string, bodies [][]byte) {
	require.NoError(t, store.UpdateBulk(t.Context(), int64(count*bodySize), func(transaction *Transaction) error {
		for index := range count {
			keys, bodies = append(keys, fmt.Sprint("key", index)), append(bodies, generateBody(timestamp<<32|uint64(index), bodySize))
			if _, err := transaction.PutEntry(testSource, buildEntry(keys[index], timestamp, bodies[index]), bodies[index]); err != nil {
				return err
			}
		}
		return nil
	}))
	return keys, bodies
}

func TestImportedFramesBetweenSmallOnesSurviveARestart(t *testing.T) {
	options := Options{Directory: t.TempDir(), NodeID: "node-1"}
	store, err := Open(options)
	require.NoError(t, err)
	var keys []string
	var expected [][]byte
	for timestamp := uint64(1); timestamp < 6; timestamp += 2 {
		keys, expected = importBodies(t, store, 300, 1000, timestamp)
		expected[150] = []byte("overwritten")
		require.NoError(t, putEntry(store, testSource, buildEntry(keys[150], timestamp+1, expected[150]), expected[150]))
	}
	require.NoError(t, store.Close())
	options.ShouldRebuildIndex = true
	store, err = Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	_, bodies, err := store.ReadEntries(testSource, keys, 1<<20)
	require.NoError(t, err)
	require.Equal(t, expected, bodies)
}

func TestIndexIsCompactedOnceAnImportEnds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for timestamp := range uint64(8) {
			importBodies(t, f.Store, minImportedCount, 0, timestamp+1)
			require.NoError(t, f.flushIndex())
			time.Sleep(spaceSampleInterval)
			synctest.Wait()
		}
		require.GreaterOrEqual(t, f.index.Metrics().Levels[0].Sublevels, int32(8))
		time.Sleep(5 * spaceSampleInterval)
		require.Less(t, f.index.Metrics().Levels[0].Sublevels, int32(4))
	})
}
