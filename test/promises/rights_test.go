package promises

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// openPoolWithRight returns the pool of a new key that has right on bucket, and no other.
func (c *testCluster) openPoolWithRight(bucket string, right adminapi.Right) *rpc.Pool {
	key, err := c.admin.CreateKey(c.t.Context(), "", map[string]adminapi.Right{bucket: right})
	require.NoError(c.t, err)
	file := *c.GetFile()
	file.AccessKey, file.SecretKey = key.AccessKey, key.SecretKey
	options, err := file.NewPoolOptions()
	require.NoError(c.t, err)
	pool := rpc.NewPool(options)
	c.t.Cleanup(pool.Close)
	return pool
}

func (c *testCluster) sendRequest(pool *rpc.Pool, address string, method rpc.Method, request, reply wire.Message) error {
	response, err := wire.Call(c.t.Context(), pool, address, rpc.Request{Method: method, Header: wire.Encode(request), Timeout: callTimeout})
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	return err
}

// Only a put with a valid token reaches the non-blocking path, which checks the right by itself.
func TestTokenGrantsNoRightToWrite(t *testing.T) {
	c := startCluster(t)
	config, err := c.admin.CreateBucket(t.Context(), adminapi.CreateBucketRequest{Name: bucketNames[0]})
	require.NoError(t, err)
	reader, source := c.openPoolWithRight(config.Name, adminapi.RightRead), config.Sources[0].Address
	put := &wire.PutRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version, MayForward: true},
		Entry: object.Entry{Key: "key", IsTombstone: true}}
	tokenRequest := &wire.TokenRequest{Target: put.Target, Key: put.Entry.Key, Digest: put.Entry.ComputeDigest(nil)}
	require.NoError(t, c.sendRequest(c.pool, source, wire.MethodToken, tokenRequest, &put.Token))
	require.Equal(t, wire.CodeDenied, wire.GetCode(c.sendRequest(reader, source, wire.MethodPut, put, nil)))
	require.NoError(t, c.sendRequest(c.pool, source, wire.MethodPut, put, nil))
}

func TestPrefetchRevealsOnlyBucketsOfTheKey(t *testing.T) {
	c := startCluster(t)
	c.createBuckets()
	node, public := c.nodes[0], &bucketNames[1]
	_, err := c.openS3(node).PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: public, ACL: types.BucketCannedACLPublicRead})
	require.NoError(t, err)
	for _, bucket := range bucketNames {
		_, err = c.openS3(node).GetBucketAcl(t.Context(), &s3.GetBucketAclInput{Bucket: &bucket}) // Refreshes the node's directory.
		require.NoError(t, err)
	}
	reader := c.openPoolWithRight(bucketNames[0], adminapi.RightRead)
	var names []string
	for partition := range uint8(wire.NameShardCount) {
		var reply wire.PrefetchReply
		require.NoError(t, c.sendRequest(reader, node.Address, wire.MethodPrefetch, &wire.PrefetchRequest{Shard: partition}, &reply))
		for _, config := range reply.Configs {
			names = append(names, config.Name)
		}
	}
	require.Equal(t, bucketNames[:1], names)
}
