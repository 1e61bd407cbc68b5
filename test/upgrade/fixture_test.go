// Package upgrade starts the current binary on the data directories of clusters that earlier releases wrote.
package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

// A fixture is a tar archive of a directory of `reelstore dev`, with a manifest and a cluster file for each access key.
const (
	nodeCount = 5
	// basePort is below the range from which package localcluster draws free ports.
	basePort     = 10_401
	portsPerNode = 3
	manifestName = "manifest.json"
	layoutName   = "layout.json"

	objectsBucket   = "objects"
	publicBucket    = "public"
	recreatedBucket = "recreated"
	deletedBucket   = "deleted"
	movedBucket     = "moved"
	movingBucket    = "moving"

	counterKey       = "counter"
	deletedKey       = "deleted/small"
	openUploadKey    = "multipart/open"
	firstPartSize    = 5 << 20
	lastPartSize     = 300_000
	allowedOrigin    = "https://app.example.com"
	waitTimeout      = 2 * time.Minute
	portsLockTimeout = 10 * time.Minute
)

// The names of the cluster files.
const (
	adminFile   = "admin.json"
	readerFile  = "reader.json"
	writerFile  = "writer.json"
	revokedFile = "revoked.json"
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

// manifest is the state in which the earlier release left the cluster.
type manifest struct {
	Snapshot *snapshot
	Marks    map[string]storage.MarkValue // By node ID. A mark's file is valid only until a reboot.
	// AcknowledgedCounts is the result of interruptWrites. The fixtures of formats 1 and 2 have none.
	AcknowledgedCounts []int
	// Versions is the content of versionedBucket, from format 4 on.
	Versions *versionedState `json:",omitempty"`
	// formatVersion is that of the data directories.
	formatVersion int
}

// workspace is a cluster's directory and the binary that operates it.
type workspace struct {
	t                        *testing.T
	binary                   string
	directory, markDirectory string
}

// newWorkspace waits until no other test process uses the ports from basePort on.
func newWorkspace(t *testing.T, binary string) *workspace {
	w := &workspace{t: t, binary: binary, directory: t.TempDir()}
	require.NoError(t, clock.WaitUntil(t.Context(), portsLockTimeout, time.Second, func(context.Context) error {
		return w.occupyPort(basePort - 1)
	}))
	parent, err := server.PrepareDefaultMarkDirectory()
	if err != nil {
		t.Skipf("the marks need a tmpfs: %v", err)
	}
	w.markDirectory, err = os.MkdirTemp(parent, "upgrade-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(w.markDirectory)) })
	return w
}

// occupyPort listens on port until the test ends, and closes every connection.
func (w *workspace) occupyPort(port int) error {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return err
	}
	w.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	return nil
}

func (w *workspace) getPath(name string) string { return filepath.Join(w.directory, name) }

// listServerArguments keeps the open upload from expiring, however old the fixture is.
func (w *workspace) listServerArguments() []string {
	return []string{"--mark-dir", w.markDirectory, "--multipart-expiry", "876000h", "--discard-grace", "100ms", "--cache-size", "32MiB"}
}

func (w *workspace) loadClusterFile(name string) *clusterfile.File {
	file, err := clusterfile.Load(w.getPath(name))
	require.NoError(w.t, err)
	return file
}

type identityFile struct {
	FormatVersion int
	storage.Identity
}

func (w *workspace) readIdentity(nodeID string) identityFile {
	content, err := os.ReadFile(filepath.Join(w.getPath(nodeID), "IDENTITY"))
	require.NoError(w.t, err)
	line, _, _ := bytes.Cut(content, []byte("\n"))
	return decodeJSON[identityFile](w.t, line)
}

func (w *workspace) useMark(nodeID string, use func(*storage.FileMark)) {
	mark, err := storage.OpenFileMark(server.GetMarkPath(w.markDirectory, nodeID, w.getPath(nodeID)))
	require.NoError(w.t, err)
	use(mark)
	require.NoError(w.t, mark.Close())
}

// tryCommand runs the binary with the cluster file called fileName, and returns its JSON output.
func (w *workspace) tryCommand(fileName string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(w.t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, w.binary, append(arguments, "--json", "--cluster", w.getPath(fileName))...).Output()
	if failure, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("reelstore %v: %w: %s%s", arguments, err, output, failure.Stderr)
	}
	return output, err
}

func (w *workspace) runCommand(arguments ...string) []byte {
	w.t.Helper()
	output, err := w.tryCommand("cluster.json", arguments...)
	require.NoError(w.t, err)
	return output
}

func (w *workspace) waitUntil(check func() error) {
	w.t.Helper()
	require.NoError(w.t, clock.WaitUntil(w.t.Context(), waitTimeout, 100*time.Millisecond, func(context.Context) error { return check() }))
}

func (w *workspace) waitForMatchingCopies(bucket string) {
	w.t.Helper()
	w.waitUntil(func() error {
		_, err := w.tryCommand("cluster.json", "bucket", "verify", bucket)
		return err
	})
}

func decodeJSON[Value any](t *testing.T, document []byte) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal(document, &value), string(document))
	return value
}

func readJSON[Value any](t *testing.T, path string) Value {
	t.Helper()
	document, err := os.ReadFile(path)
	require.NoError(t, err)
	return decodeJSON[Value](t, document)
}

func writeJSON(t *testing.T, path string, value any) {
	t.Helper()
	document, err := json.MarshalIndent(value, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, document, 0o600))
}

// generateBody returns bytes that compress well, and of which each 64 KiB differ from all others.
func generateBody(label string, size int) []byte {
	var body []byte
	for len(body) < size {
		body = fmt.Appendf(body, "%s %d%65536s", label, len(body), "")
	}
	return body[:size]
}
