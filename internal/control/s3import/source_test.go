package s3import

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// startSource returns a store that has "body" with attributes under every key.
func startSource(t *testing.T, attributes ...object.Attribute) Source {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, attribute := range attributes {
			writer.Header().Set(attribute.Name, attribute.Value)
		}
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader("body"))
	}))
	t.Cleanup(server.Close)
	source, err := NewS3Connector()(&adminapi.ImportSource{Endpoint: server.URL, Bucket: "clips", Region: "us-east-1", AccessKey: "access", SecretKey: "secret"})
	require.NoError(t, err)
	return source
}

func TestSourceKeepsHeadersVerbatim(t *testing.T) {
	for _, expires := range []string{"0", "-1", "Mon, 04 Jan 2027 10:00:00 GMT"} {
		expected := []object.Attribute{{Name: "content-type", Value: "text/plain"}, {Name: "expires", Value: expires}, {Name: "x-amz-meta-title", Value: "=?UTF-8?B?w6k=?="}}
		source := startSource(t, expected...)
		described, err := source.DescribeObject(t.Context(), "key")
		require.NoError(t, err)
		require.Equal(t, expected, described.Attributes)
		body, err := source.OpenObject(t.Context(), described, 0)
		require.NoError(t, err)
		content, err := io.ReadAll(body)
		require.NoError(t, err)
		require.NoError(t, body.Close())
		require.Equal(t, "body", string(content))
	}
}

func TestSourceDescribesKeyOfWhitespace(t *testing.T) {
	_, err := startSource(t).DescribeObject(t.Context(), " ")
	knownbug.ExpectFailure(t, "An import cannot copy a key that is only whitespace", func(t require.TestingT) { require.NoError(t, err) })
}
