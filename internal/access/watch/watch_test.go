package watch

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var errWatchStopped = errors.New("the test has stopped the watch")

// mockCluster answers each round with its result, and never answers a wait.
type mockCluster func(request wire.WatchRequest) (*wire.WatchReply, error)

func (m mockCluster) ReadChanges(_ context.Context, _ string, request wire.WatchRequest) (*wire.WatchReply, error) {
	return m(request)
}

func (mockCluster) StartChangeWait(routing.PartitionID, wire.ChangeWait, func(error)) {}

func createCursor(starts ...string) string {
	var created cursor
	for _, start := range starts {
		created.Intervals = append(created.Intervals, interval{Start: start})
	}
	return encodeCursor(&created)
}

func TestCursorMustCoverAllKeysInOrder(t *testing.T) {
	for _, starts := range [][]string{{}, {"a"}, {"z", "a"}, {"", ""}, {"", "z", "a"}, {"", "a", "a"}} {
		_, err := decodeCursor(createCursor(starts...))
		require.ErrorIs(t, err, errMalformedCursor, "starts %q", starts)
	}
	_, err := decodeCursor(createCursor("", "a", "z"))
	require.NoError(t, err)
}

// The interval from "m" has a backlog, so the watch outlasts the handover.
func TestDrainedIntervalResumesAfterDetach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isDetached atomic.Bool
		cluster := mockCluster(func(request wire.WatchRequest) (*wire.WatchReply, error) {
			reply := new(wire.WatchReply)
			if request.From == "m" {
				return reply, nil
			} else if !isDetached.Swap(true) {
				return nil, wire.NewError(wire.CodeWrongCluster, "the bucket has been handed over")
			}
			reply.Changes = []wire.Change{{ListItem: wire.ListItem{Key: "after-detach", Version: object.Version{CASCount: 1}}}}
			return reply, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, Run(ctx, cluster, Options{Cursor: createCursor("", "m")}, func(batch Batch) error {
			if len(batch.Changes) > 0 {
				return errWatchStopped
			}
			return nil
		}), errWatchStopped)
	})
}

// Each interval is drained in its own period, and has an incomplete round in the other.
func TestWatchEndsOnlyWhileAllIntervalsAreDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		cluster := mockCluster(func(request wire.WatchRequest) (*wire.WatchReply, error) {
			if elapsed := time.Since(startedAt); request.From == "" && (elapsed < 10*time.Second || elapsed > time.Minute) ||
				request.From == "m" && elapsed > 20*time.Second {
				return nil, wire.NewError(wire.CodeWrongCluster, "the bucket has been handed over")
			}
			return new(wire.WatchReply), nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := Run(ctx, cluster, Options{Cursor: createCursor("", "m")}, func(Batch) error { return nil })
		require.Equal(t, wire.CodeWrongCluster, wire.GetCode(err))
		require.Greater(t, time.Since(startedAt), time.Minute)
	})
}
