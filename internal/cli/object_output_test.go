package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectCommandsWithUnusualStandardOutput(t *testing.T) {
	t.Parallel()
	_, r := startLocalCluster(t, 4)
	r.requireSuccess("bucket", "create", "clips")
	runProcess := func(stdout *os.File, arguments ...string) string {
		var stderr bytes.Buffer
		process := exec.CommandContext(t.Context(), binaryPath, append(arguments, "--cluster", r.clusterPath)...)
		process.Stdin, process.Stdout, process.Stderr = strings.NewReader("hello"), stdout, &stderr
		require.NoError(t, process.Run(), "%v: %s", arguments, &stderr)
		return stderr.String()
	}
	reader, brokenPipe, err := os.Pipe()
	require.NoError(t, err)
	defer brokenPipe.Close()
	require.NoError(t, reader.Close())
	path := filepath.Join(t.TempDir(), "output")
	require.Contains(t, runProcess(brokenPipe, "put", "clips/a", "-"), "stored clips/a")
	require.Contains(t, runProcess(brokenPipe, "get", "clips/a", path), "wrote 5 B")

	appended, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer appended.Close()
	runProcess(appended, "get", "clips/a", "/dev/stdout")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "hellohello", string(content))

	require.Contains(t, runProcess(brokenPipe, "cluster", "limits", "--moves-per-node", "77"), "77")
	sourceID := regexp.MustCompile(`(?m)^node-\d`).FindString(r.requireSuccess("bucket", "show", "clips"))
	require.Contains(t, runProcess(brokenPipe, "bucket", "move", "clips", "--from", sourceID), "could not be printed")
	require.Contains(t, runProcess(brokenPipe, "cluster", "rebalance"), "could not be printed")
	keyPath := filepath.Join(t.TempDir(), "reader.json")
	require.NotContains(t, runProcess(brokenPipe, "key", "create", "--read", "clips", "--output", keyPath), "secret key:")
	require.FileExists(t, keyPath)
	unprinted := exec.CommandContext(t.Context(), binaryPath, "key", "create", "--read", "clips", "--description", "unprinted", "--cluster", r.clusterPath)
	unprinted.Stdout = brokenPipe
	require.EqualError(t, unprinted.Run(), "exit status 1")
	require.NotContains(t, r.requireSuccess("key", "list"), "unprinted")

	require.Contains(t, runProcess(brokenPipe, "rm", "clips/a"), "deleted clips/a")
	require.Contains(t, runProcess(brokenPipe, "bucket", "delete", "clips"), "deleted bucket clips")
}

func TestServerCheckReadsTheSecretFile(t *testing.T) {
	r, path := commandRunner{t: t}, filepath.Join(t.TempDir(), "secret")
	arguments := []string{"server", "--check", "--id", "a", "--data-dir", "data", "--secret-file", path}
	r.requireFailure("read cluster secret", arguments...)
	r.requireSuccess("cluster", "create-secret", path)
	r.requireSuccess(arguments...)
}
