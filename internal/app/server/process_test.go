package server_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	neturl "net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	bucketName  = "clips"
	waitTimeout = 30 * time.Second
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

// testCluster has three nodes and one bucket.
type testCluster struct {
	*localcluster.Cluster
	admin      *adminapi.Client
	dispatcher *dispatch.Dispatcher
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	options.Binary, options.NodeCount = cmp.Or(options.Binary, binaryPath), 3
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	poolOptions, err := cluster.File.NewPoolOptions()
	require.NoError(t, err)
	pool, addresses := rpc.NewPool(poolOptions), cluster.File.ListAddresses()
	t.Cleanup(pool.Close)
	c := &testCluster{cluster, adminapi.NewClient(pool, addresses), dispatch.New(dispatch.Options{Transport: pool, Seeds: addresses})}
	_, err = c.admin.CreateBucket(t.Context(), adminapi.CreateBucketRequest{Name: bucketName})
	require.NoError(t, err)
	return c
}

func (c *testCluster) putObject(ctx context.Context, key string, body []byte) error {
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = key
	_, err := c.dispatcher.Write(ctx, bucketName, &entry, body, dispatch.WriteOptions{})
	return err
}

// newS3Client returns a client that does not retry. transport may be nil.
func (c *testCluster) newS3Client(t *testing.T, nodeIndex int, transport http.RoundTripper) *minio.Client {
	client, err := minio.New(strings.TrimPrefix(c.File.Nodes[nodeIndex].S3Endpoint, "http://"), &minio.Options{Region: "us-east-1",
		Creds: credentials.NewStaticV4(c.File.AccessKey, c.File.SecretKey, ""), Secure: transport != nil, Transport: transport, MaxRetries: 1})
	require.NoError(t, err)
	return client
}

// fetchURL sends a GET, with basic authentication if user holds a name and a password. A failure has status code 0.
func fetchURL(url string, user ...string) (statusCode int, body string) {
	if len(user) > 0 {
		url = strings.Replace(url, "://", "://"+neturl.UserPassword(user[0], user[1]).String()+"@", 1)
	}
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	var completedCount atomic.Int64
	var isDone atomic.Bool
	var clients errgroup.Group
	for clientIndex := range 8 {
		clients.Go(func() error {
			for iteration := 0; !isDone.Load(); iteration++ {
				key, body := fmt.Sprint("key-", clientIndex), fmt.Append(nil, iteration)
				if err := cluster.putObject(t.Context(), key, body); err != nil {
					return err
				}
				found, err := cluster.dispatcher.Get(t.Context(), bucketName, key, dispatch.GetOptions{})
				if err != nil {
					return err
				}
				if !bytes.Equal(found.Body, body) {
					return fmt.Errorf("%s holds %s, expected %s", key, found.Body, body)
				}
				completedCount.Add(1)
			}
			return nil
		})
	}
	waitForTraffic := func() {
		targetCount := completedCount.Load() + 200
		assert.Eventually(t, func() bool { return completedCount.Load() > targetCount }, waitTimeout, time.Millisecond)
	}
	for _, node := range cluster.File.Nodes {
		waitForTraffic()
		require.NoError(t, cluster.StopNode(node.ID))
		require.NoError(t, cluster.StartNode(node.ID))
		require.NoError(t, cluster.WaitForReady(t.Context(), node.ID))
	}
	waitForTraffic()
	isDone.Store(true)
	require.NoError(t, clients.Wait())
}

func TestShutdownFailsReadinessAndFinishesUpload(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{ServerArguments: []string{"--shutdown-delay=1s", "--shutdown-timeout=15s"}})
	node, content := cluster.File.Nodes[0], make([]byte, 2<<20)
	reader, writer := io.Pipe()
	var group errgroup.Group
	group.Go(func() error {
		_, err := cluster.newS3Client(t, 0, nil).PutObject(t.Context(), bucketName, "slow", reader, int64(len(content)), minio.PutObjectOptions{})
		return errors.Join(err, reader.Close())
	})
	_, err := writer.Write(content[:1<<20])
	require.NoError(t, err)

	group.Go(func() error { return cluster.StopNode(node.ID) })
	require.Eventually(t, func() bool {
		_, body := fetchURL(node.AdminEndpoint + "/readyz")
		return body == "shutting down\n"
	}, waitTimeout, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		statusCode, _ := fetchURL(node.S3Endpoint)
		return statusCode == 0
	}, waitTimeout, 10*time.Millisecond, "the S3 port closes after the delay")
	_, err = writer.Write(content[1<<20:])
	require.NoError(t, errors.Join(err, writer.Close(), group.Wait()))
	found, err := cluster.dispatcher.Get(t.Context(), bucketName, "slow", dispatch.GetOptions{IsHeadOnly: true})
	require.NoError(t, err)
	require.EqualValues(t, len(content), found.Entry.Size)
}

func TestAdminPort(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{ServerArguments: []string{"--log-level=debug"}})
	file, endpoint := cluster.File, cluster.File.Nodes[0].AdminEndpoint
	_, err := cluster.newS3Client(t, 0, nil).PutObject(t.Context(), bucketName, "key", strings.NewReader("x"), 1, minio.PutObjectOptions{})
	require.NoError(t, err)

	writerKey, err := cluster.admin.CreateKey(t.Context(), "", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightWrite})
	require.NoError(t, err)
	for _, user := range [][]string{nil, {file.AccessKey, "wrong"}, {writerKey.AccessKey, writerKey.SecretKey}} {
		for _, path := range []string{"/debug/pprof/heap", "/metrics/buckets", "/metrics/cluster/buckets"} {
			statusCode, _ := fetchURL(endpoint+path, user...)
			require.Equal(t, http.StatusUnauthorized, statusCode, path)
		}
	}
	statusCode, _ := fetchURL(endpoint+"/debug/pprof/heap", file.AccessKey, file.SecretKey)
	require.Equal(t, http.StatusOK, statusCode)

	_, nodeMetrics := fetchURL(endpoint + "/metrics")
	_, clusterMetrics := fetchURL(endpoint + "/metrics/cluster")
	require.Contains(t, nodeMetrics, `reelstore_requests_total{code="200",operation="PutObject",outcome="ok",protocol="s3"} 1`)
	for _, stage := range []string{"peer_receive", "peer_round", "fsync"} {
		require.Regexp(t, `reelstore_request_stage_seconds_count\{stage="`+stage+`"\} [1-9]`, nodeMetrics)
	}
	require.Contains(t, nodeMetrics, "go_sched_latencies_seconds_count")
	require.Contains(t, clusterMetrics, `reelstore_cluster_nodes{state="up"} 3`)
	require.NotContains(t, nodeMetrics+clusterMetrics, bucketName)
	for path, expected := range map[string]string{"/metrics/buckets": `reelstore_bucket_latency_p99_seconds{bucket="` + bucketName + `",kind="write"}`,
		"/metrics/cluster/buckets": `reelstore_cluster_bucket_bytes{bucket="` + bucketName + `"}`} {
		_, bucketMetrics := fetchURL(endpoint+path, file.AccessKey, file.SecretKey)
		require.Contains(t, bucketMetrics, expected)
		require.NotRegexp(t, `(?m)^\w+ `, bucketMetrics, "a series of the open paths is repeated")
	}
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	for _, metricName := range regexp.MustCompile(`reelstore_\w+`).FindAllString(string(alerts), -1) {
		require.Regexp(t, "\n"+metricName+"[ {]", nodeMetrics+clusterMetrics, "an alert uses a metric that does not exist")
	}

	log, err := os.ReadFile(cluster.GetLogPath("node-1"))
	require.NoError(t, err)
	for _, secret := range []string{file.SecretKey, writerKey.SecretKey, cluster.Secret.Format()} {
		require.NotContains(t, string(log)+nodeMetrics, secret)
	}
}

// restartWithHTTPS restarts the first node with a certificate that the returned client trusts.
func (c *testCluster) restartWithHTTPS(t *testing.T) (*http.Client, *os.Process) {
	issuer := httptest.NewTLSServer(nil) // It provides a certificate for 127.0.0.1, and a client that trusts it.
	t.Cleanup(issuer.Close)
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "tls.pem")
	require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	node := c.File.Nodes[0]
	require.NoError(t, c.StopNode(node.ID))
	process := exec.CommandContext(t.Context(), node.Command[0], append(node.Command[1:], "--tls-cert-file", path, "--tls-key-file", path)...)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	require.Eventually(t, func() bool {
		response, err := issuer.Client().Get(strings.Replace(node.AdminEndpoint, "http:", "https:", 1) + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, waitTimeout, 10*time.Millisecond)
	return issuer.Client(), process.Process
}

func TestHTTPSUsesTheOperatorsCertificate(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	client, _ := cluster.restartWithHTTPS(t)
	_, err := cluster.newS3Client(t, 0, client.Transport).PutObject(t.Context(), bucketName, "key", strings.NewReader("x"), 1, minio.PutObjectOptions{})
	require.NoError(t, err)
	_, err = cluster.newS3Client(t, 0, nil).StatObject(t.Context(), bucketName, "key", minio.StatObjectOptions{})
	require.Error(t, err, "plain HTTP is not served")
}
