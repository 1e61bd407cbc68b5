package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// requestBlockedSplit returns once the placer reports a wait reason that contains expectedReason.
func (c *testCluster) requestBlockedSplit(request adminapi.SplitRequest, expectedReason string) {
	for {
		progress, err := c.admin.StartSplit(c.ctx, request)
		require.NoError(c, err)
		if strings.Contains(progress.WaitReason, expectedReason) {
			return
		}
		require.NoError(c, clock.Sleep(c.ctx, 20*time.Millisecond))
	}
}

func TestNewMoveYieldsOnlyToARequestedSplitThatCanStart(t *testing.T) {
	c := startCluster(t, 7)
	c.createBuckets(1, 5, "node-1", "node-2", "node-3")
	split := adminapi.SplitRequest{Name: "bucket-000", Key: "z"}
	c.setLimits(0, 0)
	c.requestBlockedSplit(split, "paused")
	first, err := c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: split.Name, From: "node-1", To: "node-4", At: time.Now().Add(time.Hour),
		OnWait: func(reason string) { assert.Fail(t, "the move waits for a paused split", reason) }})
	require.NoError(t, err)
	c.setLimits(16, 0)

	// The second move is requested continuously, so it arrives before the placer sees the end of the first.
	require.NoError(t, getError(c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: split.Name, From: first.Move.From, To: first.Move.To})))
	for {
		started, err := c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: split.Name, From: "node-2", At: time.Now().Add(time.Hour)})
		if err == nil {
			assert.Equal(t, split.Key, started.End, "the move started before the split")
			break
		}
		c.requireCode(wire.CodeConflict, err)
	}
	require.NoError(t, getError(c.admin.SplitBucket(c.ctx, split, nil)))
	c.requireContent(1, 5)
}
