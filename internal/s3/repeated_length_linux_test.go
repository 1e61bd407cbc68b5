package s3

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

func TestContentLengthMayBeRepeatedOnlyWithItsValue(t *testing.T) {
	connection, err := net.Dial("tcp", startServer(t, &mockNode{write: func(dispatch.WriteOptions) error { return nil }}, Options{}, nil))
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	sendPut := func(length string) (status int, body string) {
		request := strings.TrimSuffix(formatEmptyPut(t), "\r\n") + "content-length: " + length + "\r\n\r\n"
		_, err := io.WriteString(connection, request)
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(text)
	}
	for range 2 {
		status, body := sendPut("0")
		require.Equal(t, http.StatusOK, status, body)
	}
	status, body := sendPut("1")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, body, "more than one Content-Length")
}
