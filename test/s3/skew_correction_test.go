package s3test

import (
	"testing"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// A skew that the SDK derives from Date would make its next requests look late.
func TestSDKWithRightClockMeasuresNoSkew(t *testing.T) {
	output, err := newSDKClient().HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: new(createBucket(t))})
	require.NoError(t, err)
	_, hasDate := awsmiddleware.GetServerTime(output.ResultMetadata)
	require.True(t, hasDate)
	skew, isMeasured := awsmiddleware.GetAttemptSkew(output.ResultMetadata)
	require.False(t, isMeasured, skew)
}
