package message

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	var request Request
	require.NoError(t, request.Parse("GET", []byte("http://host/b/..//a+b%20c%2B?uploads&prefix=x+y%2B"),
		[]byte("Host: h\r\nX-Amz-Meta-A:  One \r\nx-amz-meta-a: two\r\nEmpty:\r\n\r\n")))
	require.Equal(t, "/b/..//a b c+", request.Path)
	require.Equal(t, Fields{{"uploads", ""}, {"prefix", "x y+"}}, request.Query)
	require.Equal(t, Fields{{"host", "h"}, {"x-amz-meta-a", "One,two"}, {"empty", ""}}, request.Headers)

	for target, headers := range map[string]string{"/%zz": "", "/?a=%": "", "*": "", "/": "A: b\r\n folded: c\r\n"} {
		require.Error(t, request.Parse("GET", []byte(target), []byte(headers)), target)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("/bucket/k%20ey?a=b&c", "Host: h\r\nA: b\r\na: c\r\n\r\n")
	f.Fuzz(func(t *testing.T, target, headers string) {
		var request Request
		if request.Parse("GET", []byte(target), []byte(headers)) != nil {
			return
		}
		require.True(t, strings.HasPrefix(request.Path, "/"))
		decoded, err := url.PathUnescape(EscapePath(request.Path))
		require.NoError(t, err)
		require.Equal(t, request.Path, decoded)
		for _, header := range request.Headers {
			require.Equal(t, header.Value, request.Headers.Get(header.Name), "a header name is repeated")
		}
	})
}
