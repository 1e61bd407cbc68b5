package frontend_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// fixture is a cluster of four real nodes with one bucket that holds one key.
type fixture struct {
	cluster           *localcluster.Cluster
	pool              *rpc.Pool // Has every right.
	config            *routing.Config
	source, forwarder string
}

func startFixture(t *testing.T) *fixture {
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, Directory: t.TempDir(), NodeCount: 4})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	f := &fixture{cluster: cluster}
	f.pool = f.openPool(t, cluster.File.AccessKey, cluster.File.SecretKey)
	_, err = adminapi.NewClient(f.pool, cluster.File.ListAddresses()).CreateBucket(t.Context(), adminapi.CreateBucketRequest{Name: "clips"})
	require.NoError(t, err)
	dispatcher := dispatch.New(dispatch.Options{Transport: f.pool, Seeds: cluster.File.ListAddresses()})
	entry := dispatch.DescribeInlineBody([]byte("body"))
	entry.Key = "key"
	_, err = dispatcher.Write(t.Context(), "clips", &entry, []byte("body"), dispatch.WriteOptions{})
	require.NoError(t, err)
	f.config, err = dispatcher.GetConfig(t.Context(), "clips")
	require.NoError(t, err)
	for _, node := range cluster.File.Nodes {
		if f.config.FindSource(routing.NodeID(node.ID)) == nil {
			f.forwarder = node.Address
		}
	}
	f.source = f.config.Sources[0].Address
	return f
}

func (f *fixture) openPool(t *testing.T, accessKey, secretKey string) *rpc.Pool {
	credentials, err := rpc.NewClientCredentials(f.cluster.File.CACertificate, accessKey, secretKey)
	require.NoError(t, err)
	pool := rpc.NewPool(rpc.PoolOptions{Credentials: credentials})
	t.Cleanup(pool.Close)
	return pool
}

func (f *fixture) openPoolWithRights(t *testing.T, rights map[string]adminapi.Right) *rpc.Pool {
	key, err := adminapi.NewClient(f.pool, []string{f.source}).CreateKey(t.Context(), "test", rights)
	require.NoError(t, err)
	return f.openPool(t, key.AccessKey, key.SecretKey)
}

func sendRequest(t *testing.T, pool *rpc.Pool, address string, method rpc.Method, request wire.Message, body []byte) *wire.Status {
	response, err := wire.Call(t.Context(), pool, address, rpc.Request{Method: method, Header: wire.Encode(request), Body: body, Timeout: 10 * time.Second})
	require.NoError(t, err)
	status, _ := wire.DecodeResponse(response, nil)
	return status
}

func TestFrontend(t *testing.T) {
	f := startFixture(t)
	direct := wire.Target{PartitionID: f.config.PartitionID, ConfigVersion: f.config.Version}
	forwardable := direct
	forwardable.MayForward = true
	chunk := []byte("chunk")
	entry := dispatch.DescribeInlineBody(chunk)
	entry.Key = "key"

	t.Run("only a forwardable request is served by a node that is not a source", func(t *testing.T) {
		require.Equal(t, wire.CodeOK, sendRequest(t, f.pool, f.forwarder, wire.MethodGet, &wire.GetRequest{Target: forwardable, Key: "key"}, nil).Code)
		require.Equal(t, wire.CodeRedirect, sendRequest(t, f.pool, f.forwarder, wire.MethodGet, &wire.GetRequest{Target: direct, Key: "key"}, nil).Code)
	})

	t.Run("a stale client is handed the config, also with a failure", func(t *testing.T) {
		stale := wire.Target{PartitionID: f.config.PartitionID, MayForward: true}
		for _, address := range []string{f.source, f.forwarder} {
			for key, expected := range map[string]wire.Code{"key": wire.CodeOK, "absent": wire.CodeNotFound} {
				status := sendRequest(t, f.pool, address, wire.MethodGet, &wire.GetRequest{Target: stale, Key: key}, nil)
				require.Equal(t, expected, status.Code)
				require.Equal(t, f.config, status.Config)
				require.Nil(t, sendRequest(t, f.pool, address, wire.MethodGet, &wire.GetRequest{Target: forwardable, Key: key}, nil).Config)
			}
		}
	})

	t.Run("a request by name is answered with the config", func(t *testing.T) {
		unauthorized := f.openPoolWithRights(t, map[string]adminapi.Right{"other": adminapi.RightWrite})
		for _, address := range []string{f.source, f.forwarder} {
			for key, expected := range map[string]wire.Code{"key": wire.CodeOK, "absent": wire.CodeNotFound} {
				request := &wire.GetRequest{Target: wire.Target{MayForward: true}, Key: key}
				status := sendRequest(t, f.pool, address, wire.MethodGet, request, []byte("clips"))
				require.Equal(t, expected, status.Code)
				require.Equal(t, f.config, status.Config)
				require.Equal(t, wire.CodeNoSuchBucket, sendRequest(t, f.pool, address, wire.MethodGet, request, []byte("other")).Code)
				status = sendRequest(t, unauthorized, address, wire.MethodGet, request, []byte("clips"))
				require.Equal(t, wire.CodeDenied, status.Code)
				require.Nil(t, status.Config)
			}
		}
	})

	t.Run("a client cannot send a batch", func(t *testing.T) {
		request := &wire.GetBatchRequest{Target: direct, Queries: []wire.BatchQuery{{Key: "key"}}}
		require.Equal(t, wire.CodeDenied, sendRequest(t, f.pool, f.source, wire.MethodGetBatch, request, nil).Code)
	})

	t.Run("rights hold on a source and on a forwarder", func(t *testing.T) {
		reader := f.openPoolWithRights(t, map[string]adminapi.Right{"clips": adminapi.RightRead})
		unauthorized := f.openPoolWithRights(t, map[string]adminapi.Right{"other": adminapi.RightWrite})
		for method, test := range map[rpc.Method]struct {
			request           wire.Message
			expectedForReader wire.Code
		}{
			wire.MethodLookup:     {&wire.LookupRequest{PartitionID: f.config.PartitionID}, wire.CodeOK},
			wire.MethodGet:        {&wire.GetRequest{Target: forwardable, Key: "key"}, wire.CodeOK},
			wire.MethodGetChunk:   {&wire.GetChunkRequest{Target: forwardable, Key: "key"}, wire.CodeMissingChunk},
			wire.MethodList:       {&wire.ListRequest{Target: forwardable, Limit: 1}, wire.CodeOK},
			wire.MethodToken:      {&wire.TokenRequest{Target: forwardable, Key: "key"}, wire.CodeDenied},
			wire.MethodPut:        {&wire.PutRequest{Target: forwardable, Entry: entry}, wire.CodeDenied},
			wire.MethodPutChunk:   {&wire.PutChunkRequest{Target: forwardable, Key: "key", Checksum: object.ComputeChecksum(chunk)}, wire.CodeDenied},
			wire.MethodChunkToken: {&wire.ChunkTokenRequest{Target: forwardable, Key: "key"}, wire.CodeDenied},
		} {
			for _, address := range []string{f.source, f.forwarder} {
				require.Equal(t, test.expectedForReader, sendRequest(t, reader, address, method, test.request, chunk).Code, "method %d", method)
				status := sendRequest(t, unauthorized, address, method, test.request, chunk)
				require.Equal(t, wire.CodeDenied, status.Code, "method %d", method)
				require.Nil(t, status.Config)
			}
		}
		system := wire.Target{PartitionID: routing.SystemBucketID, MayForward: true}
		for _, address := range f.cluster.File.ListAddresses() {
			require.Equal(t, wire.CodeDenied, sendRequest(t, f.pool, address, wire.MethodList, &wire.ListRequest{Target: system, Limit: 1}, nil).Code)
		}
	})

	t.Run("temporary credentials hold on a source and on a forwarder", f.testGrants)

	t.Run("invalid input is refused with its cause", func(t *testing.T) {
		for _, test := range []struct {
			method   rpc.Method
			request  wire.Message
			expected string
		}{
			{wire.MethodGet, &wire.GetRequest{Target: forwardable}, "key is empty"},
			{wire.MethodGet, &wire.GetRequest{Target: forwardable, Key: object.UploadPrefix}, "0xFF"},
			{wire.MethodGet, &wire.GetRequest{Target: forwardable, Key: "key", Range: object.Range{Length: -1}}, "negative"},
			{wire.MethodList, &wire.ListRequest{Target: forwardable}, "list limit is 0"},
			{wire.MethodList, &wire.ListRequest{Target: forwardable, Prefix: object.HiddenPrefix, Limit: 1}, "0xFF"},
			{wire.MethodToken, &wire.TokenRequest{Target: forwardable, Key: "key", Condition: wire.Condition{Kind: 99}}, "condition kind 99"},
			{wire.MethodPut, &wire.PutRequest{Target: forwardable, Entry: entry}, "token"},
			{wire.MethodPutChunk, &wire.PutChunkRequest{Target: forwardable, Key: "key"}, "checksum"},
		} {
			for _, address := range []string{f.source, f.forwarder} {
				status := sendRequest(t, f.pool, address, test.method, test.request, chunk)
				require.Equal(t, wire.CodeInvalid, status.Code)
				require.Contains(t, status.Message, test.expected)
			}
		}
	})

	t.Run("replies name a silent source", func(t *testing.T) {
		require.NoError(t, f.cluster.PauseNode(string(f.config.Sources[2].NodeID)))
		var hints *wire.Hints
		for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline) && (hints == nil || hints.Unreachable != routing.NewSet(2)); {
			hints = sendRequest(t, f.pool, f.source, wire.MethodGet, &wire.GetRequest{Target: direct, Key: "key"}, nil).Hints
		}
		require.NotNil(t, hints)
		require.Equal(t, routing.NewSet(2), hints.Unreachable)
	})
}
