package watch

import (
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// listSequencers returns the distinct sequencers of the records of key.
func (r *receiver) listSequencers(key string) (sequencers []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.records {
		if record.S3.Object.Key == key {
			sequencers = append(sequencers, record.S3.Object.Sequencer)
		}
	}
	slices.Sort(sequencers)
	return slices.Compact(sequencers)
}

func TestWebhookEvents(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	gateway := c.openS3Client(c.File.AccessKey, c.File.SecretKey)

	t.Run("a copy of a multipart object is a put, and new tags are no event", func(t *testing.T) {
		c := c.bindToTest(t)
		r := c.startReceiver("kinds", nil)
		require.NoError(t, c.putRules(gateway, bucket, r.createRule("all", allCreations)))
		upload, err := gateway.CreateMultipartUpload(c.ctx, &s3.CreateMultipartUploadInput{Bucket: aws.String(bucket), Key: aws.String("upload")})
		require.NoError(t, err)
		part, err := gateway.UploadPart(c.ctx, &s3.UploadPartInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: strings.NewReader("part")})
		require.NoError(t, err)
		_, err = gateway.CompleteMultipartUpload(c.ctx, &s3.CompleteMultipartUploadInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}})
		require.NoError(t, err)
		c.waitForRecord(r, "ObjectCreated:CompleteMultipartUpload", "upload")

		_, err = gateway.PutObjectTagging(c.ctx, &s3.PutObjectTaggingInput{Bucket: upload.Bucket, Key: upload.Key,
			Tagging: &types.Tagging{TagSet: []types.Tag{{Key: aws.String("scan"), Value: aws.String("clean")}}}})
		require.NoError(t, err)
		_, err = gateway.CopyObject(c.ctx, &s3.CopyObjectInput{Bucket: upload.Bucket, Key: aws.String("copy"), CopySource: aws.String(bucket + "/upload")})
		require.NoError(t, err)
		c.waitForRecord(r, "ObjectCreated:Put", "copy")
		require.Len(t, r.listSequencers("upload"), 1)
	})

	t.Run("the sequencer rises across a re-creation", func(t *testing.T) {
		c := c.bindToTest(t)
		var sequencers []string
		for range 2 {
			r := c.startReceiver("recreated", nil)
			require.NoError(t, c.store.CreateBucket(c.ctx, "recreated"))
			require.NoError(t, c.putRules(gateway, "recreated", r.createRule("all", allCreations)))
			_, err := c.store.Put(c.ctx, "recreated", "key", strings.NewReader("x"), nil)
			require.NoError(t, err)
			sequencers = append(sequencers, c.waitForRecord(r, "ObjectCreated:Put", "key").S3.Object.Sequencer)
			require.NoError(t, c.store.Delete(c.ctx, "recreated", "key", nil))
			require.NoError(t, c.store.DeleteBucket(c.ctx, "recreated"))
		}
		require.Greater(t, sequencers[1], sequencers[0])
		require.Greater(t, len(sequencers[1]), len(sequencers[0]), "the order must not depend on the random IDs of the buckets")
	})

	t.Run("a rule without an ID gets a free one", func(t *testing.T) {
		c := c.bindToTest(t)
		r := c.startReceiver("identifiers", nil)
		require.NoError(t, c.putRules(gateway, bucket, r.createRule("", allCreations), r.createRule("rule-3", allCreations), r.createRule("", allRemovals),
			r.createRule("rule-1", allRemovals)))
		stored, err := gateway.GetBucketNotificationConfiguration(c.ctx, &s3.GetBucketNotificationConfigurationInput{Bucket: aws.String(bucket)})
		require.NoError(t, err)
		var ids []string
		for _, rule := range stored.QueueConfigurations {
			ids = append(ids, *rule.Id)
		}
		require.Equal(t, []string{"rule-2", "rule-3", "rule-4", "rule-1"}, ids)
	})
}
