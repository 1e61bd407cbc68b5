package httpconn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyEqualLengthInHeaderIsRemoved(t *testing.T) {
	const start, repeated = "PUT /bucket/key HTTP/1.1\r\nContent-Length: 19\r\n", "content-length: 19\r\n"
	require.Equal(t, start+"a: b\r\n\r\nbody", string(removeRepeatedLength([]byte(start+repeated+"a: b\r\n\r\nbody"))))
	for name, rest := range map[string]string{
		"other value":                 "content-length: 20\r\n\r\n",
		"incomplete line":             "content-length: 19",
		"in the body":                 "\r\n" + repeated,
		"in the body after a bare LF": "\n" + repeated,
	} {
		require.Equal(t, start+rest, string(removeRepeatedLength([]byte(start+rest))), name)
	}
}
