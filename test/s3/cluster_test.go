// Package s3test runs S3 clients against a cluster of real processes.
package s3test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const region = "us-east-1"

// The tests share one cluster, and run one at a time. They never stop gateway, the node that clients call.
var (
	binary      string
	cluster     *localcluster.Cluster
	adminClient *adminapi.Client
	gateway     clusterfile.Node
	bucketCount atomic.Int64
)

func TestMain(m *testing.M) {
	options := localcluster.Options{ServerArguments: []string{"--discard-grace", "1s", "--cache-size", "64MiB"}}
	os.Exit(localcluster.RunTestsOnCluster(m, options, prepareCluster))
}

func prepareCluster(started *localcluster.Cluster, binaryPath string) error {
	cluster, binary = started, binaryPath
	poolOptions, err := cluster.File.NewPoolOptions()
	if err != nil {
		return err
	}
	adminClient, gateway = adminapi.NewClient(rpc.NewPool(poolOptions), cluster.File.ListAddresses()), cluster.File.Nodes[0]
	return nil
}

func newSDKClient(modify ...func(*s3.Options)) *s3.Client {
	file := cluster.GetFile()
	return s3.New(s3.Options{Region: region, BaseEndpoint: &gateway.S3Endpoint, UsePathStyle: true,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		DisableLogOutputChecksumValidationSkipped: true,
		Credentials: credentials.NewStaticCredentialsProvider(file.AccessKey, file.SecretKey, "")}, modify...)
}

func createBucket(t *testing.T) string {
	name := fmt.Sprintf("bucket-%d", bucketCount.Add(1))
	_, err := newSDKClient().CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
	require.NoError(t, err)
	return name
}

func createData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(data)
	return data
}

// findProgram ends the test if the program is not installed.
func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		skipOutsideCI(t, name+" is not on PATH")
	}
	return path
}

// skipOutsideCI fails in CI, which installs every program that the tests need.
func skipOutsideCI(t *testing.T, reason string) {
	require.Empty(t, os.Getenv("CI"), reason)
	t.Skip(reason)
}

func listSources(bucket string) (nodeIDs []routing.NodeID, err error) {
	shown, err := adminClient.ShowBucket(context.Background(), adminapi.ShowBucketRequest{Name: bucket})
	if err != nil {
		return nil, err
	}
	for _, source := range shown.Sources {
		nodeIDs = append(nodeIDs, source.NodeID)
	}
	return nodeIDs, nil
}

// moveSource moves a random source of bucket, other than the one on pinned, to a random node.
func moveSource(bucket string, pinned routing.NodeID) error {
	sources, err := listSources(bucket)
	if err != nil {
		return err
	}
	var destinations []routing.NodeID
	for _, node := range cluster.GetFile().Nodes {
		if !slices.Contains(sources, routing.NodeID(node.ID)) {
			destinations = append(destinations, routing.NodeID(node.ID))
		}
	}
	sources = slices.DeleteFunc(sources, func(id routing.NodeID) bool { return id == pinned })
	started, err := adminClient.MoveBucket(context.Background(),
		adminapi.MoveRequest{Name: bucket, From: sources[rand.N(len(sources))], To: destinations[rand.N(len(destinations))]})
	if err == nil {
		_, err = adminClient.WaitForMove(context.Background(), started, nil)
	}
	return err
}

// selectKillableSource returns a source of bucket that a test may kill.
func selectKillableSource(t *testing.T, bucket string) routing.NodeID {
	sources, err := listSources(bucket)
	require.NoError(t, err)
	return sources[slices.IndexFunc(sources, func(id routing.NodeID) bool { return string(id) != gateway.ID })]
}

func restartNode(t *testing.T, nodeID routing.NodeID) {
	if !cluster.IsNodeRunning(string(nodeID)) {
		require.NoError(t, cluster.StartNode(string(nodeID)))
		require.NoError(t, cluster.WaitForReady(context.Background(), string(nodeID)))
	}
}

// startFaults moves bucket continuously until the test ends, and kills one of its sources once the first move has
// committed. The killed node remains a source, so every later operation needs both others.
func startFaults(t *testing.T, bucket string) {
	killedNodeID := selectKillableSource(t, bucket)
	moveCount, stopped := 0, make(chan struct{})
	go func() {
		defer close(stopped)
		for ; (t.Context().Err() == nil || moveCount == 0) && assert.NoError(t, moveSource(bucket, killedNodeID)); moveCount++ {
			if moveCount == 0 {
				assert.NoError(t, cluster.KillNode(string(killedNodeID)))
			}
		}
	}()
	t.Cleanup(func() {
		<-stopped
		t.Logf("%d moves committed, and %s was killed after the first", moveCount, killedNodeID)
		restartNode(t, killedNodeID)
	})
}
