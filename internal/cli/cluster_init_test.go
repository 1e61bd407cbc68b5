package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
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

// startInitializedCluster returns a runner with the first admin key of three new nodes, and the arguments that have initialized them.
func startInitializedCluster(t *testing.T, secretPath string) (r commandRunner, addresses, initArguments []string) {
	r = commandRunner{t: t, clusterPath: filepath.Join(t.TempDir(), "cluster.json")}
	if _, err := os.Stat(secretPath); err != nil {
		r.requireSuccess("cluster", "create-secret", secretPath)
	}
	for _, nodeID := range []string{"a", "b", "c"} {
		address, reservation, err := localcluster.ReserveAddress()
		require.NoError(t, err)
		t.Cleanup(func() { _ = reservation.Close() })
		startServer(t, nodeID, address, "--secret-file", secretPath)
		addresses = append(addresses, address)
	}
	initArguments = append([]string{"cluster", "init", "--secret-file", secretPath}, addresses...)
	r.requireSuccess(initArguments...)
	return r, addresses, initArguments
}

func loadFile(r commandRunner) *clusterfile.File {
	file, err := clusterfile.Load(r.clusterPath)
	require.NoError(r.t, err)
	return file
}

func TestRepeatedInitIssuesNoKeyAndReplacesNone(t *testing.T) {
	t.Parallel()
	secretPath := filepath.Join(t.TempDir(), "secret")
	first, addresses, initArguments := startInitializedCluster(t, secretPath)
	newRunner := func() commandRunner {
		return commandRunner{t: t, clusterPath: filepath.Join(t.TempDir(), "cluster.json")}
	}
	reader, second, recovered := newRunner(), newRunner(), newRunner()

	first.requireSuccess("key", "create", "--read", "*", "--output", reader.clusterPath)
	expected := loadFile(reader)
	reader.requireSuccess(initArguments...)
	require.Equal(t, expected, loadFile(reader))

	outdated := *expected
	outdated.Nodes = []clusterfile.Node{{ID: "gone", Address: addresses[0]}}
	for _, arguments := range [][]string{{"cluster", "refresh"}, {"cluster", "refresh", addresses[1]}, initArguments} {
		require.NoError(t, outdated.Save(reader.clusterPath))
		reader.requireSuccess(arguments...)
		require.Equal(t, expected, loadFile(reader))
	}

	first.requireSuccess("key", "create", "--admin", "*", "--output", second.clusterPath)
	revoked := loadFile(first)
	second.requireSuccess("key", "revoke", revoked.AccessKey)
	first.requireFailure("does not accept the key", initArguments...)
	require.Equal(t, revoked, loadFile(first))
	recovered.requireFailure("cluster recover-key", initArguments...)
	require.Len(t, requireJSON[[]adminapi.Key](second, "key", "list"), 2)

	recoverArguments := []string{"cluster", "recover-key", addresses[2], "--secret-file", secretPath}
	reader.requireFailure("exists", recoverArguments...)
	recovered.requireSuccess(recoverArguments...)
	require.Len(t, requireJSON[[]adminapi.Key](recovered, "key", "list"), 3)
	require.NotEqual(t, revoked.AccessKey, loadFile(recovered).AccessKey)
}

func TestInitRefusesNodesOfTwoClusters(t *testing.T) {
	t.Parallel()
	secretPath := filepath.Join(t.TempDir(), "secret")
	first, firstAddresses, initArguments := startInitializedCluster(t, secretPath)
	second, secondAddresses, _ := startInitializedCluster(t, secretPath)
	first.requireFailure("belong to different clusters", append(initArguments, secondAddresses[0])...)

	address, reservation, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer reservation.Close()
	waitForText(t, startServer(t, "d", address, "--secret-file", secretPath), "listening")
	first.requireFailure("belong to different clusters", "cluster", "init", "--secret-file", secretPath, address, firstAddresses[0], secondAddresses[1])
	for _, r := range []commandRunner{first, second} {
		require.Len(t, requireJSON[[]adminapi.Node](r, "node", "list"), 3)
	}
}
