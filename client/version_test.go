package client_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/client"
)

func TestConcurrentPutsReturnDistinctVersionsInOrder(t *testing.T) {
	store := openClient(t, nil)
	bucket := createBucket(t, store)
	var versions [8][5]client.Version
	var writers errgroup.Group
	for writerIndex := range versions {
		writers.Go(func() error {
			for index := range versions[writerIndex] {
				info, err := store.Put(t.Context(), bucket, "key", strings.NewReader(strconv.Itoa(writerIndex)), nil)
				if err != nil {
					return err
				}
				versions[writerIndex][index] = info.Version
			}
			return nil
		})
	}
	require.NoError(t, writers.Wait())
	current, err := store.Stat(t.Context(), bucket, "key")
	require.NoError(t, err)
	seen := map[client.Version]bool{}
	for _, sequence := range versions {
		var previous client.Version
		for _, version := range sequence {
			require.False(t, seen[version], "two puts returned version %s", version)
			require.Less(t, previous.String(), version.String())
			require.LessOrEqual(t, version.String(), current.Version.String())
			seen[version], previous = true, version
		}
	}
}

func TestZeroVersionMatchesNoKey(t *testing.T) {
	store := openClient(t, nil)
	_, err := store.Put(t.Context(), createBucket(t, store), "key", strings.NewReader("body"), &client.PutOptions{Condition: client.IfVersion(client.Version{})})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
}
