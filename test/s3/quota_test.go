package s3test

import (
	"bytes"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
)

func TestQuotaCountsPartsOnce(t *testing.T) {
	ctx, owner, bucket, key := t.Context(), newSDKClient(), createBucket(t), "key"
	runProgram(t, binary, "bucket", "quota", bucket, "--bytes", "1MiB", "--cluster", cluster.FilePath)
	runProgram(t, binary, "bucket", "quota", bucket, "--objects", "5", "--cluster", cluster.FilePath)
	require.Equal(t, "1.0 MiB, 5 objects", runProgram(t, binary, "bucket", "quota", bucket, "--cluster", cluster.FilePath))

	_, err := owner.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(createData(1<<20 + 1))})
	require.Equal(t, "QuotaExceeded", getErrorCode(err))
	native, err := client.Open(cluster.FilePath)
	require.NoError(t, err)
	defer native.Close()
	_, err = native.Put(ctx, bucket, key, bytes.NewReader(createData(1<<20+1)), nil)
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	require.ErrorIs(t, err, client.ErrRefused)

	upload, err := owner.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	uploadPart := func(size int) (*s3.UploadPartOutput, error) {
		return owner.UploadPart(ctx, &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(createData(size))})
	}
	_, err = uploadPart(1<<20 + 1)
	require.Equal(t, "QuotaExceeded", getErrorCode(err))
	part, err := uploadPart(1 << 20)
	require.NoError(t, err)
	_, err = owner.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}})
	require.NoError(t, err)
	require.NoError(t, native.Delete(ctx, bucket, key, nil))
}

// The version that a removal has made current has the state of that removal, which its copy must not inherit.
func TestQuotaRefusesCopyOfPromotedVersion(t *testing.T) {
	ctx, owner, bucket, requireSuccess := t.Context(), newSDKClient(), createBucket(t), requireSuccessOf(t)
	setVersioning(t, bucket, types.BucketVersioningStatusEnabled)
	putObject(t, owner, bucket, "key", []byte("promoted"))
	removed, err := owner.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new("key")})
	require.NoError(t, err)
	requireSuccess(owner.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: new("key"), VersionId: removed.VersionId}))
	for _, target := range []string{bucket, createBucket(t)} {
		runProgram(t, binary, "bucket", "quota", target, "--bytes", "1", "--cluster", cluster.FilePath)
		_, err = owner.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &target, Key: new("copy"), CopySource: new(bucket + "/key")})
		require.Equal(t, "QuotaExceeded", getErrorCode(err))
	}
}
