package operations

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// Each point lies between two keys that share 1,000 random bytes, so the points do not fit into one directory entry.
func TestSplitWithLongPointsProceedsInStages(t *testing.T) {
	const expectedCount = 250
	c, name := startCluster(t, 6), formatBucketName(0)
	c.createBuckets(1, 0)
	keys := []string{"!", "~"}
	for index := range expectedCount - 1 {
		prefix := fmt.Appendf(nil, "%03d", index)
		for len(prefix) < 1020 {
			prefix = append(prefix, ' '+rand.N[byte](95))
		}
		keys = append(keys, string(prefix)+"a", string(prefix)+"b")
	}
	c.forEachIndex(len(keys), func(index int) error { return putObject(c.ctx, c.dispatcher, name, keys[index], nil) })
	progress, err := c.admin.StartSplit(c.ctx, adminapi.SplitRequest{Name: name, PartitionCount: expectedCount})
	require.NoError(t, err)
	require.Equal(t, expectedCount, progress.ServingCount+progress.RemainingCount)
	c.splitInto(name, expectedCount) // A repeated request only waits.
}
