package s3

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// listingDispatcher returns pages that exceed the kernel's socket buffers: each key takes 5 KB of XML.
type listingDispatcher struct {
	Dispatcher
	startedCount atomic.Int64
	// blockedBucket is listed only once unblocked is closed.
	blockedBucket string
	unblocked     chan struct{}
}

func (d *listingDispatcher) List(ctx context.Context, bucket string, options dispatch.ListOptions) (*wire.ListReply, error) {
	if d.startedCount.Add(1); bucket == d.blockedBucket {
		select {
		case <-d.unblocked:
			return new(wire.ListReply), nil
		case <-ctx.Done():
			return nil, wire.NewError(wire.CodeUnavailable, "no answer: %v", ctx.Err())
		}
	}
	reply, key := &wire.ListReply{Items: make([]wire.ListItem, options.Limit)}, strings.Repeat("&", 1024)
	for index := range reply.Items {
		reply.Items[index].Key = key
	}
	return reply, nil
}

// startRequest sends a signed request on a new connection. rest follows the Host header.
func startRequest(t *testing.T, address, method, target, rest string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	unsigned, err := http.NewRequest(method, "http://localhost"+target, nil)
	require.NoError(t, err)
	signed := miniosigner.PreSignV4(*unsigned, "key", "secret", "", region, 600)
	_, err = io.WriteString(connection, method+" "+signed.URL.RequestURI()+" HTTP/1.1\r\nHost: localhost\r\n"+rest)
	require.NoError(t, err)
	return connection
}

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

const (
	stalledClientCount = 30
	testWaitingMemory  = 16 << 20
)

func requireBoundedHeap(t *testing.T, initialBytes int64) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.Less(c, measureLiveHeap()-initialBytes, int64(2*testWaitingMemory))
	}, waitTimeout/3, 100*time.Millisecond)
}

func TestStalledXMLBodiesShareMemoryLimit(t *testing.T) {
	const size, ending = 4_000_000, "<Delete><Object><Key>a</Key></Object></Delete>"
	address := startServer(t, &mockNode{write: func(dispatch.WriteOptions) error { return nil }}, Options{WaitingMemory: testWaitingMemory}, nil)
	rest := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size+len(ending), strings.Repeat(" ", size))
	initialBytes := measureLiveHeap()
	for range stalledClientCount {
		startRequest(t, address, http.MethodPost, "/bucket?delete", rest)
		time.Sleep(20 * time.Millisecond)
	}
	requireBoundedHeap(t, initialBytes)
	response, body := readResponse(t, startRequest(t, address, http.MethodPost, "/bucket?delete", rest+ending))
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}

func TestUnreadResponsesShareMemoryLimit(t *testing.T) {
	address := startServer(t, &mockNode{Dispatcher: new(listingDispatcher)}, Options{WaitingMemory: testWaitingMemory}, nil)
	initialBytes := measureLiveHeap()
	for range stalledClientCount {
		_, err := startRequest(t, address, http.MethodGet, "/bucket", "\r\n").Read(make([]byte, 1))
		require.NoError(t, err)
	}
	requireBoundedHeap(t, initialBytes)
	_, body := readResponse(t, startRequest(t, address, http.MethodGet, "/bucket", "\r\n"))
	require.Equal(t, maxPageSize, strings.Count(body, "</Contents>"))
}

func TestListingsOfOneBucketAreLimitedAndBlockNoOther(t *testing.T) {
	const pageCount = maxListedItemsPerBucket / maxPageSize
	dispatcher := &listingDispatcher{blockedBucket: "blocked", unblocked: make(chan struct{})}
	defer close(dispatcher.unblocked)
	address := startServer(t, &mockNode{Dispatcher: dispatcher}, Options{}, nil)
	for range pageCount {
		startRequest(t, address, http.MethodGet, "/blocked", "\r\n")
	}
	require.Eventually(t, func() bool { return dispatcher.startedCount.Load() == pageCount }, waitTimeout, time.Millisecond)
	excess := startRequest(t, address, http.MethodGet, "/blocked", "\r\n")
	require.NoError(t, excess.SetDeadline(time.Now().Add(waitTimeout)))
	_, body := readResponse(t, excess)
	require.Contains(t, body, "<Code>SlowDown</Code>")
	response, body := readResponse(t, startRequest(t, address, http.MethodGet, "/bucket?max-keys=1", "\r\n"))
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}

func TestParsedDocumentsShareMemoryLimit(t *testing.T) {
	server := NewServer(Options{})
	reserve := func(text string) (*request, error) {
		r := &request{server: server}
		return r, r.reserveDocumentMemory([]byte(text))
	}
	for _, text := range []string{strings.Repeat("<a/>", maxMarkupCount+1), "<a" + strings.Repeat(` b = '>'`, maxMarkupCount) + "/>"} {
		_, err := reserve(text)
		require.Equal(t, s3error.MalformedXML, s3error.GetCode(err))
	}
	largest := strings.Repeat("<Key>"+strings.Repeat(`='`, 500)+"</Key>", maxListXMLSize/1011)
	first, err := reserve(largest)
	require.NoError(t, err)
	for range documentMemoryBytes / len(largest) {
		_, err = reserve(largest)
	}
	require.Equal(t, s3error.SlowDown, s3error.GetCode(err))
	first.releaseDocumentMemory()
	_, err = reserve(largest)
	require.NoError(t, err)
}
