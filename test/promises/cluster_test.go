// Package promises checks the store's promises on real processes, with a recorder and a checker of its own.
package promises

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// waitTimeout is the time that promise 5 allows after failures heal.
	waitTimeout = time.Minute
	// callTimeout ends a call to a paused S3 gateway.
	callTimeout = 5 * time.Second
)

var (
	builtBinary     string
	serverCoreCount = flag.Int("server-cores", 1, "GOMAXPROCS of each server; from 3, its event loop uses several threads")
	testedBinary    = flag.String("binary", "", "the reelstore executable to test, such as one built with -race; the default is built from this tree")
)

func getTestedBinary() string { return cmp.Or(*testedBinary, builtBinary) }

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &builtBinary)) }

// testCluster is a set of servers and their clients.
type testCluster struct {
	*localcluster.Cluster
	*recorder
	t        *testing.T
	binary   string
	nodes    []clusterfile.Node
	pool     *rpc.Pool
	peerPool *rpc.Pool
	admin    *adminapi.Client
	stores   []store
	observer configObserver
	// seeds are the addresses from which new Go clients start.
	seeds []string
	// maxMoveDelay bounds the time between two commands of one operator of the mixed load.
	maxMoveDelay time.Duration
	// delayUnit scales the time between two operations of one client of the mixed load.
	delayUnit time.Duration
	// isDenialExpected is set by a test that revokes a key.
	isDenialExpected bool
	// healthWait is locked while a fault waits for healthy buckets.
	healthWait sync.RWMutex
}

func startCluster(t *testing.T) *testCluster { return startClusterOf(t, getTestedBinary(), 6) }

func startClusterOf(t *testing.T, binary string, nodeCount int) *testCluster {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binary, NodeCount: nodeCount,
		Environment:     []string{fmt.Sprint("GOMAXPROCS=", *serverCoreCount)},
		ServerArguments: []string{"--discard-grace=100ms", "--abort-timeout=2s", "--cache-size=32MiB"},
		OnExit:          func(nodeID string, reason error) { t.Errorf("%s exited: %v", nodeID, reason) }})
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster, recorder: newRecorder(), t: t, binary: binary, nodes: cluster.GetFile().Nodes,
		observer: configObserver{configs: map[wire.Fence]*routing.Config{}}, maxMoveDelay: 200 * time.Millisecond, delayUnit: 10 * time.Millisecond}
	t.Cleanup(func() {
		if t.Failed() {
			c.PrintLogs(t.Logf, 8000)
		}
		require.NoError(t, cluster.Destroy())
	})
	poolOptions, err := cluster.GetFile().NewPoolOptions()
	require.NoError(t, err)
	c.pool = rpc.NewPool(poolOptions)
	t.Cleanup(c.pool.Close)
	c.peerPool = rpc.NewPool(rpc.PoolOptions{Credentials: rpc.NewPeerCredentials(c.Secret)})
	t.Cleanup(c.peerPool.Close)
	c.openClients(cluster.GetFile().ListAddresses())
	return c
}

// getNode returns the node with its current addresses.
func (c *testCluster) getNode(nodeID string) clusterfile.Node {
	nodes := c.GetFile().Nodes
	return nodes[slices.IndexFunc(nodes, func(node clusterfile.Node) bool { return node.ID == nodeID })]
}

// openClients replaces c.admin and c.stores.
func (c *testCluster) openClients(seeds []string) {
	c.seeds, c.admin, c.stores = seeds, adminapi.NewClient(c.pool, seeds), nil
	for index, node := range c.nodes {
		c.stores = append(c.stores, c.openS3(node), c.openNative(fmt.Sprint("native-", index), func(options *client.Options) {
			options.MaxConnections = 2 * (index % 2) // With a full pool, nodes forward for the client.
		}))
	}
}

func (c *testCluster) openNative(name string, modify func(*client.Options)) nativeStore {
	options, err := client.LoadOptions(c.FilePath)
	require.NoError(c.t, err)
	options.Addresses = c.seeds
	modify(&options)
	opened, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = opened.Close() })
	return nativeStore{opened, name}
}

func (c *testCluster) openS3(node clusterfile.Node) s3Store {
	file := c.GetFile()
	// The dialer follows a change of the node's ports, as a DNS name would.
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(c.getNode(node.ID).S3Endpoint, "http://"))
		}
	})
	return s3Store{name: "s3-" + node.ID, Client: s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: &node.S3Endpoint, UsePathStyle: true, HTTPClient: httpClient,
		Retryer: aws.NopRetryer{}, Credentials: credentials.NewStaticCredentialsProvider(file.AccessKey, file.SecretKey, "")})}
}

func pickRandom[Item any](items []Item) Item { return items[rand.N(len(items))] }

func (c *testCluster) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, c.binary, append(arguments, "--cluster", c.FilePath)...).CombinedOutput(); err != nil {
		return fmt.Errorf("reelstore %v: %w: %s", arguments, err, output)
	}
	return nil
}

// waitUntil fails the test unless check succeeds within waitTimeout.
func (c *testCluster) waitUntil(check func(context.Context) error) {
	c.t.Helper()
	require.NoError(c.t, clock.WaitUntil(c.t.Context(), waitTimeout, 20*time.Millisecond, check))
}

// checkHealth returns an error unless every bucket, the system bucket included, has one of accepted.
func (c *testCluster) checkHealth(ctx context.Context, accepted ...adminapi.Health) error {
	buckets, err := c.admin.ListBuckets(ctx)
	if err != nil {
		return err
	}
	system, err := c.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: routing.SystemBucketName})
	if err != nil {
		return err
	}
	for _, bucket := range append(buckets, adminapi.BucketSummary{Name: system.Name, Condition: system.Condition}) {
		if !slices.Contains(accepted, bucket.Health) {
			return fmt.Errorf("bucket %s is %s: %s", bucket.Name, bucket.Health, bucket.Reason)
		}
	}
	return nil
}
