package upgrade

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/storage"
)

var (
	releaseBinary = flag.String("release-binary", "", "the absolute path of the reelstore executable that TestWriteFixture runs")
	releaseName   = flag.String("release-name", "", "TestWriteFixture writes testdata/NAME.tar.gz")
)

// TestWriteFixture uses only the release's command line and S3 API, except in writeOpenInstances.
func TestWriteFixture(t *testing.T) {
	if *releaseBinary == "" || *releaseName == "" {
		t.Skip("-release-binary and -release-name are not set")
	}
	w := newWorkspace(t, *releaseBinary)
	dev, file := w.startDev()
	c := openS3(t, file.Nodes[0], file)
	w.writeBuckets(c)
	w.runCommand("bucket", "create", versionedBucket, "--nodes", "node-1,node-2,node-3")
	c.enableVersioning()
	c.writeVersions("first")
	w.writeKeys()
	// A clean stop writes the index to tables, so the later crash leaves both tables and a log to replay.
	require.NoError(t, dev.Process.Signal(os.Interrupt))
	require.NoError(t, dev.Wait())
	dev, file = w.startDev()
	c.writeObjects(objectsBucket, "second")
	w.runCommand("bucket", "move", movedBucket, "--from", "node-3", "--to", "node-4")
	w.runCommand("bucket", "move", movingBucket, "--from", "node-3", "--to", "node-5", "--at", "2100-01-01T00:00:00Z", "--no-wait")
	c.writeObjects(movingBucket, "second")
	w.runCommand("bucket", "create", acceptedBucket, "--nodes", "node-1,node-2,node-4")
	w.runCommand("bucket", "create", jointBucket, "--nodes", "node-1,node-2,node-4")
	require.Empty(t, c.putObject(jointBucket, "before", "first", 1_100_000))
	w.runCommand("bucket", "move", jointBucket, "--from", "node-4", "--to", "node-3", "--at", "2100-01-01T00:00:00Z", "--no-wait")
	for _, bucket := range []string{objectsBucket, publicBucket, recreatedBucket, movedBucket, movingBucket} {
		w.waitForMatchingCopies(bucket)
	}

	// The copy on node-3 misses a delete and an overwrite.
	require.NoError(t, syscall.Kill(file.Nodes[2].PID, syscall.SIGKILL))
	c.deleteObject(objectsBucket, "chunked")
	require.Empty(t, c.putObject(objectsBucket, "inline", "third", 1000))
	c.writeVersions("second")
	written := manifest{Snapshot: w.takeSnapshot(c), Versions: c.readVersions(), Marks: map[string]storage.MarkValue{}}
	w.writeOpenInstances(c, file)
	written.AcknowledgedCounts = c.interruptWrites(func() {
		for _, node := range file.Nodes {
			if node.ID != "node-3" {
				require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
			}
		}
	})
	_ = dev.Process.Signal(os.Interrupt) // It may have exited with its last node.
	_ = dev.Wait()

	archivePath, err := filepath.Abs(filepath.Join("testdata", *releaseName+".tar.gz"))
	require.NoError(t, err)
	tar := exec.Command("tar", "--owner=0", "--group=0", "--numeric-owner", "-czf", archivePath, "-C", w.directory,
		manifestName, layoutName, "cluster.secret", adminFile, readerFile, writerFile, revokedFile)
	for _, node := range file.Nodes {
		w.useMark(node.ID, func(mark *storage.FileMark) { written.Marks[node.ID] = mark.Load() })
		require.NotZero(t, written.Marks[node.ID].Position)
		tar.Args = append(tar.Args, node.ID)
	}
	writeJSON(t, w.getPath(manifestName), written)
	output, err := tar.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Positive(t, w.countOpenInstances("node-1")+w.countOpenInstances("node-2"), "no write was interrupted after its accept; run the test again")
}

func (w *workspace) startDev() (*exec.Cmd, *clusterfile.File) {
	require.NoError(w.t, os.RemoveAll(w.getPath("cluster.json")))
	dev := exec.CommandContext(w.t.Context(), w.binary, append([]string{"dev", "--dir", w.directory, "--nodes", strconv.Itoa(nodeCount),
		"--base-port", strconv.Itoa(basePort), "--"}, w.listServerArguments()...)...)
	dev.Stderr = os.Stderr
	require.NoError(w.t, dev.Start())
	w.waitUntil(func() error {
		_, err := os.Stat(w.getPath("cluster.json"))
		return err
	})
	return dev, w.loadClusterFile("cluster.json")
}

func (w *workspace) writeBuckets(c s3Client) {
	for _, bucket := range []string{objectsBucket, publicBucket, recreatedBucket, deletedBucket, movedBucket, movingBucket} {
		w.runCommand("bucket", "create", bucket, "--nodes", "node-1,node-2,node-3")
	}
	for _, bucket := range []string{objectsBucket, movedBucket, movingBucket} {
		c.writeObjects(bucket, "first")
	}
	c.completeUpload(objectsBucket, "multipart/completed", c.startUpload(objectsBucket, "multipart/completed"))
	c.startUpload(movingBucket, openUploadKey)
	aborted := c.startUpload(objectsBucket, "multipart/aborted")
	require.Empty(w.t, getErrorCode(c.AbortMultipartUpload(w.t.Context(),
		&s3.AbortMultipartUploadInput{Bucket: new(objectsBucket), Key: new("multipart/aborted"), UploadId: &aborted.ID})))
	// The copy shares its chunks with an object that is later overwritten and deleted.
	require.Empty(w.t, getErrorCode(c.CopyObject(w.t.Context(),
		&s3.CopyObjectInput{Bucket: new(objectsBucket), Key: new("copy"), CopySource: new(objectsBucket + "/chunked")})))
	require.NoError(w.t, os.WriteFile(w.getPath("body"), generateBody("native", 1_500_000), 0o600))
	w.runCommand("put", objectsBucket+"/native", w.getPath("body"), "--if-absent", "--content-type", "video/mp4")

	require.Empty(w.t, c.putObject(publicBucket, "inline", "first", 1000))
	require.Empty(w.t, getErrorCode(c.PutBucketCors(w.t.Context(), &s3.PutBucketCorsInput{Bucket: new(publicBucket),
		CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{
			{AllowedOrigins: []string{allowedOrigin}, AllowedMethods: []string{"GET", "PUT"}, MaxAgeSeconds: new(int32(600))}}}})))
	for _, bucket := range []string{publicBucket, recreatedBucket} {
		require.Empty(w.t, getErrorCode(c.PutBucketAcl(w.t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: types.BucketCannedACLPublicRead})))
	}
	for _, bucket := range []string{recreatedBucket, deletedBucket} {
		require.Empty(w.t, c.putObject(bucket, deletedKey, "first", 1000))
		c.deleteObject(bucket, deletedKey)
		w.runCommand("bucket", "delete", bucket)
	}
	w.runCommand("bucket", "create", recreatedBucket, "--nodes", "node-2,node-4,node-5")
	require.Empty(w.t, c.putObject(recreatedBucket, "inline", "second", 1000))
}

func (w *workspace) writeKeys() {
	for fileName, rights := range map[string][]string{
		adminFile:   {"--admin", "*"},
		readerFile:  {"--read", objectsBucket},
		writerFile:  {"--write", recreatedBucket, "--read", movedBucket},
		revokedFile: {"--admin", "*"},
	} {
		w.runCommand(append([]string{"key", "create", "--description", fileName, "--output", w.getPath(fileName)}, rights...)...)
		file := w.loadClusterFile(fileName)
		for index, node := range file.Nodes { // The other fields may hold this machine's paths.
			file.Nodes[index] = clusterfile.Node{ID: node.ID, Address: node.Address, S3Endpoint: node.S3Endpoint, Zone: node.Zone}
		}
		require.NoError(w.t, file.Save(w.getPath(fileName)))
	}
	w.runCommand("key", "revoke", w.loadClusterFile(revokedFile).AccessKey)
}

// writeObjects makes every kind of entry. A second call, with another label, overwrites some of them.
func (c s3Client) writeObjects(bucket, label string) {
	for key, size := range map[string]int{"inline": 6700, "chunked": 2_500_000, label + "/empty": 0, label + "/largest inline": 256 << 10,
		label + "/one chunk": 256<<10 + 1, label + "/a b+é%/?": 100, deletedKey: 100, "deleted/" + label: 1_100_000} {
		require.Empty(c.t, c.putObject(bucket, key, label, size))
	}
	c.deleteObject(bucket, deletedKey)
	c.deleteObject(bucket, "deleted/"+label)
	require.Empty(c.t, c.putObject(bucket, label+"/headers", label, 100, func(input *s3.PutObjectInput) {
		input.ContentType, input.CacheControl, input.Metadata = new("video/mp4"), new("max-age=60"), map[string]string{"title": label}
		input.ChecksumAlgorithm = types.ChecksumAlgorithmSha256
	}))
	require.Contains(c.t, []string{"", "PreconditionFailed"}, c.putObject(bucket, counterKey, label, 100, addIfAbsent))
	for count := range 3 {
		c.replaceCounter(bucket, fmt.Sprint(label, count))
	}
}

// replaceCounter replaces counterKey by a conditional write, which must succeed exactly once.
func (c s3Client) replaceCounter(bucket, label string) {
	eTag := c.readObject(bucket, counterKey).ETag
	for _, expectedCode := range []string{"", "PreconditionFailed"} {
		require.Equal(c.t, expectedCode, c.putObject(bucket, counterKey, label, 100, func(input *s3.PutObjectInput) { input.IfMatch = &eTag }))
	}
}

func (c s3Client) deleteObject(bucket, key string) {
	require.Empty(c.t, getErrorCode(c.DeleteObject(c.t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})))
}

// startUpload returns an upload with one part.
func (c s3Client) startUpload(bucket, key string) uploadState {
	output, err := c.CreateMultipartUpload(c.t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
	require.NoError(c.t, err)
	upload := uploadState{ID: *output.UploadId}
	c.appendPart(bucket, key, &upload, firstPartSize)
	return upload
}
