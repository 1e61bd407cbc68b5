package watch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
)

// runCLI returns the standard output, and the standard error in the error.
func (c *testCluster) runCLI(arguments ...string) (string, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(c.ctx, binaryPath, append([]string{"--cluster", c.FilePath}, arguments...)...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(output), err
}

// writeKeyFile returns the path and the content of a cluster file whose new key has right on the bucket.
func (c *testCluster) writeKeyFile(right adminapi.Right) (string, *clusterfile.File) {
	file, key, path := *c.GetFile(), c.createKey(right), filepath.Join(c.TempDir(), "cluster.json")
	file.AccessKey, file.SecretKey = key.AccessKey, key.SecretKey
	require.NoError(c, file.Save(path))
	return path, &file
}

// keyOutcomes holds, for each key, the digests that a read may return after all writes have ended. The zero digest stands for no object.
type keyOutcomes map[string]map[[sha256.Size]byte]bool

// writeUntilHandover overwrites and deletes keys with prefix until the bucket belongs to another cluster, or ctx ends.
func (c *testCluster) writeUntilHandover(ctx context.Context, prefix string) (outcomes keyOutcomes, lastErr error) {
	outcomes = keyOutcomes{}
	for index := 0; !errors.Is(lastErr, client.ErrWrongCluster) && clock.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
		key := fmt.Sprint(prefix, rand.N(index/2+1))
		var digest [sha256.Size]byte
		if index%5 == 4 {
			lastErr = c.store.Delete(ctx, bucket, key, nil)
		} else {
			body := []byte(fmt.Sprint(prefix, index))
			if index%50 == 0 {
				body = append(body, make([]byte, 1<<20)...)
			}
			digest = sha256.Sum256(body)
			_, lastErr = c.store.Put(ctx, bucket, key, bytes.NewReader(body), nil)
		}
		if outcomes[key] == nil {
			outcomes[key] = map[[sha256.Size]byte]bool{{}: true}
		}
		if lastErr == nil {
			clear(outcomes[key])
		}
		if !errors.Is(lastErr, client.ErrRefused) {
			outcomes[key][digest] = true
		}
	}
	return outcomes, lastErr
}

// readDigests returns the digest of each listed object.
func (c *testCluster) readDigests() map[string][sha256.Size]byte {
	digests := make(map[string][sha256.Size]byte)
	for key := range c.listVersions() {
		found, err := c.store.Get(c.ctx, bucket, key, nil)
		require.NoError(c, err)
		body, err := io.ReadAll(found)
		require.NoError(c, errors.Join(err, found.Close()))
		digests[key] = sha256.Sum256(body)
	}
	return digests
}

// disturbBucket kills and restarts a source of the bucket, moves another, and splits the bucket at splitKey. It needs 6 nodes.
func (c *testCluster) disturbBucket(splitKey string) error {
	shown, err := c.admin.ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: bucket})
	if err != nil {
		return err
	}
	killedID := string(shown.Sources[0].NodeID)
	if err := errors.Join(c.KillNode(killedID), c.StartNode(killedID), c.WaitForReady(c.ctx, killedID)); err != nil {
		return err
	}
	retry := func(step func() error) error { // The placer may not have seen the node return yet.
		return clock.WaitUntil(c.ctx, conditionTimeout, 100*time.Millisecond, func(context.Context) error { return step() })
	}
	var started *adminapi.Change
	err = retry(func() (err error) {
		started, err = c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: bucket, From: shown.Sources[1].NodeID})
		return err
	})
	if err == nil {
		_, err = c.admin.WaitForMove(c.ctx, started, nil)
	}
	if err != nil {
		return err
	}
	return retry(func() error {
		_, err := c.admin.SplitBucket(c.ctx, adminapi.SplitRequest{Name: bucket, Key: splitKey}, nil)
		return err
	})
}

func (c *testCluster) readBucketMetrics() (metrics string) {
	for _, node := range c.GetFile().Nodes {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, node.AdminEndpoint+"/metrics/buckets", nil)
		require.NoError(c, err)
		request.SetBasicAuth(c.File.AccessKey, c.File.SecretKey)
		response, err := http.DefaultClient.Do(request)
		require.NoError(c, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(c, errors.Join(err, response.Body.Close()))
		metrics += string(body)
	}
	return metrics
}

func TestHandoverThroughFaultsInBothClusters(t *testing.T) {
	t.Parallel()
	origin, standby := startCluster(t, 6), startEmptyCluster(t, 6)
	origin.putObject("before")
	readerPath, _ := origin.writeKeyFile(adminapi.RightRead)
	originPath, originFile := origin.writeKeyFile(adminapi.RightAdmin)
	_, err := standby.runCLI("bucket", "replicate", bucket, "--from", readerPath)
	require.ErrorContains(t, err, "lacks the admin right")
	_, err = origin.runCLI("bucket", "replicate", bucket, "--from", originPath)
	require.ErrorContains(t, err, "a standby must be a new bucket")
	_, err = origin.runCLI("--cluster", originPath, "bucket", "replicate", "other", "--from", originPath, "--origin-bucket", bucket)
	require.ErrorContains(t, err, "requires the admin right on all buckets")
	shown, err := standby.runCLI("bucket", "replicate", bucket, "--from", originPath, "--wait")
	require.NoError(t, err)
	require.Contains(t, shown, "following")

	_, err = standby.store.Put(standby.ctx, bucket, "refused", strings.NewReader("body"), nil)
	require.ErrorIs(t, err, client.ErrWrongCluster)
	_, err = standby.openS3Client(standby.File.AccessKey, standby.File.SecretKey).PutObject(standby.ctx,
		&s3.PutObjectInput{Bucket: new(bucket), Key: new("refused"), Body: strings.NewReader("body")})
	require.ErrorContains(t, err, "WrongCluster")
	standby.waitForCheck(func() error {
		if !strings.Contains(standby.readBucketMetrics(), `reelstore_standby_bucket_lag_seconds{bucket="clips"}`) {
			return errors.New("no node reports the lag")
		}
		return nil
	})
	for _, arguments := range [][]string{{"cluster", "status"}, {"cluster", "status", "--json"}, {"bucket", "show", bucket}, {"bucket", "replicate", bucket, "--json"}} {
		output, err := standby.runCLI(arguments...)
		require.NoError(t, err)
		require.Contains(t, output, origin.File.Nodes[0].Address)
		shown += output
	}
	output, err := standby.runCLI("bucket", "promote", bucket, "--force")
	require.ErrorContains(t, err, "nothing was changed")
	require.Contains(t, output, "may be lost")

	var writers, faults sync.WaitGroup
	ctx, cancel := context.WithCancel(origin.ctx)
	defer writers.Wait()
	defer cancel()
	prefixes := []string{"a/", "h/", "z/"}
	outcomes := make([]keyOutcomes, len(prefixes))
	for index, prefix := range prefixes {
		writers.Go(func() {
			var err error
			outcomes[index], err = origin.writeUntilHandover(ctx, prefix)
			assert.ErrorContains(t, err, "has been handed over to bucket clips at "+standby.File.Nodes[0].Address)
		})
	}
	faults.Go(func() { assert.NoError(t, origin.disturbBucket("m")) })
	faults.Go(func() { assert.NoError(t, standby.disturbBucket("e")) })
	faults.Wait()
	output, err = standby.runCLI("bucket", "promote", bucket, "--json", "--max-refusal", "1m") // The test asserts no speed.
	require.NoError(t, err)
	var promoted adminapi.Standby
	require.NoError(t, json.Unmarshal([]byte(output), &promoted))
	t.Logf("%d changes copied; %+v", promoted.CopiedChangeCount, promoted.Promotion)
	require.Equal(t, adminapi.StandbyPromoted, promoted.State)
	require.Zero(t, promoted.Promotion.GapCount)
	writers.Wait()

	digests := standby.readDigests()
	require.NoError(t, origin.admin.DetachBucket(origin.ctx, bucket)) // So that it can be read.
	originDigests, originVersions, versions := origin.readDigests(), origin.listVersions(), standby.listVersions()
	require.Equal(t, originVersions["before"], versions["before"])
	for _, written := range outcomes {
		for key, possible := range written {
			require.True(t, possible[digests[key]], "key %q has none of its %d possible bodies", key, len(possible))
			if len(possible) > 1 { // A write with an unknown outcome may take effect in the origin alone.
				delete(digests, key)
				delete(originDigests, key)
			} else {
				require.Equal(t, originVersions[key], versions[key], "the version of key %q", key)
			}
		}
	}
	require.Equal(t, originDigests, digests)
	standby.putObject("after")
	for _, node := range standby.GetFile().Nodes {
		log, err := os.ReadFile(standby.GetLogPath(node.ID))
		require.NoError(t, err)
		shown += string(log)
	}
	require.NotContains(t, shown, originFile.SecretKey)
}
