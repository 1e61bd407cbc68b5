package webhook

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/transport/outbound"
)

// The last request waits several times requestTimeout for its connection.
func TestTimeoutStartsAfterWaitForConnection(t *testing.T) {
	const requestCount, receiverDelay = 8 * maxConnectionsPerHost, requestTimeout / 2
	synctest.Test(t, func(t *testing.T) {
		var activeCount atomic.Int32
		service := &Service{options: Options{Connections: assignment.NewBudget(assignment.Limits{Capacity: requestCount})}, client: newHTTPClient(1)}
		transport := service.client.Transport.(*outbound.Transport)
		transport.Proxy, transport.DialContext = nil, func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go func() {
				defer serverEnd.Close()
				if _, err := http.ReadRequest(bufio.NewReader(serverEnd)); err == nil {
					assert.LessOrEqual(t, int(activeCount.Add(1)), maxConnectionsPerHost)
					time.Sleep(receiverDelay)
					activeCount.Add(-1)
					_, _ = io.WriteString(serverEnd, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
				}
			}()
			return clientEnd, nil
		}
		getTarget := func() (*Target, bool) { return &Target{URL: "http://receiver.invalid"}, true }
		var posts sync.WaitGroup
		var acceptedCount atomic.Int32
		for subscriptionID := range uint64(requestCount) {
			posts.Go(func() {
				if service.postInTurn(t.Context(), subscriptionID, getTarget, nil) == nil {
					acceptedCount.Add(1)
				}
			})
		}
		posts.Wait()
		require.EqualValues(t, requestCount, acceptedCount.Load())
	})
}

func TestURLThatIsReplacedDuringWaitReceivesNothing(t *testing.T) {
	paths := make(chan string, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { paths <- request.URL.Path }))
	defer receiver.Close()
	service := &Service{options: Options{Connections: assignment.NewBudget(assignment.Limits{Capacity: 1})}, client: newHTTPClient(1)}
	path := "/original"
	require.NoError(t, service.postInTurn(t.Context(), 1, func() (*Target, bool) {
		defer func() { path = "/replacement" }()
		return &Target{URL: receiver.URL + path}, true
	}, nil))
	require.Equal(t, "/replacement", <-paths)
}
