package s3test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// abandonmentTimeout is the timeout of the clients that give up a request.
const abandonmentTimeout = 2 * time.Second

// createClientAddress returns an option that keeps a gateway from applying what it has learned about the clocks of other tests.
func createClientAddress() func(*s3.Options) {
	header := smithyhttp.SetHeaderValue("X-Forwarded-For", rand.Text())
	return func(options *s3.Options) { options.APIOptions = append(options.APIOptions, header) }
}

// skewedSigner dates requests with a clock that is ahead by its value.
type skewedSigner time.Duration

func (s skewedSigner) SignHTTP(ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	return v4.NewSigner().SignHTTP(ctx, credentials, request, payloadHash, service, region, time.Now().Add(time.Duration(s)), options...)
}

func (s skewedSigner) setOption(options *s3.Options) { options.HTTPSignerV4 = s }

// copyClient returns a client for the endpoint of client. An SDK ignores the signer in the options of a single call.
func (s skewedSigner) copyClient(client *s3.Client, address func(*s3.Options)) *s3.Client {
	return newSDKClient(s.setOption, address, func(options *s3.Options) { options.BaseEndpoint = client.Options().BaseEndpoint })
}

func TestSignedRequestDelayedInProxyDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	bucket, emptyBucket, key, direct := createBucket(t), createBucket(t), "key", newSDKClient()
	require.NoError(t, putText(t, direct, bucket, "source", "source"))
	upload, err := direct.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	uploadPart := func(ctx context.Context, client *s3.Client, options ...func(*s3.Options)) error {
		_, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(rand.Text())}, options...)
		return err
	}
	address, deliveries := createClientAddress(), map[string]func() int{}
	for name, send := range map[string]func(context.Context, *s3.Client) (err error){
		"PutObject": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("abandoned")}, address)
			return err
		},
		"DeleteObject": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key}, address)
			return err
		},
		"DeleteObject with a fast clock": func(ctx context.Context, client *s3.Client) (err error) {
			fast, ownAddress := skewedSigner(5*time.Minute), createClientAddress()
			_, err = fast.copyClient(direct, ownAddress).HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket}) // It shows the clock.
			require.NoError(t, err)
			_, err = fast.copyClient(client, ownAddress).DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
			return err
		},
		"DeleteObjects": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}}, address)
			return err
		},
		"CopyObject": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: &key, CopySource: new(bucket + "/source")}, address)
			return err
		},
		"DeleteObjectTagging": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &bucket, Key: &key}, address)
			return err
		},
		"UploadPart": func(ctx context.Context, client *s3.Client) error { return uploadPart(ctx, client, address) },
		"AbortMultipartUpload": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId}, address)
			return err
		},
		"PutBucketAcl": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &bucket, ACL: types.BucketCannedACLPublicRead}, address)
			return err
		},
		"PutBucketNotificationConfiguration": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.PutBucketNotificationConfiguration(ctx, &s3.PutBucketNotificationConfigurationInput{Bucket: &bucket, NotificationConfiguration: new(types.NotificationConfiguration)}, address)
			return err
		},
		"DeleteBucket": func(ctx context.Context, client *s3.Client) (err error) {
			_, err = client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &emptyBucket}, address)
			return err
		},
	} {
		deliveries[name] = abandonInTransit(t, send)
	}
	time.Sleep(abandonmentTimeout + time.Second) // The error of a learned clock is known to a second.
	require.NoError(t, putText(t, direct, bucket, key, "last"))
	require.NoError(t, uploadPart(t.Context(), direct))
	for name, deliver := range deliveries {
		assert.GreaterOrEqual(t, deliver(), http.StatusInternalServerError, name)
	}
	require.Equal(t, "last", readTextOrAbsent(t, bucket, key))
}

func TestClientWithSlowClockWritesBusyKeyAndSettings(t *testing.T) {
	bucket, key, right := createBucket(t), "key", newSDKClient()
	slow := newSDKClient(skewedSigner(-10*time.Minute).setOption, createClientAddress(), func(options *s3.Options) {
		options.Retryer = retry.AddWithMaxAttempts(retry.AddWithMaxBackoffDelay(retry.NewStandard(), 100*time.Millisecond), 10)
	})
	for range 3 {
		require.NoError(t, putText(t, right, bucket, key, "right"))
		require.NoError(t, putText(t, slow, bucket, key, "slow"))
		require.Equal(t, "slow", readTextOrAbsent(t, bucket, key))
	}
	_, err := slow.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: types.BucketCannedACLPrivate})
	require.NoError(t, err)
}

func TestClientWithSlowClockReplacesItsOwnWritesWithoutRetries(t *testing.T) {
	bucket, key := "slow-"+strings.ToLower(rand.Text()), "key"
	slow := newSDKClient(skewedSigner(-10*time.Minute).setOption, createClientAddress(), func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	_, err := slow.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, putText(t, slow, bucket, key, "first"))
		require.NoError(t, putText(t, slow, bucket, key, "second"))
		_, err = slow.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
		require.NoError(t, err)
	}
}

// startProxiedPut sends the head of a signed PUT, and the first sentSize bytes of its body. The connection stays open, as
// that of a proxy does after its client has given up.
func startProxiedPut(t *testing.T, bucket, key string, size, sentSize int) net.Conn {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, fmt.Sprintf("%s/%s/%s", gateway.S3Endpoint, bucket, key), bytes.NewReader(make([]byte, size)))
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	file := cluster.GetFile()
	require.NoError(t, skewedSigner(0).SignHTTP(t.Context(), aws.Credentials{AccessKeyID: file.AccessKey, SecretAccessKey: file.SecretKey}, request, "UNSIGNED-PAYLOAD", "s3", region, time.Time{}))
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = connection.Write(encoded.Bytes()[:encoded.Len()-size+sentSize])
	require.NoError(t, err)
	return connection
}

func TestPutWhoseBodyStalledInProxyDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	const size, sentSize = 100_000, 50_000
	bucket := createBucket(t)
	require.NoError(t, putText(t, newSDKClient(), bucket, "unchanged", "first"))
	overtaken, unchanged := startProxiedPut(t, bucket, "key", size, sentSize), startProxiedPut(t, bucket, "unchanged", size, sentSize)
	time.Sleep(abandonmentTimeout + time.Second) // The excess covers a late start of the handler.
	require.NoError(t, putText(t, newSDKClient(), bucket, "key", "last"))
	for connection, expected := range map[net.Conn]int{overtaken: http.StatusServiceUnavailable, unchanged: http.StatusOK} {
		_, err := connection.Write(make([]byte, size-sentSize))
		require.NoError(t, err)
		require.Equal(t, expected, readStatus(t, connection))
	}
	require.Equal(t, "last", readTextOrAbsent(t, bucket, "key"))
}

const lateRequestIssue = "A proxy can deliver an abandoned request that does not show its age"

// A client that waits sends the same bytes at the same times, and its slow upload must succeed beside other writers.
func TestPutWhoseBodyTricklesThroughProxyDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	const pieceSize, pieceCount = 10_000, 25
	bucket := createBucket(t)
	connection := startProxiedPut(t, bucket, "key", pieceSize*(pieceCount+1), pieceSize)
	for index := range pieceCount {
		if time.Sleep(abandonmentTimeout / 20); index == pieceCount-1 {
			require.NoError(t, putText(t, newSDKClient(), bucket, "key", "last"))
		}
		_, err := connection.Write(make([]byte, pieceSize))
		require.NoError(t, err)
	}
	status := readStatus(t, connection)
	knownbug.AllowFailure(t, lateRequestIssue, func(t require.TestingT) { require.Equal(t, http.StatusServiceUnavailable, status) })
}

func TestPresignedRequestDelayedInProxyDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	bucket, key := createBucket(t), "key"
	presigned, err := s3.NewPresignClient(newSDKClient()).PresignDeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), presigned.Method, presigned.URL, nil)
	require.NoError(t, err)
	time.Sleep(abandonmentTimeout)
	require.NoError(t, putText(t, newSDKClient(), bucket, key, "last"))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	text := readTextOrAbsent(t, bucket, key)
	knownbug.ExpectFailure(t, lateRequestIssue, func(t require.TestingT) { require.Equal(t, "last", text) })
}

// The gateway sees a timely request of a clock that is a little less ahead.
func TestDelayedRequestOfUnknownFastClockDoesNotUndoLaterOne(t *testing.T) {
	t.Parallel()
	bucket, key := createBucket(t), "key"
	deliver := abandonInTransit(t, func(ctx context.Context, client *s3.Client) error {
		_, err := skewedSigner(time.Minute).copyClient(client, createClientAddress()).DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
		return err
	})
	time.Sleep(abandonmentTimeout)
	require.NoError(t, putText(t, newSDKClient(), bucket, key, "last"))
	deliver()
	text := readTextOrAbsent(t, bucket, key)
	knownbug.ExpectFailure(t, lateRequestIssue, func(t require.TestingT) { require.Equal(t, "last", text) })
}
