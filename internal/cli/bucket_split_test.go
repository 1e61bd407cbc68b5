package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestCommandsOnASplitBucket(t *testing.T) {
	t.Parallel()
	cluster, r := startLocalCluster(t, 6)
	r.requireSuccess("bucket", "create", "clips", "--nodes", "node-1,node-2,node-3")
	r.requireSuccess("bucket", "create", "events", "--partition-by", "hash")
	for commandLine, expectedMessage := range map[string]string{
		"bucket create other --partition-by time": `by range or by hash; got "time"`,
		"bucket split clips":                      "[key parts] is required",
		"bucket split clips --parts 0":            "positive number",
		"bucket split clips --parts 5000":         "outside 1 to 4096",
		"bucket split events --key m":             "16 lowercase hexadecimal digits",
		"bucket split _system --parts 2":          "cannot be split",
		"bucket split absent --parts 2":           "does not exist",
	} {
		r.requireFailure(expectedMessage, strings.Fields(commandLine)...)
	}
	r.requireSuccess("put", "clips/a", "-")
	r.requireSuccess("put", "clips/z", "-")
	require.Contains(t, r.requireSuccess("bucket", "split", "clips", "--key", "m"), `2 partitions; one starts at "m"`)
	r.requireSuccess("bucket", "split", "events", "--parts", "4", "--no-wait")
	require.Contains(t, r.requireSuccess("bucket", "split", "events", "--parts", "4"), "has 4 partitions")
	require.Equal(t, "c000000000000000", requireJSON[adminapi.Bucket](r, "bucket", "show", "events").Partitions[3].Start)
	require.Subset(t, requireJSON[map[string]any](r, "bucket", "show", "clips")["partitions"].([]any)[0], map[string]any{"start": "", "end": "m"})
	require.Contains(t, r.requireSuccess("bucket", "show", "clips", "--history"), `at "m", committed`)
	require.Contains(t, r.requireSuccess("bucket", "show", "clips", "--partition", "z"), `["m", end)`)
	require.Equal(t, 4, requireJSON[[]adminapi.BucketSummary](r, "bucket", "list")[1].PartitionCount)
	require.Equal(t, "a\nz\n", r.requireSuccess("ls", "clips"))
	require.Equal(t, "z\n", r.requireSuccess("ls", "clips", "--source", "node-4"))
	require.Contains(t, r.requireSuccess("bucket", "move", "clips", "--from", "node-4"), `partition ["m", end) of bucket clips: node-4 to node-1, committed`)
	require.Contains(t, r.requireSuccess("bucket", "verify", "clips"), "all 2 partitions")

	require.NoError(t, cluster.KillNode("node-6"))
	r.requireFailure("needs 6 nodes", "bucket", "split", "clips", "--key", "t")
}
