package s3

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestUnusedConnectionIsClosedWithoutResponse(t *testing.T) {
	connection, err := net.Dial("tcp", startServer(t, new(mockNode), Options{ClientTimeout: 100 * time.Millisecond}, nil))
	require.NoError(t, err)
	defer connection.Close()
	received, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Empty(t, string(received))
}

// Clients such as Python's http.client read nothing until they have sent the whole body.
func TestEarlyRefusalReachesClientThatSendsItsBody(t *testing.T) {
	address := startServer(t, &mockNode{isOverloaded: true}, Options{}, nil)
	connection := startRequest(t, address, http.MethodPut, "/bucket/key", formatBody(16<<20))
	_, body := readResponse(t, connection)
	require.Contains(t, body, "<Code>SlowDown</Code>")
}

func TestLongCopySendsWhiteSpaceUntilItsResult(t *testing.T) {
	for expected, writeErr := range map[string]error{"<CopyObjectResult": nil, "<Error><Code>ServiceUnavailable": wire.NewError(wire.CodeUnavailable, "no quorum")} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			finished := make(chan struct{}, 1)
			defer close(finished)
			address := startServer(t, &mockNode{Dispatcher: new(outageDispatcher), write: func(dispatch.WriteOptions) error {
				<-finished
				return writeErr
			}}, Options{ClientTimeout: 2 * time.Second}, nil)
			connection := startRequest(t, address, http.MethodPut, "/healthy/key?x-amz-copy-source=healthy/source", "\r\n")
			require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			start := make([]byte, len(xmlDeclaration)+keepAlivesPerTimeout+1) // It outlasts the first write deadline.
			_, err = io.ReadFull(response.Body, start)
			require.NoError(t, err)
			require.Equal(t, strings.TrimSpace(xmlDeclaration), strings.TrimSpace(string(start)))
			finished <- struct{}{}
			rest, err := io.ReadAll(response.Body)
			decodeErr := xml.Unmarshal(rest, new(struct{ ETag string })) // minio-go decodes any root element as the result.
			if writeErr == nil {
				require.NoError(t, errors.Join(err, decodeErr))
			} else {
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
				require.Error(t, decodeErr)
			}
			require.True(t, strings.HasPrefix(strings.TrimSpace(string(rest)), expected), string(rest))
		})
	}
}

func TestLongCopySendsNoChunksToHTTP10Client(t *testing.T) {
	finished := make(chan struct{})
	address := startServer(t, &mockNode{Dispatcher: new(outageDispatcher), write: func(dispatch.WriteOptions) error {
		<-finished
		return nil
	}}, Options{ClientTimeout: 2 * time.Second}, nil)
	recorder, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer recorder.Close()
	require.NoError(t, startRequest(t, recorder.Addr().String(), http.MethodPut, "/healthy/key?x-amz-copy-source=healthy/source", "\r\n").Close())
	recorded, err := recorder.Accept()
	require.NoError(t, err)
	signed, err := io.ReadAll(recorded)
	require.NoError(t, errors.Join(err, recorded.Close()))

	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = connection.Write(bytes.Replace(signed, []byte("HTTP/1.1"), []byte("HTTP/1.0"), 1))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	close(finished)
	require.NoError(t, err)
	require.Empty(t, response.TransferEncoding)
	require.Equal(t, "nosniff", response.Header.Get("X-Content-Type-Options"), "the response has the headers of any other")
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var result struct{ XMLName xml.Name }
	require.NoError(t, xml.Unmarshal(body, &result))
	require.Equal(t, "CopyObjectResult", result.XMLName.Local)
}
