package rpc

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// alternatingReader suspends after every short read.
type alternatingReader struct {
	io.Reader
	isSuspended bool
}

func (r *alternatingReader) Read(buffer []byte) (int, error) {
	if r.isSuspended = !r.isSuspended; r.isSuspended {
		return 0, errSuspended
	}
	return r.Reader.Read(buffer[:min(len(buffer), 5)])
}

func TestReusedBodiesSurviveSuspendedReads(t *testing.T) {
	var stream bytes.Buffer
	reader := frameReader{stream: &alternatingReader{Reader: &stream}, reusesBodies: true}
	for index, size := range []int{1024, 1000, 0, minPooledBodySize - 1, 1025, 1 << maxPooledBodyBits, 1<<maxPooledBodyBits + 1, 600} {
		expected := bytes.Repeat([]byte{byte(index + 1)}, size)
		stream.Write(append((&prefix{kind: kindResponse, headerSize: 6, bodySize: size}).appendTo(nil), "header"+string(expected)...))
		var header, body []byte
		err := errSuspended
		for errors.Is(err, errSuspended) {
			var p prefix
			if p, err = reader.readPrefix(); err == nil {
				header, body, err = reader.readPayload(&p)
			}
		}
		require.NoError(t, err)
		require.Equal(t, "header", string(header))
		require.True(t, bytes.Equal(expected, body), "body of %d bytes", size)
		ReleaseBody(body)
	}
}
