package s3test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadsWithoutContentReportDeletedBucket(t *testing.T) {
	ctx := t.Context()
	getError := func(_ any, err error) error { return err }
	for name, read := range map[string]func(client *s3.Client, bucket *string) error{
		"location": func(client *s3.Client, bucket *string) error {
			return getError(client.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: bucket}))
		},
		"versioning": func(client *s3.Client, bucket *string) error {
			return getError(client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: bucket}))
		},
		"empty listing": func(client *s3.Client, bucket *string) error {
			return getError(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: new(int32(0))}))
		},
	} {
		bucket := createBucket(t)
		var clients []*s3.Client
		for _, node := range cluster.GetFile().Nodes {
			client := newSDKClient(func(options *s3.Options) { options.BaseEndpoint = &node.S3Endpoint })
			require.NoError(t, read(client, &bucket), name)
			clients = append(clients, client)
		}
		require.NoError(t, getError(clients[0].DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket})))
		for _, client := range clients {
			assert.ErrorContains(t, read(client, &bucket), "NoSuchBucket", name)
		}
	}
}
