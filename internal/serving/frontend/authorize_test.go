package frontend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (f *fixture) openPoolWithGrant(t *testing.T, grant auth.Grant) *rpc.Pool {
	file := f.cluster.GetFile()
	grant.ParentKey = file.AccessKey
	issued, err := auth.IssueCredentials(grant, file.SecretKey, time.Hour)
	require.NoError(t, err)
	credentials, err := rpc.NewClientCredentials(file.CACertificate, issued.AccessKey, issued.SecretKey)
	require.NoError(t, err)
	credentials, err = credentials.WithSessionToken(issued.SessionToken)
	require.NoError(t, err)
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
	t.Cleanup(pool.Close)
	return pool
}

// testGrants sends each method with credentials whose parent has every right.
func (f *fixture) testGrants(t *testing.T) {
	pools := map[string]*rpc.Pool{
		"reader":       f.openPoolWithGrant(t, auth.Grant{Bucket: "clips", Prefix: "ke", MayRead: true}),
		"uploader":     f.openPoolWithGrant(t, auth.Grant{Bucket: "clips", Prefix: "ke", MayUpload: true}),
		"other prefix": f.openPoolWithGrant(t, auth.Grant{Bucket: "clips", Prefix: "key/", MayRead: true, MayUpload: true}),
		"other bucket": f.openPoolWithGrant(t, auth.Grant{Bucket: "other", MayRead: true, MayUpload: true}),
	}
	target, body := wire.Target{PartitionID: f.config.PartitionID, ConfigVersion: f.config.Version, MayForward: true}, []byte("body")
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = "key"
	publicEntry := entry
	publicEntry.Attributes = []object.Attribute{{Name: object.ACLAttribute, Value: object.PublicReadACL}}
	for _, test := range []struct {
		method      rpc.Method
		request     wire.Message
		body        []byte
		allowedPool string
	}{
		{wire.MethodGet, &wire.GetRequest{Target: target, Key: "key"}, nil, "reader"},
		{wire.MethodGet, &wire.GetRequest{Target: wire.Target{MayForward: true}, Key: "key"}, []byte("clips"), "reader"},
		{wire.MethodGetChunk, &wire.GetChunkRequest{Target: target, Key: "key"}, nil, "reader"},
		{wire.MethodGetVersion, &wire.GetVersionRequest{Target: target, Key: "key"}, nil, "reader"},
		{wire.MethodList, &wire.ListRequest{Target: target, Prefix: "key", Limit: 1}, nil, "reader"},
		{wire.MethodList, &wire.ListRequest{Target: target, Prefix: "key", Limit: 1, IncludeVersions: true}, nil, "reader"},
		{wire.MethodList, &wire.ListRequest{Target: target, Prefix: "k", StartAfter: "key/", Limit: 1}, nil, ""},
		{wire.MethodWatch, &wire.WatchRequest{Target: target, Prefix: "key"}, nil, "reader"},
		{wire.MethodWatch, &wire.WatchRequest{Target: target, IncludesArchive: true}, nil, ""},
		{wire.MethodToken, &wire.TokenRequest{Target: target, Key: "key"}, nil, "uploader"},
		{wire.MethodToken, &wire.TokenRequest{Target: target, Key: "key", Write: wire.WriteTombstone}, nil, ""},
		{wire.MethodPut, &wire.PutRequest{Target: target, Entry: entry}, body, "uploader"},
		{wire.MethodPut, &wire.PutRequest{Target: target, Entry: object.Entry{Key: "key", IsTombstone: true}}, nil, ""},
		{wire.MethodPut, &wire.PutRequest{Target: target, Entry: publicEntry}, body, ""},
		{wire.MethodChunkToken, &wire.ChunkTokenRequest{Target: target, Key: "key"}, nil, "uploader"},
		{wire.MethodPutChunk, &wire.PutChunkRequest{Target: target, Key: "key", Checksum: entry.Checksum}, body, "uploader"},
		{wire.MethodRenewBlob, &wire.RenewBlobRequest{Target: target, Renewal: wire.BlobRenewal{Key: "key"}}, nil, "uploader"},
		{wire.MethodChangeVersion, &wire.ChangeVersionRequest{Target: target, Key: "key", Action: wire.TagVersion}, nil, ""},
		{wire.MethodExport, &wire.ExportRequest{Target: target, BucketID: f.config.GetBucketID(), Key: "key"}, nil, ""},
		{wire.MethodGetBatch, &wire.GetBatchRequest{Target: target, Queries: []wire.BatchQuery{{Key: "key"}}}, nil, ""},
		{wire.MethodInspect, &wire.InspectRequest{PartitionID: target.PartitionID, Prefix: "key", Limit: 1}, nil, ""},
		{wire.MethodAdmin, &adminapi.Envelope{Operation: adminapi.OperationListNames}, []byte("{}"), ""},
	} {
		for name, pool := range pools {
			for _, address := range []string{f.source, f.forwarder} {
				status := sendRequest(t, pool, address, test.method, test.request, test.body)
				require.Equal(t, name != test.allowedPool, status.Code == wire.CodeDenied, "%s sends %#v: %v", name, test.request, status)
			}
		}
	}
}
