package s3test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// abandonInTransit cancels the request of send before it reaches a gateway. deliver passes it on without the client's close,
// as a proxy does, and returns the status of the response.
func abandonInTransit(t *testing.T, send func(context.Context, *s3.Client) error) (deliver func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	captured := make(chan []byte, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		dump, err := httputil.DumpRequest(request, true)
		assert.NoError(t, err)
		captured <- dump
		cancel()
		<-request.Context().Done()
	}))
	defer proxy.Close()
	require.ErrorIs(t, send(ctx, newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.RetryMaxAttempts = &proxy.URL, 1 })), context.Canceled)
	return func() int {
		connection, err := net.Dial("tcp", strings.TrimPrefix(gateway.S3Endpoint, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		_, err = connection.Write(<-captured)
		require.NoError(t, err)
		return readStatus(t, connection)
	}
}

func TestConditionalWriteDelayedInProxyDoesNotUndoLaterOne(t *testing.T) {
	bucket, key := createBucket(t), "key"
	first, err := newSDKClient().PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("first")})
	require.NoError(t, err)
	deliver := abandonInTransit(t, func(ctx context.Context, client *s3.Client) error {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, IfMatch: first.ETag})
		return err
	})
	require.NoError(t, putText(t, newSDKClient(), bucket, key, "last"))
	require.Equal(t, http.StatusPreconditionFailed, deliver())
	require.Equal(t, "last", readTextOrAbsent(t, bucket, key))
}

func addBrowserHeaders(options *s3.Options) {
	options.APIOptions = append(options.APIOptions, smithyhttp.AddHeaderValue("Origin", "http://localhost"), smithyhttp.AddHeaderValue("Sec-Fetch-Site", "same-origin"))
}

func TestRequestOfBrowserDelayedInProxyDoesNotUndoLaterOne(t *testing.T) {
	bucket, key := createBucket(t), "key"
	putACL := func(ctx context.Context, client *s3.Client, acl types.BucketCannedACL, options ...func(*s3.Options)) error {
		_, err := client.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &bucket, ACL: acl}, options...)
		return err
	}
	require.NoError(t, putText(t, newSDKClient(), bucket, "source", "source"))
	for name, send := range map[string]func(context.Context, *s3.Client) (err error){
		"PutBucketAcl": func(ctx context.Context, client *s3.Client) error {
			return putACL(ctx, client, types.BucketCannedACLPublicRead, addBrowserHeaders)
		},
		"DeleteObject": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key}, addBrowserHeaders)
			return err
		},
		"DeleteObjects": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}}, addBrowserHeaders)
			return err
		},
		"CopyObject": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: &key, CopySource: new(bucket + "/source")}, addBrowserHeaders)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			deliver := abandonInTransit(t, send)
			require.NoError(t, putText(t, newSDKClient(), bucket, key, "last"))
			require.NoError(t, putACL(t.Context(), newSDKClient(), types.BucketCannedACLPrivate))
			require.Equal(t, http.StatusTemporaryRedirect, deliver())
			shown, err := adminClient.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: bucket})
			require.NoError(t, err)
			require.False(t, shown.IsPublicRead)
			require.Equal(t, "last", readTextOrAbsent(t, bucket, key))

			follower := newSDKClient(func(options *s3.Options) { options.HTTPClient = redirectFollower{} })
			require.NoError(t, send(t.Context(), follower), "a browser that waits follows the redirect")
			shown, err = adminClient.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: bucket})
			require.NoError(t, err)
			require.True(t, shown.IsPublicRead || readTextOrAbsent(t, bucket, key) != "last")
		})
	}
}

// redirectFollower lets http.Client repeat the body of an SDK's request.
type redirectFollower struct{}

func (redirectFollower) Do(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		request.Body, _ = request.GetBody()
	}
	return http.DefaultClient.Do(request)
}
