package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

const (
	aclPublic  = types.BucketCannedACLPublicRead
	aclPrivate = types.BucketCannedACLPrivate
)

func (s s3Store) putACL(ctx context.Context, bucket string, acl types.BucketCannedACL) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := s.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &bucket, ACL: acl})
	return err
}

// getAnonymously returns the status of a GET of path at a node, or 0 after a failure.
func (c *testCluster) getAnonymously(nodeID, path string) int {
	response, err := (&http.Client{Timeout: callTimeout}).Get(c.getNode(nodeID).S3Endpoint + "/" + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Keeps the connection.
	return response.StatusCode
}

// addACLChanges adds one writer of a bucket's ACL, and anonymous readers. A read between an acknowledged change and the
// start of the next must obey that change, whatever became of the earlier ones.
func (c *testCluster) addACLChanges(l *load, bucket string) {
	var acknowledged atomic.Pointer[types.BucketCannedACL]
	l.addLoop(2*time.Second, func() {
		acl := pickRandom([]types.BucketCannedACL{aclPublic, aclPrivate})
		acknowledged.Store(nil)
		if c.drawGateway().putACL(l.ctx, bucket, acl) == nil {
			acknowledged.Store(&acl)
			c.countEvent("ACL change")
		}
	})
	for range 2 {
		l.addLoop(40*time.Millisecond, func() {
			acl, nodeID, generation := acknowledged.Load(), pickRandom(c.nodes).ID, c.getGeneration()
			path := bucket + pickRandom([]string{"/" + drawKey(generation), "/" + counterPrefix, "?list-type=2&prefix=" + formatGeneration(generation)})
			status := c.getAnonymously(nodeID, path)
			isAllowed := status == http.StatusOK || status == http.StatusNotFound
			switch {
			case acl == nil || acl != acknowledged.Load() || !isAllowed && status != http.StatusForbidden:
			case isAllowed != (*acl == aclPublic):
				c.addViolation("an anonymous GET of %s at %s returned %d after %s was acknowledged", path, nodeID, status, *acl)
			case isAllowed:
				c.countEvent("anonymous read allowed")
			default:
				c.countEvent("anonymous read denied")
			}
		})
	}
}

// startClusterWithSplitBucket returns a bucket in which each of keys has a partition of its own.
func startClusterWithSplitBucket(t *testing.T) (c *testCluster, bucket string, keys []string) {
	c, bucket, keys = startCluster(t), bucketNames[0], []string{"a", "m", "x"}
	c.createBuckets()
	for _, key := range keys[1:] {
		require.NoError(t, c.runCommand(t.Context(), "bucket", "split", bucket, "--key", key))
	}
	return c, bucket, keys
}

// A paused gateway holds an abandoned request for public-read, and anonymous requests, when the bucket becomes private.
func TestResumedGatewayKeepsSplitBucketPrivate(t *testing.T) {
	c, bucket, keys := startClusterWithSplitBucket(t)
	for index, paused := range c.nodes {
		gateway, other := c.openS3(paused), c.openS3(c.nodes[(index+1)%len(c.nodes)])
		require.NoError(t, gateway.putACL(t.Context(), bucket, aclPublic))
		paths := []string{fmt.Sprintf("%s?list-type=2&prefix=%s", bucket, keys[2])}
		for _, key := range keys {
			paths = append(paths, fmt.Sprintf("%s/%s%d", bucket, key, index))
			require.Equal(t, http.StatusNotFound, c.getAnonymously(paused.ID, paths[len(paths)-1]))
		}
		require.NoError(t, c.PauseNode(paused.ID))
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		require.ErrorIs(t, gateway.putACL(ctx, bucket, aclPublic), context.DeadlineExceeded)
		cancel()
		c.waitUntil(func(ctx context.Context) error { return other.putACL(ctx, bucket, aclPrivate) })
		for _, key := range keys {
			require.Equal(t, outcomeOK, c.writeObject(other, objectName{bucket, fmt.Sprint(key, index)}, value{size: minValueSize}, ""))
		}
		l := newLoad(t)
		for _, path := range paths {
			l.workers.Go(func() {
				assert.Equal(t, http.StatusForbidden, c.getAnonymously(paused.ID, path), "%s at %s", path, paused.ID)
			})
		}
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, c.ResumeNode(paused.ID))
		l.stop()
		time.Sleep(300 * time.Millisecond) // For the abandoned request to take effect, if it does.
		for _, node := range c.nodes {
			for _, path := range paths {
				require.Equal(t, http.StatusForbidden, c.getAnonymously(node.ID, path), "%s at %s", path, node.ID)
			}
		}
	}
	c.requirePromises()
}

// openStoresWithKey returns an S3 client and a forwarded Go client of each node.
func (c *testCluster) openStoresWithKey(key *adminapi.Key) (stores []store) {
	for _, node := range c.nodes {
		gateway := c.openS3(node)
		gateway.Client = s3.New(gateway.Options(), func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, "")
		})
		stores = append(stores, gateway, c.openNative("native-"+node.ID, func(options *client.Options) {
			options.AccessKey, options.SecretKey, options.Addresses, options.MaxConnections = key.AccessKey, key.SecretKey, []string{node.Address}, 2
		}))
	}
	return stores
}

func TestRevocationWaitsForPausedGateway(t *testing.T) {
	c, bucket, keys := startClusterWithSplitBucket(t)
	key, err := c.admin.CreateKey(t.Context(), "", map[string]adminapi.Right{bucket: adminapi.RightWrite})
	require.NoError(t, err)
	const revokedSuffix = "-revoked" // Of the keys that are written only after the revocation.
	var isRevoked atomic.Bool
	var rebooting sync.RWMutex // A put that the reboot interrupts would have an unknown outcome.
	c.isDenialExpected = true
	l := newLoad(t)
	for _, user := range c.openStoresWithKey(key) {
		putObject := func(suffix string) outcome {
			return c.writeObject(user, objectName{bucket, pickRandom(keys) + drawKey(c.getGeneration()) + suffix}, value{size: minValueSize}, "")
		}
		require.Equal(t, outcomeOK, putObject(""))
		l.addLoop(100*time.Millisecond, func() {
			if !isRevoked.Load() {
				putObject("")
				return
			}
			rebooting.RLock()
			defer rebooting.RUnlock()
			if result := putObject(revokedSuffix); result == outcomeDenied {
				c.countEvent("refusal of a revoked key")
			} else if result != outcomeRefused {
				c.addViolation("a put with a revoked key through %s returned %q", user.getName(), result)
			}
		})
	}
	paused := pickRandom(c.nodes)
	require.NoError(t, c.PauseNode(paused.ID))
	require.ErrorContains(t, c.admin.RevokeKey(t.Context(), key.AccessKey), paused.ID)
	require.NoError(t, c.ResumeNode(paused.ID))
	c.waitUntil(func(ctx context.Context) error { return c.admin.RevokeKey(ctx, key.AccessKey) })
	isRevoked.Store(true)
	time.Sleep(500 * time.Millisecond)
	rebooting.Lock()
	err = errors.Join(c.RebootNode(paused.ID), c.StartNode(paused.ID))
	rebooting.Unlock()
	require.NoError(t, err)
	time.Sleep(time.Second)
	l.stop()
	for name := range c.operations {
		if strings.HasSuffix(name.key, revokedSuffix) {
			require.Equal(t, absentETag, c.readObject(c.stores[1], name), name)
		}
	}
	c.requirePromises("refusal of a revoked key")
}
