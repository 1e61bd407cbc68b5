package s3test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func setVersioning(t *testing.T, bucket string, status types.BucketVersioningStatus) {
	_, err := newSDKClient().PutBucketVersioning(t.Context(),
		&s3.PutBucketVersioningInput{Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	require.NoError(t, err)
}

// putVersion returns the version ID, or "".
func putVersion(t *testing.T, bucket, key, body string) string {
	output, err := newSDKClient().PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(body)})
	require.NoError(t, err)
	return aws.ToString(output.VersionId)
}

// requireVersion reads the current version if versionID is nil.
func requireVersion(t *testing.T, bucket, key string, versionID *string, expectedBody string) *s3.GetObjectOutput {
	t.Helper()
	output, err := newSDKClient().GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: versionID})
	require.NoError(t, err)
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	require.Equal(t, expectedBody, string(body))
	return output
}

// deleteAllVersions deletes each page before it lists the next, and returns the number of versions and markers.
func deleteAllVersions(t *testing.T, bucket string) (count int) {
	client := newSDKClient()
	for pages := s3.NewListObjectVersionsPaginator(client, &s3.ListObjectVersionsInput{Bucket: &bucket, MaxKeys: aws.Int32(2)}); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		var targets []types.ObjectIdentifier
		for _, version := range page.Versions {
			targets = append(targets, types.ObjectIdentifier{Key: version.Key, VersionId: version.VersionId})
		}
		for _, marker := range page.DeleteMarkers {
			targets = append(targets, types.ObjectIdentifier{Key: marker.Key, VersionId: marker.VersionId})
		}
		output, err := client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: targets}})
		require.NoError(t, err)
		require.Empty(t, output.Errors)
		count += len(targets)
	}
	return count
}

func TestVersionIDsOnEveryOperation(t *testing.T) {
	runOnBothPartitionings(t, func(t *testing.T, b *partitionedBucket) {
		ctx, client, bucket, key := t.Context(), newSDKClient(), b.name, "z+ key"
		require.Empty(t, putVersion(t, bucket, key, "null"))
		setVersioning(t, bucket, types.BucketVersioningStatusEnabled)
		require.Equal(t, "null", *requireVersion(t, bucket, key, nil, "null").VersionId)
		upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key, Tagging: aws.String("kind=multipart")})
		require.NoError(t, err)
		first := putVersion(t, bucket, key, "first")
		b.splitAt(key)

		deleted, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
		require.NoError(t, err)
		require.True(t, *deleted.DeleteMarker)
		response, _ := sendRequest(t, http.MethodGet, presignGet(t, bucket, key), "")
		require.Equal(t, []any{404, "true", *deleted.VersionId}, []any{response.StatusCode, response.Header.Get("x-amz-delete-marker"), response.Header.Get("x-amz-version-id")})
		_, err = client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: deleted.VersionId})
		require.ErrorContains(t, err, "MethodNotAllowed")

		source := fmt.Sprintf("%s/%s?versionId=%s", bucket, url.QueryEscape(key), first)
		part, err := client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
			CopySource: &source, CopySourceRange: aws.String("bytes=1-3")})
		require.NoError(t, err)
		require.Equal(t, first, *part.CopySourceVersionId)
		completed, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.CopyPartResult.ETag}}}})
		require.NoError(t, err)
		copied, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: &key, CopySource: &source})
		require.NoError(t, err)
		require.Equal(t, *copied.VersionId, *requireVersion(t, bucket, key, nil, "first").VersionId)
		require.EqualValues(t, 1, *requireVersion(t, bucket, key, completed.VersionId, "irs").TagCount)
		requireVersion(t, bucket, key, aws.String("null"), "null")

		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: &key, VersionId: &first, IfMatch: completed.ETag})
		require.ErrorContains(t, err, "PreconditionFailed")
		setVersioning(t, bucket, types.BucketVersioningStatusSuspended)
		require.Empty(t, putVersion(t, bucket, key, "suspended"))
		requireVersion(t, bucket, key, aws.String("null"), "suspended")
		putVersion(t, bucket, "a", "other partition")
		require.Equal(t, 6, deleteAllVersions(t, bucket))
		_, err = client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: &first})
		require.ErrorContains(t, err, "NoSuchVersion")
		_, err = client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &bucket})
		require.NoError(t, err)
	})
}

func TestPublicBucketShowsOnlyCurrentVersions(t *testing.T) {
	bucket := createBucket(t)
	_, err := newSDKClient().PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: types.BucketCannedACLPublicRead})
	require.NoError(t, err)
	putVersion(t, bucket, "key", "null")
	setVersioning(t, bucket, types.BucketVersioningStatusEnabled)
	replaced, current := putVersion(t, bucket, "key", "replaced"), putVersion(t, bucket, "key", "current")
	for path, expected := range map[string]int{"/key": 200, "/key?versionId=" + current: 200, "/key?versionId=" + replaced: 403, "/key?versionId=null": 403,
		"/key?tagging&versionId=" + replaced: 403, "?versions": 403} {
		response, _ := sendRequest(t, http.MethodGet, gateway.S3Endpoint+"/"+bucket+path, "")
		require.Equal(t, expected, response.StatusCode, path)
	}
}

func TestTagsInUploadsAndCopies(t *testing.T) {
	ctx, client, bucket := t.Context(), newSDKClient(), createBucket(t)
	requireTags := func(key string, expected ...string) {
		t.Helper()
		output, err := client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &bucket, Key: &key})
		require.NoError(t, err)
		var actual []string
		for _, tag := range output.TagSet {
			actual = append(actual, *tag.Key, *tag.Value)
		}
		require.Equal(t, expected, actual)
	}
	put := func(tagging string) error {
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: aws.String("key"), Body: strings.NewReader("body"), Tagging: &tagging})
		return err
	}
	require.NoError(t, put("b=%3C%26%3E+x&a"))
	require.ErrorContains(t, put("a=1&a=2"), "InvalidTag")
	for key, directive := range map[string]types.TaggingDirective{"kept": "", "replaced": types.TaggingDirectiveReplace} {
		_, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: &key, CopySource: aws.String(bucket + "/key"),
			MetadataDirective: types.MetadataDirectiveReplace, TaggingDirective: directive, Tagging: aws.String("c=d")})
		require.NoError(t, err)
	}
	requireTags("kept", "a", "", "b", "<&> x")
	requireTags("replaced", "c", "d")
	_, err := client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &bucket, Key: aws.String("key"),
		Tagging: &types.Tagging{TagSet: []types.Tag{{Key: aws.String("e"), Value: aws.String("f")}}}})
	require.NoError(t, err)
	requireTags("key", "e", "f")
	require.Nil(t, requireVersion(t, bucket, "key", nil, "body").VersionId)
	_, err = client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &bucket, Key: aws.String("key")})
	require.NoError(t, err)
	requireTags("key")
}
