package s3test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// delayRequests makes each request late, because it leaves abandonmentTimeout after its signed date.
func delayRequests(options *s3.Options) {
	client := options.HTTPClient
	options.RetryMaxAttempts = 1
	options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		time.Sleep(abandonmentTimeout)
		return client.Do(request)
	})
}

func TestLateRetryOfDeleteObjectsDeletesTaggedVersions(t *testing.T) {
	t.Parallel()
	const versionCount = 80 // More than a gateway reads at once.
	bucket, client := createBucket(t), newSDKClient()
	_, err := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: &bucket,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})
	require.NoError(t, err)
	input := &s3.DeleteObjectsInput{Bucket: &bucket, Delete: new(types.Delete)}
	for index := range versionCount {
		key := strconv.Itoa(index)
		require.NoError(t, putText(t, client, bucket, key, "body"))
		tagged, err := client.DeleteObjectTagging(t.Context(), &s3.DeleteObjectTaggingInput{Bucket: &bucket, Key: &key})
		require.NoError(t, err)
		input.Delete.Objects = append(input.Delete.Objects, types.ObjectIdentifier{Key: &key, VersionId: tagged.VersionId})
	}
	// Each attempt has its own client and address, so that neither the SDK nor the gateway takes the delay for a wrong clock.
	_, err = newSDKClient().DeleteObjects(t.Context(), input, delayRequests, createClientAddress())
	require.ErrorContains(t, err, "might undo a later one")
	retried, err := newSDKClient().DeleteObjects(t.Context(), input, delayRequests, createClientAddress())
	require.NoError(t, err)
	require.Len(t, retried.Deleted, versionCount)
}
