package s3test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// checkBrowserRedirect delivers an abandoned request of send after sendLater, and then repeats it for a browser that waits.
func checkBrowserRedirect(t *testing.T, send func(context.Context, *s3.Client) error, sendLater func(), hasTakenEffect func() bool) {
	deliver := abandonInTransit(t, send)
	sendLater()
	require.Equal(t, http.StatusTemporaryRedirect, deliver())
	require.False(t, hasTakenEffect())
	require.NoError(t, send(t.Context(), newSDKClient(func(options *s3.Options) { options.HTTPClient = redirectFollower{} })))
	require.True(t, hasTakenEffect())
}

func TestDelayedBucketCommandOfBrowserDoesNotUndoLaterOne(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	sendCreate := func(ctx context.Context, client *s3.Client) error {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket}, addBrowserHeaders)
		return err
	}
	sendDelete := func(ctx context.Context, client *s3.Client) error {
		_, err := client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket}, addBrowserHeaders)
		return err
	}
	hasBucket := func() bool {
		_, err := client.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: &bucket})
		if err != nil {
			require.ErrorAs(t, err, new(*types.NotFound))
		}
		return err == nil
	}
	browser := newSDKClient(func(options *s3.Options) { options.HTTPClient = redirectFollower{} })
	checkBrowserRedirect(t, sendCreate, func() { require.NoError(t, sendDelete(t.Context(), browser)) }, hasBucket)
	checkBrowserRedirect(t, sendDelete, func() {
		require.NoError(t, sendDelete(t.Context(), browser))
		require.NoError(t, sendCreate(t.Context(), browser))
	}, func() bool { return !hasBucket() })
}

func TestDelayedEndOfUploadByBrowserDoesNotUndoLaterWrite(t *testing.T) {
	client, bucket, key := newSDKClient(), createBucket(t), "key"
	createUpload := func(t *testing.T) (uploadID *string) {
		upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
		require.NoError(t, err)
		return upload.UploadId
	}
	uploadPart := func(t *testing.T, uploadID *string) types.CompletedPart {
		part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: uploadID, PartNumber: new(int32(1)), Body: strings.NewReader("part")})
		require.NoError(t, err)
		return types.CompletedPart{PartNumber: new(int32(1)), ETag: part.ETag}
	}
	t.Run("Complete", func(t *testing.T) {
		uploadID := createUpload(t)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{uploadPart(t, uploadID)}}
		checkBrowserRedirect(t, func(ctx context.Context, client *s3.Client) error {
			_, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: uploadID, MultipartUpload: parts}, addBrowserHeaders)
			return err
		}, func() { require.NoError(t, putText(t, client, bucket, key, "last")) }, func() bool { return readTextOrAbsent(t, bucket, key) != "last" })
	})
	t.Run("Abort", func(t *testing.T) {
		uploadID := createUpload(t)
		checkBrowserRedirect(t, func(ctx context.Context, client *s3.Client) error {
			_, err := client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: uploadID}, addBrowserHeaders)
			return err
		}, func() { uploadPart(t, uploadID) }, func() bool {
			_, err := client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: &bucket, Key: &key, UploadId: uploadID})
			if err != nil {
				require.ErrorContains(t, err, "NoSuchUpload")
			}
			return err != nil
		})
	})
}
