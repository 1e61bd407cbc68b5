package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestUnreferencedChunksAreShown(t *testing.T) {
	t.Parallel()
	const size = 3 << 20
	_, r := startLocalCluster(t, 3)
	r.requireSuccess("bucket", "create", "clips")
	r.stdin = strings.Repeat("x", size)
	r.requireSuccess("put", "clips/large", "-")
	r.requireFailure("precondition", "put", "clips/large", "-", "--if-absent")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		nodes, bucket := requireJSON[[]adminapi.Node](r, "node", "list"), r.requireSuccess("bucket", "show", "clips")
		if nodes[0].UnreferencedBytes == size && strings.Count(bucket, formatBytes(size)+" unreferenced") == 3 {
			break
		}
		require.True(t, time.Now().Before(deadline), "nodes: %+v\nbucket: %s", nodes, bucket)
	}
}
