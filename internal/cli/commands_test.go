package cli

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

// commandRunner runs commands with one cluster file.
type commandRunner struct {
	t           *testing.T
	clusterPath string
	stdin       string
}

func startLocalCluster(t *testing.T, nodeCount int) (*localcluster.Cluster, commandRunner) {
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Options{Binary: binaryPath, NodeCount: nodeCount, ServerArguments: []string{"--discard-grace=100ms"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	return cluster, commandRunner{t: t, clusterPath: cluster.FilePath}
}

func (r commandRunner) runCommand(arguments []string) (exitCode int, stdout, stderr string) {
	var output, errorOutput bytes.Buffer
	exitCode = Run(r.t.Context(), append([]string{"--cluster=" + r.clusterPath}, arguments...), strings.NewReader(r.stdin), &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

// requireSuccess returns the standard output.
func (r commandRunner) requireSuccess(arguments ...string) string {
	r.t.Helper()
	exitCode, stdout, stderr := r.runCommand(arguments)
	require.Zero(r.t, exitCode, "%v: %s", arguments, stderr)
	return stdout
}

func (r commandRunner) requireFailure(expectedMessage string, arguments ...string) {
	r.t.Helper()
	exitCode, _, stderr := r.runCommand(arguments)
	require.NotZero(r.t, exitCode, arguments)
	require.Contains(r.t, stderr, expectedMessage)
}

func requireJSON[Result any](r commandRunner, arguments ...string) (result Result) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.requireSuccess(append(arguments, "--json")...)), &result))
	return result
}

func TestUsageErrorsNameTheCause(t *testing.T) {
	r := commandRunner{t: t, clusterPath: filepath.Join(t.TempDir(), "absent.json")}
	for commandLine, expectedMessage := range map[string]string{
		"bucket":                                "needs a subcommand",
		"bucket creat x":                        `unknown command "creat"`,
		"bucket show":                           "usage: reelstore bucket show NAME",
		"bucket move clips":                     `"from" not set`,
		"bucket move clips --from a --at later": "expected a time of day",
		"get clips":                             "key is empty",
		"ls Clips":                              "invalid bucket name",
		"cluster status":                        "absent.json does not exist",
		"cluster init a:1 --secret-file s":      "at least 3 node addresses",
		"server":                                "--data-dir: a directory is required",
		"dev 3":                                 `unexpected argument "3"`,
	} {
		r.requireFailure(expectedMessage, strings.Fields(commandLine)...)
	}
	require.Contains(t, r.requireSuccess("completion", "bash"), "__start_reelstore")
	require.Contains(t, requireJSON[map[string]string](r, "version")["go_version"], "go1.")
}

func TestInterruptedInitNamesTheNextStep(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	directory := t.TempDir()
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It never answers.
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	var stderr bytes.Buffer
	require.Equal(t, 1, Run(ctx, []string{"cluster", "init", address, address, address,
		"--cluster", filepath.Join(directory, "cluster.json"), "--secret-file", filepath.Join(directory, "secret")}, nil, &stderr, &stderr))
	require.Contains(t, stderr.String(), "run the same command again")
}

func TestObjectCommands(t *testing.T) {
	t.Parallel()
	_, r := startLocalCluster(t, 3)
	r.requireSuccess("bucket", "create", "clips")
	require.Empty(t, requireJSON[[]objectInfo](r, "ls", "clips"))

	content, path := make([]byte, 3<<20+17), filepath.Join(t.TempDir(), "clip")
	_, _ = rand.Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	stored := requireJSON[objectInfo](r, "put", "clips/a/large.png", path)
	require.Equal(t, fmt.Sprintf("%x", md5.Sum(content)), stored.ETag)
	require.Equal(t, "image/png", stored.Metadata["content-type"])
	require.Equal(t, stored, requireJSON[objectInfo](r, "stat", "clips/a/large.png"))
	require.Equal(t, string(content[1<<20-2:][:5]), r.requireSuccess("get", "clips/a/large.png", "--offset=1048574", "--length=5"))

	r.requireSuccess("get", "clips/a/large.png", path+".copy")
	r.requireFailure("not found", "get", "clips/absent", path+".copy")
	r.requireFailure("create "+path+".absent/copy: no such file", "get", "clips/a/large.png", path+".absent/copy")
	downloaded, err := os.ReadFile(path + ".copy")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, downloaded))

	const controlKey = "b\x1b[2J\nc"
	r.stdin = "first"
	first := requireJSON[objectInfo](r, "put", "clips/"+controlKey, "-", "--if-absent")
	r.stdin = "second"
	r.requireFailure("precondition failed", "put", "clips/"+controlKey, "-", "--if-absent")
	r.requireFailure("precondition failed", "put", "clips/"+controlKey, "-", "--if-match", stored.ETag)
	r.requireSuccess("put", "clips/"+controlKey, "-", "--if-match", first.ETag)
	require.Equal(t, "second", r.requireSuccess("get", "clips/"+controlKey))
	r.requireFailure("is a directory", "put", "clips/directory", t.TempDir())

	require.Equal(t, "a/\n"+`"b\x1b[2J\nc"`+"\n", r.requireSuccess("ls", "clips", "--delimiter=/"))
	require.Equal(t, controlKey, requireJSON[[]objectInfo](r, "ls", "clips/b")[0].Key)
	r.requireSuccess("bucket", "verify", "clips")
	require.Equal(t, r.requireSuccess("ls", "-l", "clips"), r.requireSuccess("ls", "-l", "clips", "--source=node-2"))

	r.requireFailure("not empty", "bucket", "delete", "clips")
	r.requireSuccess("rm", "clips/a/large.png")
	r.requireSuccess("rm", "clips/"+controlKey)
	r.requireSuccess("bucket", "delete", "clips")
	r.requireFailure("no such bucket", "ls", "clips")
}

func TestMoveAndDrainCommands(t *testing.T) {
	t.Parallel()
	cluster, r := startLocalCluster(t, 6)
	r.requireFailure(`node "node-1" is named twice`, "bucket", "create", "clips", "--nodes=node-1,node-2,node-1")
	r.requireSuccess("bucket", "create", "clips", "--nodes=node-1,node-2,node-3")
	r.stdin = "content"
	r.requireSuccess("put", "clips/key", "-")

	r.requireFailure("outside the years 1970 to 2115", "bucket", "move", "clips", "--from=node-1", "--at=9999-01-01T00:00")
	r.requireSuccess("bucket", "move", "clips", "--from=node-1", "--to=node-4", "--at=+1h", "--no-wait")
	scheduled := requireJSON[adminapi.Bucket](r, "bucket", "show", "clips")
	require.Equal(t, "pending", scheduled.Sources[3].State)
	require.Equal(t, scheduled.Sources[3].WriteFrom, *scheduled.Sources[0].WriteUntil)
	require.Contains(t, r.requireSuccess("cluster", "status"), "1, plus _system (")
	r.requireSuccess("bucket", "abort-move", "clips")

	move := requireJSON[adminapi.Move](r, "bucket", "move", "clips", "--from=node-1")
	require.Equal(t, adminapi.MoveCommitted, move.State)
	require.Equal(t, move, requireJSON[adminapi.Move](r, "bucket", "move", "clips", "--from=node-1"))
	r.requireFailure("is not a source", "ls", "clips", "--source=node-1")
	require.Contains(t, r.requireSuccess("bucket", "show", "clips", "--history"), "node-1:leaving")

	require.Equal(t, adminapi.Limits{MovesPerNode: 7, BytesPerSecond: 10 << 20},
		requireJSON[adminapi.Limits](r, "cluster", "limits", "--moves-per-node=7", "--bandwidth=10MiB"))
	require.Contains(t, r.requireSuccess("cluster", "rebalance", "--dry-run"), "plan:")
	r.requireFailure("not empty", "node", "remove", "node-2")
	require.True(t, requireJSON[adminapi.DrainProgress](r, "node", "drain", "node-2").IsDone)
	r.requireSuccess("node", "remove", "node-2")
	require.NoError(t, cluster.WipeNode("node-2"))
	require.Len(t, requireJSON[[]adminapi.Node](r, "node", "list"), 5)
	require.Equal(t, "content", r.requireSuccess("get", "clips/key"))

	require.NoError(t, cluster.KillNode("node-3"))
	r.requireFailure("not every copy", "bucket", "verify", "clips")
}

func TestRepeatedRebalanceWaitsForTheRunningMoves(t *testing.T) {
	t.Parallel()
	_, r := startLocalCluster(t, 4)
	r.stdin = strings.Repeat("x", 100_000)
	for _, name := range []string{"clips", "thumbnails"} {
		r.requireSuccess("bucket", "create", name, "--nodes=node-1,node-2,node-3")
		r.requireSuccess("put", name+"/key", "-")
		r.requireSuccess("bucket", "verify", name)
	}
	require.NotZero(t, requireJSON[adminapi.RebalancePlan](r, "cluster", "rebalance", "--at=+1h", "--no-wait").MoveCount)
	require.Eventually(t, func() bool { return requireJSON[adminapi.Status](r, "cluster", "status").MovingCount > 0 }, time.Minute, 50*time.Millisecond)

	r.requireSuccess("cluster", "rebalance", "--at=+2s")
	status := requireJSON[adminapi.Status](r, "cluster", "status")
	require.Nil(t, status.Rebalance)
	require.Zero(t, status.MovingCount)
}

func TestKeyCommands(t *testing.T) {
	t.Parallel()
	_, admin := startLocalCluster(t, 3)
	admin.requireSuccess("bucket", "create", "clips")
	admin.requireSuccess("put", "clips/key", "-")
	admin.requireFailure("needs a right", "key", "create")
	admin.requireFailure("exists", "key", "create", "--read=clips", "--output", admin.clusterPath)

	reader := commandRunner{t: t, clusterPath: filepath.Join(t.TempDir(), "reader.json")}
	key := requireJSON[adminapi.Key](admin, "key", "create", "--read=clips", "--output", reader.clusterPath)
	reader.requireSuccess("stat", "clips/key")
	reader.requireFailure("access denied", "rm", "clips/key")
	reader.requireFailure("access denied", "key", "list")

	listing := admin.requireSuccess("key", "list", "--json")
	require.Contains(t, listing, key.AccessKey)
	require.NotContains(t, listing, key.SecretKey)
	admin.requireSuccess("key", "revoke", key.AccessKey)
	require.NotContains(t, admin.requireSuccess("key", "list"), key.AccessKey)
}

func TestRecoveryCommands(t *testing.T) {
	t.Parallel()
	cluster, r := startLocalCluster(t, 9)
	// The bucket's nodes hold no copy of the system bucket, which therefore keeps its quorum.
	var nodeIDs []string
	for _, node := range requireJSON[[]adminapi.Node](r, "node", "list") {
		if !node.IsSystemSource && len(nodeIDs) < 3 {
			nodeIDs = append(nodeIDs, string(node.ID))
		}
	}
	r.requireSuccess("bucket", "create", "clips", "--nodes", strings.Join(nodeIDs, ","))
	r.stdin = "content"
	r.requireSuccess("put", "clips/key", "-")
	r.requireSuccess("bucket", "verify", "clips")
	r.requireFailure("precondition failed", "bucket", "force-recover", "clips", "--yes")
	waitForOutput := func(expectedText string, arguments ...string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, stdout, stderr := r.runCommand(arguments)
			assert.Contains(collector, stdout, expectedText, stderr)
		}, 30*time.Second, 100*time.Millisecond)
	}

	require.NoError(t, errors.Join(cluster.KillNode(nodeIDs[0]), cluster.RebootNode(nodeIDs[1]), cluster.StartNode(nodeIDs[1])))
	waitForOutput("reelstore node confirm-disk "+nodeIDs[1], "cluster", "status")
	r.requireSuccess("node", "confirm-disk", nodeIDs[1])
	waitForOutput("content", "get", "clips/key")

	require.NoError(t, cluster.KillNode(nodeIDs[1]))
	destroyed := nodeIDs[0] + "," + nodeIDs[1]
	expectedCommand := "reelstore bucket force-recover clips --destroyed " + destroyed
	waitForOutput(expectedCommand, "cluster", "status")
	r.requireFailure("never return with their data, run: "+expectedCommand, "bucket", "force-recover", "clips", "--yes")
	r.requireFailure("nothing was changed; to accept the loss, run: "+expectedCommand+" --yes", "bucket", "force-recover", "clips", "--destroyed", destroyed)
	require.Equal(t, nodeIDs[2], string(requireJSON[adminapi.ForceRecoverReply](r, "bucket", "force-recover", "clips", "--destroyed", destroyed, "--yes").Survivor))
	require.Equal(t, "content", r.requireSuccess("get", "clips/key"))
}
