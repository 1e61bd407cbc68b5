package s3test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// checkAnonymousReads sends a GET for each path in bucket to every node.
func checkAnonymousReads(t *testing.T, bucket string, expectedStatus int, paths ...string) {
	t.Helper()
	for _, path := range paths {
		for _, node := range cluster.GetFile().Nodes {
			response, body := sendRequest(t, http.MethodGet, node.S3Endpoint+"/"+bucket+path, "")
			assert.Equal(t, expectedStatus, response.StatusCode, "%s on %s: %.200s", path, node.ID, body)
		}
	}
}

func openNativeClientWithoutRights(t *testing.T) *client.Client {
	key, err := adminClient.CreateKey(t.Context(), "test", map[string]adminapi.Right{"other": adminapi.RightRead})
	require.NoError(t, err)
	options, err := client.LoadOptions(cluster.FilePath)
	require.NoError(t, err)
	options.AccessKey, options.SecretKey = key.AccessKey, key.SecretKey
	native, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(func() { native.Close() })
	return native
}

func TestPolicyMakesPrefixPublic(t *testing.T) {
	ctx, owner, bucket, data := t.Context(), newSDKClient(), createBucket(t), createData(300_000)
	for _, key := range []string{"public/a", "private/a"} {
		_, err := owner.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(data), Tagging: new("owner=1")})
		require.NoError(t, err)
	}
	document := strings.ReplaceAll(`{"Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"ARN/public/*"},{"Effect":"Allow",`+
		`"Principal":"*","Action":"s3:ListBucket","Resource":"ARN","Condition":{"StringLike":{"s3:prefix":"listed/*"}}}]}`, "ARN", "arn:aws:s3:::"+bucket)
	for _, test := range [][2]string{{document, "<nil>"}, {strings.Replace(document, "Allow", "Deny", 1), "NotImplemented"}, {"{", "MalformedPolicy"}} {
		_, err := owner.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: &bucket, Policy: &test[0]})
		require.Equal(t, test[1], getErrorCode(err))
	}
	checkAnonymousReads(t, bucket, http.StatusOK, "/public/a", "?prefix=listed/", "?location")
	checkAnonymousReads(t, bucket, http.StatusNotFound, "/public/absent")
	checkAnonymousReads(t, bucket, http.StatusForbidden, "/private/a", "/private/absent", "", "?prefix=public/", "?versions", "?policy",
		"/public/a?tagging", "/public/a?acl", "?uploads&prefix=listed/")
	stored, err := owner.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: &bucket})
	require.NoError(t, err)
	require.Equal(t, document, *stored.Policy)
	response, _ := sendRequest(t, http.MethodHead, gateway.S3Endpoint+"/"+bucket+"/public/a", "")
	require.Empty(t, response.Header.Get("x-amz-tagging-count"))

	for _, node := range cluster.GetFile().Nodes { // A lookup by name relies on the node's copy of the directory, which this refreshes.
		_, err := owner.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: &bucket}, func(options *s3.Options) { options.BaseEndpoint = &node.S3Endpoint })
		require.NoError(t, err)
	}
	native := openNativeClientWithoutRights(t)
	opened, err := native.Get(ctx, bucket, "public/a", nil)
	require.NoError(t, err)
	received, err := io.ReadAll(opened)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.True(t, bytes.Equal(data, received))
	require.Empty(t, opened.Tags)
	_, err = native.Stat(ctx, bucket, "private/a")
	require.ErrorIs(t, err, client.ErrAccessDenied)
	for _, err = range native.List(ctx, bucket, &client.ListOptions{Prefix: "public/"}) {
		require.ErrorIs(t, err, client.ErrAccessDenied)
	}

	requireSuccessOf(t)(owner.DeleteBucketPolicy(ctx, &s3.DeleteBucketPolicyInput{Bucket: &bucket}))
	checkAnonymousReads(t, bucket, http.StatusForbidden, "/public/a", "?prefix=listed/", "?location")
	_, err = native.Stat(ctx, bucket, "public/a")
	require.ErrorIs(t, err, client.ErrAccessDenied)
	_, err = owner.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: &bucket})
	require.Equal(t, "NoSuchBucketPolicy", getErrorCode(err))
}

func requireSuccessOf(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		require.NoError(t, err)
	}
}

func TestACLMakesObjectPublic(t *testing.T) {
	ctx, owner, bucket, requireSuccess := t.Context(), newSDKClient(), createBucket(t), requireSuccessOf(t)
	setVersioning(t, bucket, types.BucketVersioningStatusEnabled)
	const public = types.ObjectCannedACLPublicRead
	first, err := owner.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new("put"), ACL: public, Body: strings.NewReader("body")})
	require.NoError(t, err)
	requireSuccess(owner.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: new("copy"), CopySource: new(bucket + "/put")}))
	requireSuccess(owner.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: new("public-copy"), CopySource: new(bucket + "/copy"), ACL: public}))
	upload, err := owner.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: new("parts"), ACL: public})
	require.NoError(t, err)
	part, err := owner.UploadPart(ctx, &s3.UploadPartInput{Bucket: &bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("body")})
	require.NoError(t, err)
	requireSuccess(owner.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}}))
	require.Equal(t, http.StatusNoContent, postFormFields(t, bucket, []string{"acl", string(public)}).StatusCode)
	checkAnonymousReads(t, bucket, http.StatusOK, "/key", "/put", "/put?versionId="+*first.VersionId, "/public-copy", "/parts")
	checkAnonymousReads(t, bucket, http.StatusForbidden, "/copy", "/absent", "", "?location", "/put?acl", "/put?tagging")

	for _, test := range []struct {
		acl                types.ObjectCannedACL
		status, grantCount int
	}{{public, http.StatusOK, 2}, {types.ObjectCannedACLPrivate, http.StatusForbidden, 1}} {
		requireSuccess(owner.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: &bucket, Key: new("copy"), ACL: test.acl}))
		checkAnonymousReads(t, bucket, test.status, "/copy")
		output, err := owner.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: &bucket, Key: new("copy")})
		require.NoError(t, err)
		require.Len(t, output.Grants, test.grantCount)
	}

	putObject(t, owner, bucket, "put", []byte("private"))
	requireSuccess(owner.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: new("parts")}))
	checkAnonymousReads(t, bucket, http.StatusForbidden, "/put", "/put?versionId="+*first.VersionId, "/parts")
	_, err = owner.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: &bucket, Key: new("put"), VersionId: first.VersionId, ACL: types.ObjectCannedACLPrivate})
	require.ErrorContains(t, err, "noncurrent")
	statusCode, _ := sendWithCredentials(t, issueCredentials(t, bucket, "--upload"), http.MethodPut, "/"+bucket+"/phone", "X-Amz-Acl", string(public))
	require.Equal(t, http.StatusForbidden, statusCode)

	requireSuccess(owner.PutBucketOwnershipControls(ctx, &s3.PutBucketOwnershipControlsInput{Bucket: &bucket,
		OwnershipControls: &types.OwnershipControls{Rules: []types.OwnershipControlsRule{{ObjectOwnership: types.ObjectOwnershipBucketOwnerEnforced}}}}))
	checkAnonymousReads(t, bucket, http.StatusForbidden, "/public-copy")
	requireSuccess(owner.DeleteBucketOwnershipControls(ctx, &s3.DeleteBucketOwnershipControlsInput{Bucket: &bucket}))
	checkAnonymousReads(t, bucket, http.StatusOK, "/public-copy")

	enforced := bucket + "-enforced"
	requireSuccess(owner.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &enforced, ObjectOwnership: types.ObjectOwnershipBucketOwnerEnforced}))
	_, err = owner.PutObject(ctx, &s3.PutObjectInput{Bucket: &enforced, Key: new("put"), ACL: public})
	require.Equal(t, "AccessControlListNotSupported", getErrorCode(err))
}
