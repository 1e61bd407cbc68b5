package s3test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func createKeyClient(t *testing.T, bucket string, right adminapi.Right) *s3.Client {
	key, err := adminClient.CreateKey(t.Context(), "", map[string]adminapi.Right{bucket: right})
	require.NoError(t, err)
	return newSDKClient(func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(key.AccessKey, key.SecretKey, "")
	})
}

func TestOwnershipDecidesWhetherWriterPublishes(t *testing.T) {
	ctx, owner, bucket, requireSuccess := t.Context(), newSDKClient(), createBucket(t), requireSuccessOf(t)
	writer := createKeyClient(t, bucket, adminapi.RightWrite)
	const public = types.ObjectCannedACLPublicRead
	checkPublishing := func(expectedCode string) {
		t.Helper()
		putObject(t, writer, bucket, "changed", []byte("body"))
		_, putErr := writer.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new("put"), ACL: public, Body: strings.NewReader("body")})
		_, copyErr := writer.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: new("copy"), CopySource: new(bucket + "/changed"), ACL: public})
		_, uploadErr := writer.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: new("parts"), ACL: public})
		_, changeErr := writer.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: &bucket, Key: new("changed"), ACL: public})
		for _, err := range []error{putErr, copyErr, uploadErr, changeErr} {
			if expectedCode == "" {
				require.NoError(t, err)
			} else {
				require.Equal(t, expectedCode, getErrorCode(err))
			}
		}
	}
	checkUnsetOwnership := func() {
		t.Helper()
		_, err := owner.GetBucketOwnershipControls(ctx, &s3.GetBucketOwnershipControlsInput{Bucket: &bucket})
		require.Equal(t, "OwnershipControlsNotFoundError", getErrorCode(err))
		checkPublishing("AccessDenied")
		checkAnonymousReads(t, bucket, http.StatusForbidden, "/changed")
	}
	checkUnsetOwnership()
	for _, test := range []struct {
		ownership    types.ObjectOwnership
		expectedCode string
	}{{types.ObjectOwnershipObjectWriter, ""}, {types.ObjectOwnershipBucketOwnerEnforced, "AccessControlListNotSupported"}, {types.ObjectOwnershipBucketOwnerPreferred, ""}} {
		requireSuccess(owner.PutBucketOwnershipControls(ctx, &s3.PutBucketOwnershipControlsInput{Bucket: &bucket,
			OwnershipControls: &types.OwnershipControls{Rules: []types.OwnershipControlsRule{{ObjectOwnership: test.ownership}}}}))
		output, err := owner.GetBucketOwnershipControls(ctx, &s3.GetBucketOwnershipControlsInput{Bucket: &bucket})
		require.NoError(t, err)
		require.Equal(t, test.ownership, output.OwnershipControls.Rules[0].ObjectOwnership)
		checkPublishing(test.expectedCode)
	}
	completion := uploadParts(t, writer, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: new("late"), ACL: public}, createData(100))
	requireSuccess(owner.DeleteBucketOwnershipControls(ctx, &s3.DeleteBucketOwnershipControlsInput{Bucket: &bucket}))
	_, err := writer.CompleteMultipartUpload(ctx, completion)
	require.Equal(t, "AccessDenied", getErrorCode(err))
	checkUnsetOwnership()
	checkAnonymousReads(t, bucket, http.StatusOK, "/put", "/copy")
}
