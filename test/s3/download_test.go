package s3test

import (
	"bytes"
	"io"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
)

func TestSplitDoesNotEndDownloadOfRenamedObject(t *testing.T) {
	const oldKey, newKey = "z", "a" // The deleted key goes to the child.
	client, bucket, data := newSDKClient(), createBucket(t), createData(32<<20)
	putObject(t, client, bucket, oldKey, data)
	download, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: new(oldKey)})
	require.NoError(t, err)
	defer download.Body.Close()
	_, err = client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &bucket, Key: new(newKey), CopySource: new(bucket + "/" + oldKey)})
	require.NoError(t, err)
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: new(oldKey)})
	require.NoError(t, err)
	_, err = adminClient.SplitBucket(t.Context(), adminapi.SplitRequest{Name: bucket, Key: "m"}, nil)
	require.NoError(t, err)
	received, err := io.ReadAll(download.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}
