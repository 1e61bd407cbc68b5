package s3

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// pausingNode calls pause before the check of each overwrite and bucket command, and sends the check's result to results.
type pausingNode struct {
	mockNode
	Admin
	pause   func() (modifiedAt time.Time)
	results chan error
	// isChanged gives every key changedVersion.
	isChanged  atomic.Bool
	tokenDelay time.Duration
}

var changedVersion = object.Version{CASCount: 1}

// CreateToken treats every key like that of a part, whose token names a version only with ShouldReserve.
func (n *pausingNode) CreateToken(_ context.Context, _ string, _ *object.Entry, options dispatch.WriteOptions) (token wire.Token, _ error) {
	time.Sleep(n.tokenDelay)
	if n.isChanged.Load() && options.ShouldReserve {
		token.ReadVersion = changedVersion
	}
	return token, nil
}

func (n *pausingNode) reportResult(err error) error {
	n.results <- err
	return err
}

func (n *pausingNode) DeleteBucket(ctx context.Context, _ string) error {
	n.pause()
	return n.reportResult(requester.CheckWaiting(ctx))
}

func (*pausingNode) LookupAccessKey(ctx context.Context, id string) (*directory.AccessKey, error) {
	return new(deletingNode).LookupAccessKey(ctx, id)
}

func (*pausingNode) GetConfigByName(string) *routing.Config { return nil }

// startServerWithoutFIN starts a server whose kernel drops every segment with a FIN, as a network may.
func startServerWithoutFIN(t *testing.T, pause func() time.Time) (address string, results <-chan error) {
	node := &pausingNode{pause: pause, results: make(chan error, 1)}
	node.write = func(options dispatch.WriteOptions) error {
		return node.reportResult(options.BeforeOverwrite(object.Version{}, pause()))
	}
	return serveWithoutFIN(t, node), node.results
}

func attachFilter(t *testing.T, socket syscall.Conn, filter []unix.SockFilter) {
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}))
	require.NoError(t, err)
}

func serveWithoutFIN(t *testing.T, node *pausingNode) (address string) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Such a listener takes no socket filter.
	opened, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := opened.(*net.TCPListener)
	const flagsOffset, finFlag = 13, 1
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: finFlag, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	attachFilter(t, listener, filter)
	server := NewServer(Options{Dispatcher: node, Directory: node, Admin: node})
	t.Cleanup(func() { require.NoError(t, server.Shutdown(context.Background())) }) // It waits for the assertions of node.
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String()
}

func TestRequestIsCancelledAlthoughItsCloseIsLost(t *testing.T) {
	for _, request := range []string{"PUT /bucket/key", "DELETE /bucket/key", "DELETE /bucket"} {
		t.Run(request, func(t *testing.T) {
			closed := make(chan struct{})
			address, results := startServerWithoutFIN(t, func() time.Time { <-closed; return time.Unix(1, 0) })
			method, target, _ := strings.Cut(request, " ")
			require.NoError(t, startRequest(t, address, method, target, formatBody(0)).Close())
			close(closed)
			require.ErrorContains(t, <-results, "the client closed")
		})
	}
}

// The connection stays open, as that of a proxy does after its client has given up.
func TestWriteDelayedBeforeItsTokenDoesNotUndoLaterWrite(t *testing.T) {
	t.Parallel()
	for age, expected := range map[time.Duration]int{0: http.StatusServiceUnavailable, time.Hour: http.StatusOK} {
		address, _ := startServerWithoutFIN(t, func() time.Time {
			time.Sleep(minClientTimeout + 50*time.Millisecond) // The excess covers the resolution of the kernel's timestamps.
			return time.Now().Add(-age)
		})
		response, body := readResponse(t, startPut(t, address, nil, "Content-Length: 0"))
		require.Equal(t, expected, response.StatusCode, body)
	}
}

func TestProbesLeaveResponsesIntact(t *testing.T) {
	const requestCount, probeCount = 3, 6
	message := strings.Repeat("x", writeBufferSize+100) // The end of such a response stays buffered while a pipelined request runs.
	address := startServer(t, &mockNode{write: func(options dispatch.WriteOptions) error {
		for range probeCount {
			if err := options.BeforeOverwrite(object.Version{}, time.Unix(1, 0)); err != nil && !errors.Is(err, errContendedRequest) {
				return err
			}
		}
		return wire.NewError(wire.CodeInvalid, "%s", message)
	}}, Options{}, nil)
	request := formatEmptyPut(t)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	for _, pipelineDepth := range []int{1, requestCount, 1} {
		_, err := io.WriteString(connection, strings.Repeat(request, pipelineDepth))
		require.NoError(t, err)
		for range pipelineDepth {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Contains(t, string(body), message+"</Message>")
		}
	}
}

func formatEmptyPut(t *testing.T) string {
	unsigned, err := http.NewRequest(http.MethodPut, "http://localhost/bucket/key", nil)
	require.NoError(t, err)
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: localhost\r\n%s", miniosigner.PreSignV4(*unsigned, "key", "secret", "", region, 600).URL.RequestURI(), formatBody(0))
}

// closeWithFIN reads the input that has arrived, since a close would answer that with a reset, and then closes connection.
func closeWithFIN(t *testing.T, connection net.Conn) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, _ = io.Copy(io.Discard, connection)
	require.NoError(t, connection.Close())
}

func TestLostCloseIsNoticedInPipelinedRequestAndAfterManyChecks(t *testing.T) {
	for name, test := range map[string]struct{ requestCount, checkCount int }{"pipelined": {2, 0}, "fifth check": {1, 4}} {
		t.Run(name, func(t *testing.T) {
			var writeCount atomic.Int64
			paused, closed, node := make(chan struct{}), make(chan struct{}), &pausingNode{results: make(chan error, 1)}
			node.write = func(options dispatch.WriteOptions) error {
				if writeCount.Add(1) < int64(test.requestCount) {
					return nil
				}
				for range test.checkCount {
					assert.NoError(t, options.BeforeOverwrite(object.Version{}, time.Unix(1, 0)))
				}
				close(paused)
				<-closed
				return node.reportResult(options.BeforeOverwrite(object.Version{}, time.Unix(1, 0)))
			}
			connection, err := net.Dial("tcp", serveWithoutFIN(t, node))
			require.NoError(t, err)
			_, err = io.WriteString(connection, strings.Repeat(formatEmptyPut(t), test.requestCount))
			require.NoError(t, err)
			<-paused
			closeWithFIN(t, connection)
			close(closed)
			require.Error(t, <-node.results)
		})
	}
}

// Get reports that the key is live.
func (*pausingNode) Get(context.Context, string, string, dispatch.GetOptions) (*dispatch.Object, error) {
	return new(dispatch.Object), nil
}

func TestDeleteObjectsWithLostCloseSparesLaterWrite(t *testing.T) {
	const keyCount = 20
	var writeCount atomic.Int64
	var unchanged sync.WaitGroup
	unchanged.Add(keyCount - 1)
	closed, node := make(chan struct{}), &pausingNode{results: make(chan error, 1)}
	node.write = func(options dispatch.WriteOptions) error {
		if writeCount.Add(1) < keyCount {
			defer unchanged.Done()
			assert.NoError(t, options.BeforeOverwrite(object.Version{}, time.Unix(1, 0)))
			return nil
		}
		<-closed
		err := options.BeforeOverwrite(changedVersion, time.Unix(1, 0))
		assert.Error(t, err, "the delete has replaced a write that followed the close")
		if node.isChanged.Swap(true) {
			return err
		}
		return node.reportResult(err)
	}
	// This runs after the server has ended the request. Only a failed probe keeps it from a second write of the changed key.
	t.Cleanup(func() { require.EqualValues(t, keyCount, writeCount.Load()) })
	connection := startDeleteObjects(t, node, keyCount)
	unchanged.Wait()
	closeWithFIN(t, connection)
	close(closed)
	require.ErrorIs(t, <-node.results, errDeferredDelete)
}

func startDeleteObjects(t *testing.T, node *pausingNode, keyCount int) net.Conn {
	body := "<Delete>" + strings.Repeat("<Object><Key>key</Key></Object>", keyCount) + "</Delete>"
	return startRequest(t, serveWithoutFIN(t, node), http.MethodPost, "/bucket?delete", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body))
}

func TestDeleteObjectsSucceedsAlthoughManyOfItsKeysChange(t *testing.T) {
	const keyCount = 20
	var deletedCount atomic.Int64
	node := new(pausingNode)
	node.write = func(options dispatch.WriteOptions) error {
		node.isChanged.Store(true)
		err := options.BeforeOverwrite(changedVersion, time.Unix(1, 0))
		if err == nil {
			deletedCount.Add(1)
		}
		return err
	}
	response, body := readResponse(t, startDeleteObjects(t, node, keyCount))
	require.Equal(t, http.StatusOK, response.StatusCode, body)
	require.Equal(t, keyCount, strings.Count(body, "<Deleted>"))
	require.EqualValues(t, keyCount, deletedCount.Load())
}

// The key is written after the request's arrival, and its delete follows minClientTimeout.
func TestSlowDeleteObjectsReplacesOnlyWriteReadBeforeTimeout(t *testing.T) {
	t.Parallel()
	const totalDelay = minClientTimeout + 50*time.Millisecond
	for tokenDelay, expected := range map[time.Duration]string{0: "<Deleted>", totalDelay: "might undo a later one"} {
		t.Run(tokenDelay.String(), func(t *testing.T) {
			t.Parallel()
			node := new(pausingNode)
			node.Dispatcher, node.tokenDelay = new(outageDispatcher), tokenDelay
			node.isChanged.Store(true)
			var isLate atomic.Bool
			startedAt := time.Now()
			node.write = func(options dispatch.WriteOptions) error {
				isLate.Store(time.Since(startedAt) > minClientTimeout/2)
				time.Sleep(totalDelay - tokenDelay)
				return options.BeforeOverwrite(changedVersion, time.Now())
			}
			_, body := readResponse(t, startDeleteObjects(t, node, 1))
			if tokenDelay == 0 && isLate.Load() {
				t.Skip("the machine's load may have delayed the token beyond minClientTimeout")
			}
			require.Contains(t, body, expected)
		})
	}
}

func TestSlowDeleteObjectsSucceedsBesideWriter(t *testing.T) {
	t.Parallel()
	node := new(pausingNode)
	node.Dispatcher = new(outageDispatcher)
	node.write = func(options dispatch.WriteOptions) error {
		if !node.isChanged.Swap(true) {
			time.Sleep(minClientTimeout + 50*time.Millisecond)
		}
		return options.BeforeOverwrite(changedVersion, time.Now())
	}
	response, body := readResponse(t, startDeleteObjects(t, node, 1))
	if response.StatusCode != http.StatusOK {
		require.Contains(t, body, "might undo a later one")
	}
	knownbug.ExpectFailure(t, "A slow DeleteObjects fails beside writers of its keys", func(t require.TestingT) { require.Contains(t, body, "<Deleted>") })
}

const (
	sameOriginHeaders  = "Origin: http://localhost\r\nSec-Fetch-Mode: cors\r\nSec-Fetch-Site: same-origin\r\n"
	crossOriginHeaders = "Origin: https://example.com\r\nSec-Fetch-Mode: cors\r\nSec-Fetch-Site: cross-site\r\n"
)

// GetNewestState provides the CORS rules.
func (*pausingNode) GetNewestState(known *routing.Config) *routing.Config { return known }

func TestLostCloseOfBrowserIsNoticed(t *testing.T) {
	abandonPut := func(headers string) error {
		closed := make(chan struct{})
		address, results := startServerWithoutFIN(t, func() time.Time { <-closed; return time.Unix(1, 0) })
		require.NoError(t, startRequest(t, address, http.MethodPut, "/bucket/key", headers+formatBody(0)).Close())
		close(closed)
		return <-results
	}
	require.ErrorContains(t, abandonPut(crossOriginHeaders), "the client closed")
	require.ErrorIs(t, abandonPut(sameOriginHeaders), errRedirected)
}

// A browser takes a response that a crash has truncated for status 200, even an interim one.
func TestBrowserGetsNoBytesBeforeOutcomeIsKnown(t *testing.T) {
	for _, headers := range []string{sameOriginHeaders, "Origin: null\r\nUser-Agent: Mozilla/5.0\r\n", strings.Replace(crossOriginHeaders, "cors", "navigate", 1)} {
		probed, checked := make(chan error, 1), make(chan struct{})
		address := startServer(t, &mockNode{Dispatcher: new(pausingNode), write: func(options dispatch.WriteOptions) error {
			probed <- options.BeforeOverwrite(object.Version{}, time.Unix(1, 0))
			<-checked
			return nil
		}}, Options{}, nil)
		connection := startRequest(t, address, http.MethodPut, "/bucket/key", headers+formatBody(0))
		assert.ErrorIs(t, <-probed, errRedirected) // So the client's kernel holds whatever has been sent.
		assert.NoError(t, connection.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		early, _ := io.ReadAll(connection)
		close(checked)
		require.Empty(t, string(early), headers)
	}
}

func TestUnansweredProbesDoNotHoldUploadMemory(t *testing.T) {
	const silentCount, size = 4, 250_000 // Together they fill the memory for complete chunks.
	var waiting sync.WaitGroup
	waiting.Add(silentCount)
	var writeCount atomic.Int64
	silenced := make(chan struct{})
	address := startServer(t, &mockNode{Dispatcher: new(pausingNode), write: func(options dispatch.WriteOptions) error {
		if writeCount.Add(1) <= silentCount {
			waiting.Done()
			<-silenced
		}
		return options.BeforeOverwrite(object.Version{}, time.Unix(1, 0))
	}}, Options{TransferMemory: 4 << 20}, nil)
	var connections []*net.TCPConn
	for range silentCount {
		connections = append(connections, startRequest(t, address, http.MethodPut, "/bucket/key", formatBody(size)).(*net.TCPConn))
	}
	waiting.Wait()
	for _, connection := range connections {
		attachFilter(t, connection, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}) // It drops every segment.
	}
	close(silenced)
	response, body := readResponse(t, startRequest(t, address, http.MethodPut, "/bucket/key", formatBody(size)))
	for _, connection := range connections {
		require.NoError(t, connection.SetLinger(0)) // The reset ends the probe.
	}
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}

func TestTimedOutProbeDoesNotFailNextRequest(t *testing.T) {
	const clientTimeout = 2 * time.Second
	started, resumed, results := make(chan struct{}, 2), make(chan struct{}), make(chan error, 2)
	defer close(resumed)
	address := startServer(t, &mockNode{write: func(options dispatch.WriteOptions) error {
		started <- struct{}{}
		<-resumed
		results <- options.BeforeOverwrite(object.Version{}, time.Unix(1, 0))
		return nil
	}}, Options{ClientTimeout: clientTimeout}, nil)
	connection := startRequest(t, address, http.MethodPut, "/bucket/key", formatBody(0)).(*net.TCPConn)
	<-started
	attachFilter(t, connection, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}})
	resumed <- struct{}{}
	require.Error(t, <-results)
	attachFilter(t, connection, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20}})
	_, err := io.WriteString(connection, formatEmptyPut(t))
	require.NoError(t, err)
	readResponse(t, connection) // Until its retransmission, whose backoff can exceed clientTimeout, no probe is acknowledged.
	resumed <- struct{}{}
	require.NoError(t, <-results)
}

// The later write has an earlier time than the copy, as it does if the gateway's clock is ahead.
func TestLongCopyReplacesOnlyWritesBeforeItsLastProbe(t *testing.T) {
	for name, test := range map[string]struct {
		isWrittenBeforeProbe bool
		earlierProbeCount    int
		expected             string
	}{
		"earlier write": {true, 0, "<CopyObjectResult"},
		"later write":   {false, 0, "<Code>ServiceUnavailable"},
		"no probe left": {true, 4, "<Code>ServiceUnavailable"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, responded := new(pausingNode), make(chan struct{})
			node.Dispatcher = new(outageDispatcher)
			node.isChanged.Store(test.isWrittenBeforeProbe)
			node.write = func(options dispatch.WriteOptions) error {
				for range test.earlierProbeCount {
					_ = options.BeforeOverwrite(object.Version{}, time.Unix(1, 0))
				}
				<-responded
				return options.BeforeOverwrite(changedVersion, time.Unix(1, 0))
			}
			address := startServer(t, &node.mockNode, Options{Dispatcher: node, ClientTimeout: 6 * time.Second}, nil)
			connection := startRequest(t, address, http.MethodPut, "/healthy/key?x-amz-copy-source=healthy/source", "\r\n")
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			close(responded)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.Equal(t, test.expected == "<CopyObjectResult", err == nil, "only a failure truncates the body: %v", err)
			require.Contains(t, string(body), test.expected)
		})
	}
}
