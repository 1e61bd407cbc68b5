package s3test

import (
	"context"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestAbandonedBucketRequestsDoNotApplyLate(t *testing.T) {
	ctx, paused, live := t.Context(), cluster.File.Nodes[1], newSDKClient()
	viaPaused := newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.RetryMaxAttempts = &paused.S3Endpoint, 1 })
	aclBucket, corsBucket, recreatedBucket, deletedBucket := createBucket(t), createBucket(t), createBucket(t), createBucket(t)
	abandonRequest := func(send func(context.Context) error) {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, send(ctx), context.DeadlineExceeded)
	}
	requireSuccess := func(_ any, err error) { require.NoError(t, err) }
	getError := func(_ any, err error) error { return err }
	requireSuccess(viaPaused.ListBuckets(ctx, nil))

	pauseNode(t, paused.ID)
	abandonRequest(func(ctx context.Context) error {
		return getError(viaPaused.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &aclBucket, ACL: types.BucketCannedACLPublicRead}))
	})
	abandonRequest(func(ctx context.Context) error {
		return getError(viaPaused.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: &corsBucket, CORSConfiguration: &types.CORSConfiguration{
			CORSRules: []types.CORSRule{{AllowedMethods: []string{"GET"}, AllowedOrigins: []string{"*"}}}}}))
	})
	abandonRequest(func(ctx context.Context) error {
		return getError(viaPaused.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &recreatedBucket}))
	})
	abandonRequest(func(ctx context.Context) error {
		return getError(viaPaused.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &deletedBucket}))
	})
	requireSuccess(live.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &aclBucket, ACL: types.BucketCannedACLPrivate}))
	requireSuccess(live.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: &corsBucket}))
	requireSuccess(live.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &recreatedBucket}))
	requireSuccess(live.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &recreatedBucket}))
	requireSuccess(live.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &deletedBucket}))
	require.NoError(t, cluster.ResumeNode(paused.ID))
	requireSuccess(viaPaused.ListBuckets(ctx, nil))
	time.Sleep(2 * time.Second) // For the abandoned requests to take effect, if they do.

	shown, err := adminClient.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: aclBucket})
	require.NoError(t, err)
	assert.False(t, shown.IsPublicRead)
	assert.ErrorContains(t, getError(live.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: &corsBucket})), "NoSuchCORSConfiguration")
	assert.NoError(t, getError(adminClient.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: recreatedBucket})))
	assert.Equal(t, wire.CodeNoSuchBucket, wire.GetCode(getError(adminClient.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: deletedBucket}))))
}
