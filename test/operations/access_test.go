package operations

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestRepeatedInitializationKeepsTheSystemBucketAndTheKey(t *testing.T) {
	c := startCluster(t, 6)
	before, addresses := c.showBucket(routing.SystemBucketName), c.File.ListAddresses()
	require.Len(t, before.Sources, 5)
	peerPool := c.openPoolWith(rpc.NewPeerCredentials(c.Secret))
	c.forEachIndex(len(addresses), func(index int) error {
		reply, err := adminapi.NewClient(peerPool, addresses[index:]).InitializeCluster(c.ctx, addresses[index/2:])
		if err == nil {
			assert.False(t, reply.IsCreated)
			assert.Equal(t, []string{c.File.AccessKey, c.File.SecretKey}, []string{reply.AccessKey, reply.SecretKey})
			assert.Len(t, reply.Nodes, 6)
		}
		return err
	})
	assert.Equal(t, before.History, c.showBucket(routing.SystemBucketName).History)
	c.requireCode(wire.CodeDenied, getError(c.admin.InitializeCluster(c.ctx, addresses)))
}

func TestKeysHaveOnlyTheirRights(t *testing.T) {
	c := startCluster(t, 3)
	c.createBuckets(2, 0)
	c.requireCode(wire.CodeInvalid, getError(c.admin.CreateKey(c.ctx, "", nil)))
	c.requireCode(wire.CodeInvalid, getError(c.admin.CreateKey(c.ctx, "", map[string]adminapi.Right{"clips": "owner"})))
	key, err := c.admin.CreateKey(c.ctx, "app", map[string]adminapi.Right{"bucket-000": adminapi.RightWrite, "clips": adminapi.RightAdmin})
	require.NoError(t, err)
	keys, err := c.admin.ListKeys(c.ctx)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	assert.Empty(t, keys[0].SecretKey+keys[1].SecretKey)

	pool := c.openPool(key.AccessKey, key.SecretKey)
	for _, address := range c.File.ListAddresses() { // Two of the three relay to the placer's node.
		limited := adminapi.NewClient(pool, []string{address})
		require.NoError(t, getError(limited.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "clips"})))
		buckets, err := limited.ListBuckets(c.ctx)
		require.NoError(t, err)
		require.Len(t, buckets, 2)
		assert.Equal(t, []string{"bucket-000", "clips"}, []string{buckets[0].Name, buckets[1].Name})
		require.NoError(t, limited.DeleteBucket(c.ctx, "clips"))
		for _, err := range []error{
			getError(limited.GetStatus(c.ctx, adminapi.StatusRequest{})),
			getError(limited.CreateKey(c.ctx, "", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightAdmin})),
			getError(limited.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "other"})),
			getError(limited.ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: "bucket-001"})),
			getError(limited.ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: routing.SystemBucketName})),
			getError(limited.MoveBucket(c.ctx, adminapi.MoveRequest{Name: "bucket-000", From: "node-1"})),
			getError(limited.DrainNode(c.ctx, adminapi.DrainRequest{NodeID: "node-1"})),
			limited.DeleteBucket(c.ctx, "bucket-000"),
			limited.ConfirmDisk(c.ctx, "node-1"),
		} {
			c.requireCode(wire.CodeDenied, err)
		}
	}

	c.requireCode(wire.CodePreconditionFailed, c.admin.RevokeKey(c.ctx, c.File.AccessKey))
	require.NoError(t, c.admin.RevokeKey(c.ctx, key.AccessKey))
	c.requireCode(wire.CodeNotFound, c.admin.RevokeKey(c.ctx, "unknown"))
	for _, address := range c.File.ListAddresses() {
		c.requireCode(wire.CodeDenied, getError(adminapi.NewClient(pool, []string{address}).ListBuckets(c.ctx)))
	}
}
