package s3import

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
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

func TestSourceReadsKeyOfWhitespace(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		signedAt, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date"))
		assert.NoError(t, err)
		expected := request.Clone(request.Context())
		expected.Header.Del("Authorization")
		assert.NoError(t, v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }).SignHTTP(request.Context(),
			aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}, expected, request.Header.Get("X-Amz-Content-Sha256"), "s3", "eu-west-1", signedAt))
		assert.Equal(t, strings.ReplaceAll(expected.Header.Get("Authorization"), " ", ""), strings.ReplaceAll(request.Header.Get("Authorization"), " ", ""))
		http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(request.URL.Path))
	}))
	defer server.Close()
	source, err := NewS3Connector()(&adminapi.ImportSource{Endpoint: server.URL, Bucket: "clips", Region: "eu-west-1", AccessKey: "access", SecretKey: "secret"})
	require.NoError(t, err)
	for _, key := range []string{" ", "\t\n", "\u00a0\u3000", strings.Repeat(" ", 1024), "_", " _"} {
		described, err := source.DescribeObject(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, key, described.Key)
		_, err = source.GetPartSize(t.Context(), described, 1)
		require.NoError(t, err)
		body, err := source.OpenObject(t.Context(), described, 1)
		require.NoError(t, err)
		path, err := io.ReadAll(body)
		require.NoError(t, errors.Join(err, body.Close()))
		require.Equal(t, "clips/"+key, string(path))
	}
}
