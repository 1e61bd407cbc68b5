package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
)

func TestObjectCommandsWithUnusualStandardOutput(t *testing.T) {
	t.Parallel()
	_, r := startLocalCluster(t, 3)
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

	require.Contains(t, runProcess(brokenPipe, "rm", "clips/a"), "deleted clips/a")
	require.Contains(t, runProcess(brokenPipe, "bucket", "delete", "clips"), "deleted bucket clips")

	t.Run("several lines", func(t *testing.T) {
		process := exec.CommandContext(t.Context(), binaryPath, "cluster", "limits", "--moves-per-node", "77", "--cluster", r.clusterPath)
		process.Stdout = brokenPipe
		err := process.Run()
		require.Contains(t, r.requireSuccess("cluster", "limits"), "77")
		knownbug.ExpectFailure(t, "A command can fail although only its output did", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestServerCheckReadsTheSecretFile(t *testing.T) {
	r, path := commandRunner{t: t}, filepath.Join(t.TempDir(), "secret")
	arguments := []string{"server", "--check", "--id", "a", "--data-dir", "data", "--secret-file", path}
	r.requireFailure("read cluster secret", arguments...)
	r.requireSuccess("cluster", "create-secret", path)
	r.requireSuccess(arguments...)
}
