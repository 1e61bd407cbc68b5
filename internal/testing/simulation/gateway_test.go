package simulation

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/s3"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	bucketPath = "/" + mainBucket
	objectPath = bucketPath + "/" + testKey
)

// startGatewayScenario starts a scenario on the real clock, because an S3 gateway needs sockets.
func startGatewayScenario(t *testing.T) *scenario { return startSizedGatewayScenario(t, 8) }

func startSizedGatewayScenario(t *testing.T, machineCount int) *scenario {
	return startSizedScenario(t, func(started *cluster) {
		t.Cleanup(func() {
			started.isClosed.Store(true)
			for _, host := range started.machines {
				host.crashProcess()
			}
			started.processes.Wait()
		})
	}, machineCount)
}

// gateway is the S3 endpoint of one simulated node.
type gateway struct {
	t   *testing.T
	url string
}

func (s *scenario) startGateway(name string, modifiers ...func(*s3.Options)) gateway {
	running := s.getMachine(name).getNode()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(s.t, err)
	options := s3.Options{Dispatcher: running.Dispatcher, Directory: running.Directory, Admin: running.Admin}
	for _, modify := range modifiers {
		modify(&options)
	}
	server, served := s3.NewServer(options), make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	s.t.Cleanup(func() {
		assert.NoError(s.t, server.Shutdown(context.Background()))
		assert.NoError(s.t, <-served)
	})
	return gateway{s.t, "http://" + listener.Addr().String()}
}

// assertStatus sends a request without a body, which is anonymous if key is nil. header is empty, or a name and a value.
func (g gateway) assertStatus(expected int, key *adminapi.Key, method, path string, header ...string) (responseBody string) {
	g.t.Helper()
	request, err := http.NewRequestWithContext(g.t.Context(), method, g.url+path, nil)
	require.NoError(g.t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	if request.Close = true; key != nil {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		request = miniosigner.SignV4(*request, key.AccessKey, key.SecretKey, "", "us-east-1")
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(g.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(g.t, err)
	assert.Equal(g.t, expected, response.StatusCode, "%s %s: %s", method, path, body)
	return string(body)
}

// Each request is the first after the change of the ACL, so nothing else has told the gateway of it.
func TestStaleGatewayFollowsACL(t *testing.T) {
	s := startGatewayScenario(t)
	writer := s.createKey("other", adminapi.RightWrite)
	_, err := s.createBucket("e", "other", []string{"e", "f", "g"})
	require.NoError(t, err)
	owner, live := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("e")
	live.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath)
	s.hideConfigChanges("a", "d")
	s.network.rejectMessages(matchRequests(wire.MethodGet, wire.MethodGetBatch, wire.MethodList), matchSender("d"), matchReceiver("b", "c"))
	for _, name := range []string{"a", "d"} { // A source, and a node that reads through its cache from that source.
		stale := s.startGateway(name)
		for _, assertRead := range []func(expected int){
			func(expected int) { stale.assertStatus(expected, nil, http.MethodGet, objectPath) },
			func(expected int) { stale.assertStatus(expected, nil, http.MethodHead, objectPath) },
			func(expected int) { stale.assertStatus(expected, nil, http.MethodGet, bucketPath+"?list-type=2") },
			func(expected int) { stale.assertStatus(expected, nil, http.MethodHead, bucketPath) },
			func(expected int) {
				stale.assertStatus(expected, writer, http.MethodPut, "/other/copy", "X-Amz-Copy-Source", objectPath)
			},
		} {
			require.NoError(t, s.setPublicRead(true))
			assertRead(http.StatusOK)
			require.NoError(t, s.setPublicRead(false))
			assertRead(http.StatusForbidden)
		}
		require.NoError(t, s.setPublicRead(true))
		stale.assertStatus(http.StatusNotFound, nil, http.MethodGet, bucketPath+"/absent")
		require.NoError(t, s.setPublicRead(false))
		stale.assertStatus(http.StatusForbidden, nil, http.MethodGet, bucketPath+"/absent")
		require.NoError(t, s.setPublicRead(true))
		assert.Contains(t, stale.assertStatus(http.StatusOK, owner, http.MethodGet, bucketPath+"?acl"), "AllUsers")
	}
}

func TestGatewayWithoutDirectoryDoesNotDenyNewKey(t *testing.T) {
	s := startGatewayScenario(t)
	revoked, stale := s.createKey(mainBucket, adminapi.RightRead), s.startGateway("d")
	s.cutOffFromDirectory("d")
	stale.assertStatus(http.StatusServiceUnavailable, s.issueKey(mainBucket, adminapi.RightRead), http.MethodGet, bucketPath)
	require.NoError(t, s.newAdminVia("e").RevokeKey(t.Context(), revoked.AccessKey))
	stale.assertStatus(http.StatusForbidden, revoked, http.MethodGet, bucketPath)
}

// Each gateway authorizes its request for the deleted bucket, and then finds the later one under that name.
func TestStaleGatewayKeepsRightsOutOfRecreatedBucket(t *testing.T) {
	for _, request := range []struct{ method, path string }{
		{http.MethodGet, objectPath}, {http.MethodGet, bucketPath}, {http.MethodPut, objectPath}, {http.MethodDelete, objectPath},
		{http.MethodPost, objectPath + "?uploads"}, {http.MethodDelete, bucketPath + "?cors"}, {http.MethodDelete, bucketPath}, {http.MethodPut, bucketPath},
	} {
		t.Run(request.method+request.path, func(t *testing.T) {
			s := startGatewayScenario(t)
			previous, stale := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("d")
			stale.assertStatus(http.StatusOK, previous, http.MethodGet, bucketPath)
			s.recreateBucketUnknownToD()
			stale.assertStatus(http.StatusForbidden, previous, request.method, request.path)
		})
	}
}

func TestStaleGatewayAcceptsKeyOfRecreatedBucket(t *testing.T) {
	s := startGatewayScenario(t)
	stale := s.startGateway("d")
	s.recreateBucketUnknownToD()
	owner := s.issueKey(mainBucket, adminapi.RightAdmin)
	stale.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath)
	stale.assertStatus(http.StatusNoContent, owner, http.MethodDelete, objectPath)
	stale.assertStatus(http.StatusNoContent, owner, http.MethodDelete, bucketPath)
	stale.assertStatus(http.StatusOK, owner, http.MethodPut, bucketPath, "X-Amz-Acl", "public-read")
	stale.assertStatus(http.StatusOK, owner, http.MethodPut, objectPath)
}
