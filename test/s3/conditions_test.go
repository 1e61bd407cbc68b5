package s3test

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func addHeader(name, value string) func(*s3.Options) {
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value))
}

func TestRepeatedConditionalCompleteSucceeds(t *testing.T) {
	for header, formatValue := range map[string]func(original *s3.GetObjectOutput) string{
		"If-Unmodified-Since": func(original *s3.GetObjectOutput) string { return original.LastModified.Format(http.TimeFormat) },
		"If-Match":            func(original *s3.GetObjectOutput) string { return `"other", ` + *original.ETag },
	} {
		t.Run(header, func(t *testing.T) {
			client, bucket, key := newSDKClient(), createBucket(t), "key"
			target := s3.GetObjectInput{Bucket: &bucket, Key: &key}
			putObject(t, client, bucket, key, []byte("original"))
			original := requireObject(t, client, target, []byte("original"))
			time.Sleep(time.Until(original.LastModified.Add(time.Second)))
			condition := addHeader(header, formatValue(original))
			winner := uploadParts(t, client, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key}, []byte("winner"))
			loser := uploadParts(t, client, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key}, []byte("loser"))
			for range 2 {
				_, err := client.CompleteMultipartUpload(t.Context(), winner, condition)
				require.NoError(t, err)
				_, err = client.CompleteMultipartUpload(t.Context(), loser, condition)
				require.Equal(t, "PreconditionFailed", getErrorCode(err))
				requireObject(t, client, target, []byte("winner"))
			}

			_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
			require.NoError(t, err)
			_, err = client.CompleteMultipartUpload(t.Context(), winner, condition)
			require.NoError(t, err)
			require.Empty(t, listKeys(t, client, s3.ListObjectsV2Input{Bucket: &bucket}))
			_, err = client.CompleteMultipartUpload(t.Context(), loser)
			require.NoError(t, err, "a failed condition must leave the upload open")
			requireObject(t, client, target, []byte("loser"))
		})
	}
}

func TestOnlyOneConditionalDeleteSucceeds(t *testing.T) {
	client, bucket, key := newSDKClient(), createBucket(t), "key"
	target := &s3.DeleteObjectInput{Bucket: &bucket, Key: &key}
	putObject(t, client, bucket, key, []byte("lock"))
	eTag := *requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte("lock")).ETag
	_, err := client.DeleteObject(t.Context(), target, addHeader("If-Match", eTag))
	require.NoError(t, err)
	for _, ifMatch := range []string{eTag, "*", `"other", ` + eTag} {
		_, err = client.DeleteObject(t.Context(), target, addHeader("If-Match", ifMatch))
		require.Equal(t, "NoSuchKey", getErrorCode(err), ifMatch)
	}
	_, err = client.DeleteObject(t.Context(), target, addHeader("x-amz-if-match-size", "4"))
	require.NoError(t, err)
}
