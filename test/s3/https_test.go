package s3test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// TestTrailingChecksumsThroughHTTPSProxy needs HTTPS, without which the SDK does not send trailers.
func TestTrailingChecksumsThroughHTTPSProxy(t *testing.T) {
	backend, err := url.Parse(gateway.S3Endpoint)
	require.NoError(t, err)
	var trailerCount atomic.Int64
	proxy := httptest.NewTLSServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(backend)
		request.Out.Host = request.In.Host
		if request.In.Header.Get("X-Amz-Trailer") != "" {
			trailerCount.Add(1)
		}
	}, Transport: new(http.Transport)})
	defer proxy.Close()
	client := newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.HTTPClient = &proxy.URL, proxy.Client() })
	bucket, key := createBucket(t), "a b+c"
	algorithms := []types.ChecksumAlgorithm{"", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}
	for index, algorithm := range algorithms {
		data := createData(7 + index*index*100_000)
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(data), ChecksumAlgorithm: algorithm})
		require.NoError(t, err)
		output := requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, data)
		require.Equal(t, types.ChecksumTypeFullObject, output.ChecksumType)
		require.Nil(t, output.ContentEncoding)
	}
	require.EqualValues(t, len(algorithms), trailerCount.Load())
}
