package upgrade

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

// restart describes how the nodes come back after the earlier release has been killed.
type restart struct {
	isRebooted, hasNewAddresses bool
}

func TestClusterOfEarlierReleaseOpens(t *testing.T) {
	archivePaths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		for name, mode := range map[string]restart{
			"restart":                 {},
			"reboot":                  {isRebooted: true},
			"reboot at new addresses": {isRebooted: true, hasNewAddresses: true},
		} {
			t.Run(strings.TrimSuffix(filepath.Base(archivePath), ".tar.gz")+"/"+name, func(t *testing.T) { checkUpgrade(t, archivePath, mode) })
		}
	}
}

// The split starts as early as it can, so it races with the migration of the upload's parts.
func TestOpenUploadOfEarlierReleaseFollowsSplit(t *testing.T) {
	w := newWorkspace(t, binaryPath)
	written := w.extractFixture("testdata/c646be4.tar.gz", restart{})
	cluster := w.startCluster(new(snapshot))
	_, err := cluster.AddNode(t.Context()) // A split needs six nodes.
	require.NoError(t, err)
	w.runCommand("bucket", "abort-move", movingBucket)
	w.runCommand("bucket", "split", movingBucket, "--key", openUploadKey)

	c, expected := openS3(t, cluster.File.Nodes[0], w.loadClusterFile(adminFile)), written.Snapshot.Buckets[movingBucket]
	require.Equal(t, expected.Objects, c.readObjects(movingBucket))
	require.Equal(t, expected.Uploads, c.readUploads(movingBucket))
	c.completeUpload(movingBucket, openUploadKey, expected.Uploads[openUploadKey])
	w.waitForMatchingCopies(movingBucket)
}

func checkUpgrade(t *testing.T, archivePath string, mode restart) {
	w := newWorkspace(t, binaryPath)
	written := w.extractFixture(archivePath, mode)
	cluster := w.startCluster(written.Snapshot)
	w.requireSnapshot(cluster, written.Snapshot)
	w.checkNativeReads(written.Snapshot, mode)
	w.checkRights(cluster)
	openS3(t, cluster.File.Nodes[0], w.loadClusterFile(adminFile)).checkInterruptedWrites(written.AcknowledgedCounts)

	c := openS3(t, cluster.File.Nodes[0], w.loadClusterFile(adminFile))
	if written.formatVersion >= 3 {
		w.checkOpenInstances(c)
	}
	if written.formatVersion >= 4 {
		c.checkVersions(written.Versions)
	}
	moving := written.Snapshot.Buckets[movingBucket]
	w.runCommand("bucket", "move", movingBucket, "--from", moving.Config.Move.From, "--to", moving.Config.Move.To, "--at", "now")
	require.Equal(t, "committed", w.readConfig(movingBucket).Move.State)
	require.Equal(t, moving.Objects, c.readObjects(movingBucket))
	c.completeUpload(movingBucket, openUploadKey, moving.Uploads[openUploadKey])
	for _, bucket := range []string{objectsBucket, movedBucket, movingBucket} {
		require.Empty(t, c.putObject(bucket, deletedKey, "upgraded", 100, addIfAbsent))
		if written.formatVersion < 3 {
			w.checkWriteSortsAboveTimestamps(bucket, deletedKey)
		}
		c.writeObjects(bucket, "upgraded")
	}
	w.runCommand("bucket", "create", deletedBucket)
	require.Empty(t, c.readObjects(deletedBucket))
	w.runCommand("key", "revoke", w.loadClusterFile(readerFile).AccessKey)

	// What this version has written or migrated opens too.
	changed := w.takeSnapshot(c)
	for _, node := range cluster.File.Nodes {
		require.NoError(t, cluster.KillNode(node.ID))
	}
	require.NoError(t, cluster.Close())
	for nodeID, before := range written.Marks {
		// A node clears its lineage if it finds its disk damaged or behind its mark.
		require.True(t, slices.ContainsFunc(w.readIdentity(nodeID).Lineage, func(end storage.IncarnationEnd) bool {
			return end.Incarnation == before.Incarnation
		}), nodeID)
	}
	w.requireSnapshot(w.startCluster(changed), changed)
}

func (w *workspace) extractFixture(archivePath string, mode restart) manifest {
	output, err := exec.Command("tar", "--no-same-owner", "-xzf", archivePath, "-C", w.directory).CombinedOutput()
	require.NoError(w.t, err, string(output))
	written := readJSON[manifest](w.t, w.getPath(manifestName))
	written.formatVersion = w.readIdentity("node-1").FormatVersion
	for nodeID, value := range written.Marks {
		if written.formatVersion >= 4 {
			value = w.renewStamp(nodeID, value)
		}
		if !mode.isRebooted {
			w.useMark(nodeID, func(mark *storage.FileMark) { mark.Reset(value) })
		}
	}
	if mode.hasNewAddresses {
		layout := readJSON[map[string]any](w.t, w.getPath(layoutName))
		delete(layout, "ports")
		writeJSON(w.t, w.getPath(layoutName), layout)
		for index := range nodeCount {
			require.NoError(w.t, w.occupyPort(basePort+index*portsPerNode))
		}
	}
	return written
}

// renewStamp makes the extracted files count as the node's own, not as a backup. It keeps the incarnation, and returns the new mark.
func (w *workspace) renewStamp(nodeID string, value storage.MarkValue) storage.MarkValue {
	mark := new(storage.MemoryMark)
	mark.Reset(value)
	store, err := storage.Open(storage.Options{Directory: w.getPath(nodeID), NodeID: routing.NodeID(nodeID), Mark: mark, SimulatesResume: true,
		Logger: slog.New(slog.DiscardHandler)})
	require.NoError(w.t, err)
	require.NoError(w.t, store.RenewStamp())
	require.NoError(w.t, store.Close())
	require.Equal(w.t, value.Incarnation, mark.Load().Incarnation)
	return mark.Load()
}

// startCluster returns once the cluster is healthy and the copies of each bucket of expected match, without any read of
// an object, which would repair a copy.
func (w *workspace) startCluster(expected *snapshot) *localcluster.Cluster {
	cluster, err := localcluster.Start(w.t.Context(), localcluster.Options{Binary: w.binary, Directory: w.directory, NodeCount: nodeCount,
		ServerArguments: w.listServerArguments(), OnExit: func(nodeID string, reason error) { w.t.Errorf("%s exited: %v", nodeID, reason) }})
	require.NoError(w.t, err)
	w.t.Cleanup(func() {
		if w.t.Failed() {
			cluster.PrintLogs(w.t.Logf, 4000)
		}
		require.NoError(w.t, cluster.Destroy())
	})
	w.waitUntil(func() error {
		output, err := w.tryCommand("cluster.json", "cluster", "status")
		if err == nil && !slices.Contains([]string{"ok", "moving"}, decodeJSON[struct{ Health string }](w.t, output).Health) {
			err = fmt.Errorf("the cluster is not healthy: %s", output)
		}
		return err
	})
	for bucket := range expected.Buckets {
		w.waitForMatchingCopies(bucket)
	}
	return cluster
}

func (w *workspace) requireSnapshot(cluster *localcluster.Cluster, expected *snapshot) {
	for _, node := range cluster.File.Nodes {
		require.Equal(w.t, expected, w.takeSnapshot(openS3(w.t, node, w.loadClusterFile(adminFile))), node.ID)
	}
}

// checkNativeReads uses the earlier release's cluster file, unless its addresses are out of date.
func (w *workspace) checkNativeReads(expected *snapshot, mode restart) {
	fileName := adminFile
	if mode.hasNewAddresses {
		fileName = "cluster.json"
	}
	native, err := client.Open(w.getPath(fileName))
	require.NoError(w.t, err)
	defer native.Close()
	for bucket, state := range expected.Buckets {
		for key, object := range state.Objects {
			opened, err := native.Get(w.t.Context(), bucket, key, nil)
			require.NoError(w.t, err)
			body, err := io.ReadAll(opened)
			require.NoError(w.t, err)
			require.NoError(w.t, opened.Close())
			require.Equal(w.t, object.SHA256, hashBody(body), "%s/%s", bucket, key)
		}
		_, err := native.Stat(w.t.Context(), bucket, deletedKey)
		require.ErrorIs(w.t, err, client.ErrNotFound, bucket)
	}
	_, err = native.Stat(w.t.Context(), deletedBucket, deletedKey)
	require.ErrorIs(w.t, err, client.ErrNoSuchBucket)
}

// checkWriteSortsAboveTimestamps requires that no interrupted write of the earlier release can replace key, whatever its clock.
func (w *workspace) checkWriteSortsAboveTimestamps(bucket, key string) {
	native, err := client.Open(w.getPath("cluster.json"))
	require.NoError(w.t, err)
	defer native.Close()
	info, err := native.Stat(w.t.Context(), bucket, key)
	require.NoError(w.t, err)
	require.Greater(w.t, info.Version.String(), fmt.Sprintf("%016x.g", int64(math.MaxInt64)))
}

func (w *workspace) checkRights(cluster *localcluster.Cluster) {
	const denied, unknownKey = "AccessDenied", "InvalidAccessKeyId"
	for _, node := range cluster.File.Nodes {
		for _, test := range []struct{ fileName, bucket, readCode, writeCode string }{
			{readerFile, objectsBucket, "", denied},
			{readerFile, movedBucket, denied, denied},
			{writerFile, recreatedBucket, "", ""},
			{writerFile, movedBucket, "", denied},
			{writerFile, objectsBucket, denied, denied},
			{revokedFile, objectsBucket, unknownKey, unknownKey},
			{"", publicBucket, "", denied},
			{"", recreatedBucket, denied, denied},
		} {
			c := openS3(w.t, node, nil)
			if test.fileName != "" {
				c = openS3(w.t, node, w.loadClusterFile(test.fileName))
			}
			output, err := c.GetObject(w.t.Context(), &s3.GetObjectInput{Bucket: &test.bucket, Key: new("inline")})
			if err == nil {
				require.NoError(w.t, output.Body.Close())
			}
			require.Equal(w.t, test.readCode, getErrorCode(output, err), "%+v on %s", test, node.ID)
			require.Equal(w.t, test.writeCode, c.putObject(test.bucket, "rights", node.ID, 100), "%+v on %s", test, node.ID)
		}
		request, err := http.NewRequestWithContext(w.t.Context(), http.MethodGet, node.S3Endpoint+"/"+publicBucket+"/inline", nil)
		require.NoError(w.t, err)
		request.Header.Set("Origin", allowedOrigin)
		response, err := http.DefaultClient.Do(request)
		require.NoError(w.t, err)
		require.NoError(w.t, response.Body.Close())
		require.Equal(w.t, allowedOrigin, response.Header.Get("Access-Control-Allow-Origin"))
	}
}
