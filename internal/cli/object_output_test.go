package cli

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func openBrokenPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	require.NoError(t, reader.Close())
	return writer
}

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
	brokenPipe := openBrokenPipe(t)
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
}

func TestExitCodeReportsTheChangeWhenOutputFails(t *testing.T) {
	t.Parallel()
	cluster, r := startLocalCluster(t, 4)
	nodes := cluster.GetFile().Nodes
	r.requireSuccess("bucket", "create", "clips", "--nodes", nodes[0].ID+","+nodes[1].ID+","+nodes[2].ID)
	brokenPipe := openBrokenPipe(t)
	runProcess := func(stderr io.Writer, arguments ...string) error {
		process := exec.CommandContext(t.Context(), binaryPath, append(arguments, "--cluster", r.clusterPath)...)
		process.Stdout, process.Stderr = brokenPipe, stderr
		return process.Run()
	}
	requireChange := func(expectedText string, arguments ...string) string {
		var stderr bytes.Buffer
		require.NoError(t, runProcess(&stderr, arguments...), "%v: %s", arguments, &stderr)
		require.Contains(t, stderr.String(), expectedText)
		return stderr.String()
	}
	requireChange("77", "cluster", "limits", "--moves-per-node", "77")
	require.Contains(t, r.requireSuccess("cluster", "limits"), "77")
	requireChange("running", "bucket", "move", "clips", "--from", nodes[0].ID, "--at", "+1h", "--no-wait", "--json")
	requireChange("aborted the move", "bucket", "abort-move", "clips")
	require.NoError(t, runProcess(brokenPipe, "bucket", "move", "clips", "--from", nodes[0].ID), "standard error is closed too")
	requireChange("plan:", "cluster", "rebalance")

	// The output is the only effect of these.
	require.Error(t, runProcess(nil, "cluster", "limits"))
	require.Error(t, runProcess(nil, "cluster", "rebalance", "--dry-run"))

	keys, reader := r.requireSuccess("key", "list"), commandRunner{t: t, clusterPath: filepath.Join(t.TempDir(), "reader.json")}
	require.Error(t, runProcess(nil, "key", "create", "--read", "clips"))
	for _, redirection := range []string{">&- 2>&-", ">/dev/null"} {
		script := `exec "$0" key create --read clips --cluster "$1" ` + redirection
		require.EqualError(t, exec.CommandContext(t.Context(), "sh", "-c", script, binaryPath, r.clusterPath).Run(), "exit status 1", redirection)
	}
	require.Error(t, runProcess(brokenPipe, "key", "create", "--read", "clips"))
	r.requireFailure("is revoked", "key", "create", "--read", "clips", "--output", filepath.Join(r.clusterPath, "below-a-file.json"))
	require.Equal(t, keys, r.requireSuccess("key", "list"))
	require.NotContains(t, requireChange("wrote access key", "key", "create", "--read", "clips", "--output", reader.clusterPath), "secret")
	reader.requireSuccess("ls", "clips")
}

func TestServerCheckReadsTheCertificate(t *testing.T) {
	r, path := commandRunner{t: t}, filepath.Join(t.TempDir(), "secret")
	r.requireSuccess("cluster", "create-secret", path)
	arguments := []string{"server", "--check", "--id", "a", "--data-dir", "data", "--secret-file", path}
	r.requireFailure("no such file", append(arguments, "--tls-cert-file", path+".crt", "--tls-key-file", path+".key")...)
	r.requireFailure("failed to find any PEM data", append(arguments, "--tls-cert-file", path, "--tls-key-file", path)...)
}

func TestServerCheckValidatesTheMarkDirectory(t *testing.T) {
	r, path := commandRunner{t: t}, filepath.Join(t.TempDir(), "secret")
	r.requireSuccess("cluster", "create-secret", path)
	arguments := []string{"server", "--check", "--id", "a", "--data-dir", "data", "--secret-file", path, "--mark-dir"}
	r.requireFailure("inside the data directory", append(arguments, "data/marks")...)
	r.requireSuccess(append(arguments, "none")...)
	if runtime.GOOS == "linux" {
		r.requireFailure("could be restored together with an old disk", append(arguments, "/proc/absent/marks")...)
		directory := filepath.Join("/dev/shm", path)
		r.requireSuccess(append(arguments, directory)...)
		require.NoDirExists(t, directory)
	}
}

func TestServerCheckReadsTheSecretFile(t *testing.T) {
	r, path := commandRunner{t: t}, filepath.Join(t.TempDir(), "secret")
	arguments := []string{"server", "--check", "--id", "a", "--data-dir", "data", "--secret-file", path}
	r.requireFailure("read cluster secret", arguments...)
	r.requireSuccess("cluster", "create-secret", path)
	r.requireSuccess(arguments...)
}
