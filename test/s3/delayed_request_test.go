package s3test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

const delayedRequestIssue = "An abandoned S3 request can undo a later one"

// abandonInTransit cancels the request of send before it reaches a gateway. deliver passes it on without the client's close,
// as a proxy or a TCP retransmission does, and waits for the response.
func abandonInTransit(t *testing.T, send func(context.Context, *s3.Client) error) (deliver func()) {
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
	return func() {
		connection, err := net.Dial("tcp", strings.TrimPrefix(gateway.S3Endpoint, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		_, err = connection.Write(<-captured)
		require.NoError(t, err)
		require.NotEqual(t, http.StatusForbidden, readStatus(t, connection))
	}
}

func TestWriteDelayedInTransitDoesNotUndoLaterOne(t *testing.T) {
	bucket, key := createBucket(t), "key"
	deliver := abandonInTransit(t, func(ctx context.Context, client *s3.Client) error {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
		return err
	})
	require.NoError(t, putText(t, newSDKClient(), bucket, key, "last"))
	deliver()
	text := readTextOrAbsent(t, bucket, key)
	knownbug.AllowFailure(t, delayedRequestIssue, func(t require.TestingT) { require.Equal(t, "last", text) })
}

func TestBucketRequestDelayedInTransitDoesNotUndoLaterOne(t *testing.T) {
	bucket := createBucket(t)
	putACL := func(ctx context.Context, client *s3.Client, acl types.BucketCannedACL) error {
		_, err := client.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &bucket, ACL: acl})
		return err
	}
	deliver := abandonInTransit(t, func(ctx context.Context, client *s3.Client) error {
		return putACL(ctx, client, types.BucketCannedACLPublicRead)
	})
	require.NoError(t, putACL(t.Context(), newSDKClient(), types.BucketCannedACLPrivate))
	deliver()
	shown, err := adminClient.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: bucket})
	require.NoError(t, err)
	knownbug.AllowFailure(t, delayedRequestIssue, func(t require.TestingT) { require.False(t, shown.IsPublicRead) })
}
