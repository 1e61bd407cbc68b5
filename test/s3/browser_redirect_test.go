package s3test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// overwritePage replaces the object "put" by a PUT and the object "form" by a form, each with a body of several chunks.
const overwritePage = `<!doctype html><body><script type=module>
const putURL = %q, form = %s, body = new Blob(["x".repeat(%d)]), data = new FormData();
for (const [name, value] of Object.entries(form.Values)) data.append(name, value);
data.append("file", body);
const send = (url, options) => fetch(url, options).then(response => response.status, String);
const statuses = [await send(putURL, {method: "PUT", body}), await send(form.URL, {method: "POST", body: data})];
document.body.insertAdjacentHTML("beforeend", "<output>" + statuses + "</output>");
</script>`

// Chromium sends no Sec-Fetch headers to a plain HTTP host, except on loopback. The proxy removes them.
func TestChromiumFollowsRedirectOfCrossOriginOverwrite(t *testing.T) {
	const size = 9 << 20
	client, bucket := newSDKClient(), createBucket(t)
	_, err := client.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"http://127.0.0.1:*"}, AllowedMethods: []string{"PUT", "POST"}}}}})
	require.NoError(t, err)
	backend, err := url.Parse(gateway.S3Endpoint)
	require.NoError(t, err)
	var redirectCount atomic.Int32
	forwarder := httputil.NewSingleHostReverseProxy(backend)
	forwarder.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusTemporaryRedirect {
			redirectCount.Add(1)
		}
		return nil
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.Header.Del("Sec-Fetch-Site")
		request.Header.Del("Sec-Fetch-Mode")
		forwarder.ServeHTTP(response, request)
	}))
	defer proxy.Close()

	signer := s3.NewPresignClient(newSDKClient(func(options *s3.Options) { options.BaseEndpoint = &proxy.URL }))
	put, err := signer.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("put")})
	require.NoError(t, err)
	form, err := signer.PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("form")})
	require.NoError(t, err)
	formJSON, err := json.Marshal(form)
	require.NoError(t, err)
	page := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, overwritePage, put.URL, formJSON, size)
	}))
	defer page.Close()

	keys := []string{"put", "form"}
	for _, key := range keys {
		require.NoError(t, putText(t, client, bucket, key, "first"))
	}
	require.Equal(t, "200,204", readPageOutput(t, page.URL))
	require.EqualValues(t, len(keys), redirectCount.Load())
	for _, key := range keys {
		require.Equal(t, size, strings.Count(readTextOrAbsent(t, bucket, key), "x"), key)
	}
}
