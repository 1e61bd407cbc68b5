package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackRestoresDeletedPrefixes(t *testing.T) {
	f := newFixture(t)
	f.putObject("key", 1, []byte("body"))
	prefix := buildTableKey(tableKeyspace, f.getSourceState(testSource).keyspace)
	f.appender.mutex.Lock()
	err := f.appender.transaction.runUpdate(func(t *Transaction) error {
		t.group.deletedPrefixes = append(t.group.deletedPrefixes, prefix)
		return errAborted
	})
	f.appender.mutex.Unlock()
	require.ErrorIs(t, err, errAborted)
	f.putObject("other", 1, []byte("body")) // Commits the group of the aborted transaction.
	rows, _, err := f.Scan(testSource, ScanOptions{Limit: 10})
	require.NoError(t, err)
	require.Len(t, rows, 2)
}

func TestRollbackRunsCallbacksInReverseOrder(t *testing.T) {
	f := newFixture(t)
	var undone []int
	for _, result := range []error{nil, errAborted, nil} {
		require.Equal(t, result, f.Update(func(t *Transaction) error {
			t.OnRollback(func() { undone = append(undone, 1) })
			t.OnRollback(func() { undone = append(undone, 2) })
			return result
		}))
	}
	require.Equal(t, []int{2, 1}, undone)
}
