package s3test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// The connections to the paused node stay open, as those of a proxy do after its clients have given up.
func TestBucketRequestsThatWaitedInPausedNodeDoNotApplyLate(t *testing.T) {
	const clientTimeout = 1500 * time.Millisecond
	ctx, paused, live := t.Context(), cluster.File.Nodes[1], newSDKClient()
	viaPaused := newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.RetryMaxAttempts = &paused.S3Endpoint, 1 })
	aclBucket, keptBucket := createBucket(t), createBucket(t)

	pauseNode(t, paused.ID)
	results := make(chan error, 2)
	go func() {
		_, err := viaPaused.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &aclBucket, ACL: types.BucketCannedACLPublicRead})
		results <- err
	}()
	go func() {
		_, err := viaPaused.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &keptBucket})
		results <- err
	}()
	time.Sleep(clientTimeout)
	_, err := live.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &aclBucket, ACL: types.BucketCannedACLPrivate})
	require.NoError(t, err)
	_, err = live.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &keptBucket})
	require.NoError(t, err)
	require.NoError(t, cluster.ResumeNode(paused.ID))
	for range cap(results) {
		assert.ErrorContains(t, <-results, "StatusCode: 503")
	}

	shown, err := adminClient.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: aclBucket})
	require.NoError(t, err)
	assert.False(t, shown.IsPublicRead)
	_, err = adminClient.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: keptBucket})
	assert.NoError(t, err)
}
