package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/localcluster"
)

// startServer runs `reelstore server` until the test ends, and returns the path of its log.
func startServer(t *testing.T, nodeID, address string, arguments ...string) (logPath string) {
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	process := exec.CommandContext(t.Context(), binaryPath, append([]string{"server", "--id", nodeID, "--address", address,
		"--data-dir", filepath.Join(directory, "data"), "--mark-dir=none"}, arguments...)...)
	process.Stderr = logFile
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	return logFile.Name()
}

func waitForText(t *testing.T, path, expectedText string) {
	t.Helper()
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(path)
		return strings.Contains(string(content), expectedText)
	}, 30*time.Second, 10*time.Millisecond, "%s lacks %q", path, expectedText)
}

func TestInitAndJoin(t *testing.T) {
	t.Parallel()
	addresses := make([]string, 5)
	for index := range addresses {
		address, reservation, err := localcluster.ReserveAddress()
		require.NoError(t, err)
		defer reservation.Close()
		addresses[index] = address
	}
	directory := t.TempDir()
	secretPath, otherSecretPath := filepath.Join(directory, "secret"), filepath.Join(directory, "other-secret")
	r := commandRunner{t: t, clusterPath: filepath.Join(directory, "admin", "cluster.json")}
	initArguments := append([]string{"cluster", "init"}, addresses[:3]...)

	// init generates the secret, and then waits for the nodes.
	initErrors := make(chan string, 1)
	go func() {
		_, _, stderr := r.runCommand(append(initArguments, "--secret-file", secretPath))
		initErrors <- stderr
	}()
	waitForText(t, secretPath, "\n")
	for index, nodeID := range []string{"a", "b", "c"} {
		startServer(t, nodeID, addresses[index], "--secret-file", secretPath)
	}
	require.NotContains(t, <-initErrors, "reelstore:")
	r.requireSuccess("bucket", "create", "clips")
	require.Contains(t, r.requireSuccess(append(initArguments, "--secret-file", secretPath)...), "already exists")

	r.requireSuccess("cluster", "create-secret", otherSecretPath)
	r.requireFailure("is not a file of this cluster", append(initArguments, "--secret-file", otherSecretPath)...)
	r.requireFailure("same secret file", append(initArguments, "--secret-file", otherSecretPath, "--cluster", r.clusterPath+".other")...)

	waitForText(t, startServer(t, "d", addresses[3], "--secret-file", secretPath, "--join", addresses[0]), `"msg":"ready"`)
	waitForText(t, startServer(t, "e", addresses[4], "--secret-file", otherSecretPath, "--join", addresses[0]), "has another cluster secret")
	require.Len(t, requireJSON[[]adminapi.Node](r, "node", "list"), 4)
}
