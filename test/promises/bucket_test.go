package promises

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A gateway whose copy of the directory still holds the public bucket follows the name to the private one.
func TestPrivateBucketInheritsNoAnonymousAccess(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	owner := c.openS3(c.nodes[0])
	getStatus := func(method, url string) int {
		request, err := http.NewRequestWithContext(ctx, method, url, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for index, access := range []struct{ method, path string }{{http.MethodGet, "/key"}, {http.MethodGet, ""}, {http.MethodHead, ""}} {
		name, written := objectName{fmt.Sprint("recreated-", index), "key"}, &value{size: minValueSize}
		// The other nodes learn of the bucket only from the directory.
		creation := adminapi.CreateBucketRequest{Name: name.bucket, NodeIDs: []routing.NodeID{"node-1", "node-2", "node-3"}}
		_, err := c.admin.CreateBucket(ctx, creation)
		require.NoError(t, err)
		_, err = owner.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &name.bucket, ACL: types.BucketCannedACLPublicRead})
		require.NoError(t, err)
		for _, node := range c.nodes {
			_, err := c.openS3(node).GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: &name.bucket}) // Refreshes the node's directory.
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, getStatus(http.MethodGet, node.S3Endpoint+"/"+name.bucket))
		}
		require.Equal(t, outcomeOK, owner.deleteBucket(ctx, name.bucket))
		_, err = c.admin.CreateBucket(ctx, creation)
		require.NoError(t, err)
		require.Equal(t, outcomeOK, owner.putObject(ctx, name, written, written.generateBody(), ""))
		for _, node := range c.nodes {
			url := node.S3Endpoint + "/" + name.bucket + access.path
			assert.Equal(t, http.StatusForbidden, getStatus(access.method, url), "anonymous %s %s", access.method, url)
		}
	}
}

// A node whose copy of the directory lags resolves the name in a phone's first request to the deleted bucket.
func TestFirstRequestFindsRecreatedBucket(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	creation := adminapi.CreateBucketRequest{Name: "recreated", NodeIDs: []routing.NodeID{"node-1", "node-2", "node-3"}}
	for range 5 {
		_, err := c.admin.CreateBucket(ctx, creation)
		require.NoError(t, err)
		for _, node := range c.nodes {
			phone := c.openPhone()
			phone.options.Addresses = []string{node.Address}
			_, _, result := phone.getObject(ctx, objectName{creation.Name, "key"}, 0)
			require.Equal(t, outcomeNotFound, result, node.ID)
		}
		require.NoError(t, c.admin.DeleteBucket(ctx, creation.Name))
	}
}

// delayingTransport answers the first request for operation with a timeout and keeps it, as a paused node does.
type delayingTransport struct {
	rpc.Transport
	operation string
	delayed   *rpc.Request
}

func (d *delayingTransport) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	var envelope adminapi.Envelope
	if _, err := envelope.UnmarshalMsg(request.Header); err != nil || envelope.Operation != d.operation || d.delayed != nil {
		d.Transport.Send(address, request, done)
		return
	}
	d.delayed = &request
	done(rpc.Response{}, rpc.ErrTimeout)
}

// delayFirstAttempt returns a client whose first attempt of operation is executed only when deliver is called.
func (c *testCluster) delayFirstAttempt(operation string) (admin *adminapi.Client, deliver func()) {
	transport := &delayingTransport{Transport: c.pool, operation: operation}
	return adminapi.NewClient(transport, c.GetFile().ListAddresses()), func() {
		_, err := wire.Call(c.t.Context(), c.pool, c.nodes[0].Address, *transport.delayed)
		require.NoError(c.t, err)
	}
}

func TestRepeatedBucketChangeTakesEffectOnce(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	user, written := c.stores[1], &value{size: minValueSize}
	getOutcome := func(bucket string) outcome {
		_, result := user.listObjects(ctx, bucket, "", "")
		return result
	}
	t.Run("a late deletion spares the next bucket of that name", func(t *testing.T) {
		admin, deliver := c.delayFirstAttempt(adminapi.OperationDeleteBucket)
		require.Equal(t, outcomeOK, user.createBucket(ctx, "deleted"))
		require.NoError(t, admin.DeleteBucket(ctx, "deleted"))
		require.Equal(t, outcomeOK, user.createBucket(ctx, "deleted"))
		deliver()
		require.Equal(t, outcomeOK, getOutcome("deleted"))
	})
	t.Run("a late creation does not undo a deletion", func(t *testing.T) {
		admin, deliver := c.delayFirstAttempt(adminapi.OperationCreateBucket)
		_, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: "created"})
		require.NoError(t, err)
		for range 2 {
			require.Equal(t, outcomeOK, user.deleteBucket(ctx, "created"))
			deliver()
			require.Equal(t, outcomeNoBucket, getOutcome("created"))
			require.Equal(t, outcomeOK, user.createBucket(ctx, "created"))
		}
	})
	t.Run("a creation does not succeed on another client's bucket", func(t *testing.T) {
		admin, _ := c.delayFirstAttempt(adminapi.OperationCreateBucket)
		require.Equal(t, outcomeOK, user.createBucket(ctx, "taken"))
		_, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: "taken"})
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(err))
	})
	t.Run("a deletion that can still take effect is not refused", func(t *testing.T) {
		admin, _ := c.delayFirstAttempt(adminapi.OperationDeleteBucket)
		require.Equal(t, outcomeOK, user.createBucket(ctx, "filled"))
		require.Equal(t, outcomeOK, user.putObject(ctx, objectName{"filled", "key"}, written, written.generateBody(), ""))
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(admin.DeleteBucket(ctx, "filled")))
	})
}
