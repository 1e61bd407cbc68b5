package server_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func TestIdleConnectionsLeaveDescriptorsOnEveryPort(t *testing.T) {
	const descriptorLimit, connectionCount = 1024, 1100
	launcher := filepath.Join(t.TempDir(), "reelstore")
	require.NoError(t, os.WriteFile(launcher, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", descriptorLimit, binaryPath), 0o700))
	cluster := startCluster(t, localcluster.Options{Binary: launcher, OnExit: func(nodeID string, reason error) { t.Errorf("%s exited: %v", nodeID, reason) }})
	node := cluster.File.Nodes[0]
	for _, address := range []string{strings.TrimPrefix(node.S3Endpoint, "http://"), strings.TrimPrefix(node.AdminEndpoint, "http://"), node.Address} {
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
		}
		for range 10 {
			time.Sleep(20 * time.Millisecond)
			descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID))
			require.NoError(t, err)
			require.Less(t, len(descriptors), descriptorLimit-200, "after connections to %s", address)
		}
	}
	statusCode, body := fetchURL(node.AdminEndpoint + "/healthz")
	require.Equal(t, http.StatusOK, statusCode, body)
	// The idle connections would time out only after 20 s.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := cluster.newS3Client(t, 0, nil).PutObject(t.Context(), bucketName, "key", strings.NewReader("data"), 4, minio.PutObjectOptions{})
		assert.NoError(c, err)
	}, 15*time.Second, 100*time.Millisecond)
}
