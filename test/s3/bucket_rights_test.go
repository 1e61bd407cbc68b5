package s3test

import (
	"bytes"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestOnlyClusterAdminRecreatesBucketWithoutQuota(t *testing.T) {
	ctx, bucket, requireSuccess := t.Context(), createBucket(t), requireSuccessOf(t)
	runProgram(t, binary, "bucket", "quota", bucket, "--bytes", "1KiB", "--cluster", cluster.FilePath)
	putAfterRecreation := func(creator *s3.Client) error {
		requireSuccess(creator.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket}))
		requireSuccess(creator.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket}))
		_, err := creator.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new("key"), Body: bytes.NewReader(createData(2 << 10))})
		return err
	}
	require.Equal(t, "QuotaExceeded", getErrorCode(putAfterRecreation(createKeyClient(t, bucket, adminapi.RightAdmin))))
	require.NoError(t, putAfterRecreation(newSDKClient()))
}

func TestWriterCannotResumeRestore(t *testing.T) {
	bucket, file := createBucket(t), cluster.GetFile()
	setVersioning(t, bucket, types.BucketVersioningStatusEnabled)
	key, err := adminClient.CreateKey(t.Context(), "", map[string]adminapi.Right{bucket: adminapi.RightWrite})
	require.NoError(t, err)
	writer, err := client.New(client.Options{Addresses: file.ListAddresses(), CACertificate: file.CACertificate, AccessKey: key.AccessKey, SecretKey: key.SecretKey})
	require.NoError(t, err)
	defer writer.Close()
	_, err = writer.Restore(t.Context(), bucket, time.Now().Add(-time.Hour), &client.RestoreOptions{ResumeID: 1})
	require.ErrorIs(t, err, client.ErrAccessDenied)
}
