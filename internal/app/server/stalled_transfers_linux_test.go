package server_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/s3"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func readPeakMemory(t *testing.T, process *os.Process) (byteCount int64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
	require.NoError(t, err)
	kibibytes, err := strconv.ParseInt(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	return kibibytes << 10
}

func newStallingDialer() *net.Dialer {
	return &net.Dialer{Timeout: waitTimeout, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) // It only spares the host's TCP memory.
		})
	}}
}

// stallTransfer starts a download or an upload of size bytes, and reports whether the node has accepted it.
func stallTransfer(connection net.Conn, isUpload bool, target *url.URL, size int) (isAccepted bool) {
	if isUpload {
		fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", target.RequestURI(), target.Host, size)
	} else {
		fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target.RequestURI(), target.Host)
	}
	status := make([]byte, len("HTTP/1.1 200"))
	_, err := io.ReadFull(connection, status)
	if err == nil && string(status) == "HTTP/1.1 100" {
		_, err = connection.Write(make([]byte, 64<<10))
		return err == nil
	}
	return err == nil && string(status) == "HTTP/1.1 200"
}

func TestStalledS3TransfersStayWithinMemoryBound(t *testing.T) {
	checkStalledTransfers(t, func(context.Context, *testCluster) {})
}

// checkStalledTransfers calls addLoad while the first node holds stalled S3 transfers. Its load must end with its context.
func checkStalledTransfers(t *testing.T, addLoad func(context.Context, *testCluster)) {
	if testing.Short() {
		t.Skip("the race detector multiplies a node's memory")
	}
	const cacheBytes, objectSize = 1 << 20, 8 << 20
	cluster := startCluster(t, localcluster.Options{ServerArguments: []string{"--cache-size", strconv.Itoa(cacheBytes)}})
	httpClient, process := cluster.restartWithHTTPS(t)
	client := cluster.newS3Client(t, 0, httpClient.Transport)
	putObject := func(key string, size int64) func(*assert.CollectT) {
		return func(c *assert.CollectT) {
			_, err := client.PutObject(t.Context(), bucketName, key, bytes.NewReader(make([]byte, size)), size, minio.PutObjectOptions{})
			assert.NoError(c, err)
		}
	}
	require.EventuallyWithT(t, putObject("large", objectSize), waitTimeout, 100*time.Millisecond)
	download, err := client.PresignedGetObject(t.Context(), bucketName, "large", time.Hour, nil)
	require.NoError(t, err)
	upload, err := client.PresignedPutObject(t.Context(), bucketName, "other", time.Hour)
	require.NoError(t, err)

	config := httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.DynamicRecordSizingDisabled = true // Full records need the largest buffers.
	dialer := tls.Dialer{Config: config, NetDialer: newStallingDialer()}
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	clientCount := int(min(s3.DefaultMaxConnections, limit.Cur*32/100)) // A node takes one client for about three descriptors.
	stalledCtx, endTransfers := context.WithCancel(t.Context())
	defer endTransfers()
	var clients errgroup.Group
	var acceptedCount atomic.Int64
	clients.SetLimit(32)
	for index := range clientCount {
		clients.Go(func() error {
			connection, err := dialer.DialContext(t.Context(), "tcp", download.Host)
			if err != nil {
				return nil //nolint:nilerr // The node may refuse a client in this way too.
			}
			context.AfterFunc(stalledCtx, func() { connection.(*tls.Conn).NetConn().Close() })
			if stallTransfer(connection, index%2 == 0, []*url.URL{upload, download}[index%2], objectSize) {
				acceptedCount.Add(1)
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	addLoad(stalledCtx, cluster)
	require.EventuallyWithT(t, putObject("small", 100), waitTimeout, 100*time.Millisecond)
	peakBytes := readPeakMemory(t, process)
	t.Logf("the node has accepted %d of %d transfers, and used %d MB", acceptedCount.Load(), clientCount, peakBytes/1e6)
	require.LessOrEqual(t, peakBytes, int64(cacheBytes+512e6))
	require.GreaterOrEqual(t, int(acceptedCount.Load()), min(clientCount, 2000)/2)
	endTransfers()
	require.EventuallyWithT(t, putObject("large", objectSize), waitTimeout, 100*time.Millisecond)
}
