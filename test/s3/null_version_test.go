package s3test

import (
	"net/http"
	"strconv"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopyOfNullVersionToItsKeyDoesNotUndoConcurrentWrite(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	setVersioning(t, bucket, types.BucketVersioningStatusSuspended)
	for round := range 20 {
		key := strconv.Itoa(round)
		putObject(t, client, bucket, key, []byte("old"))
		var copying sync.WaitGroup
		copying.Go(func() {
			_, err := client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &bucket, Key: &key, CopySource: new(bucket + "/" + key + "?versionId=null"), MetadataDirective: "REPLACE"})
			assert.NoError(t, err)
		})
		putVersion(t, bucket, key, "new")
		copying.Wait()
		requireVersion(t, bucket, key, nil, "new")
	}
}

func TestCopyOfNoncurrentNullVersionTestsConditionsOnCurrentObject(t *testing.T) {
	bucket := createBucket(t)
	path := "/" + bucket + "/key"
	putVersion(t, bucket, "key", "null")
	nullETag := *requireVersion(t, bucket, "key", nil, "null").ETag
	setVersioning(t, bucket, types.BucketVersioningStatusEnabled)
	putVersion(t, bucket, "key", "current")
	requireStatus := func(expected int, header, value string) {
		response, _ := sendSigned(t, http.MethodPut, path, "", "x-amz-copy-source", path+"?versionId=null", header, value)
		require.Equal(t, expected, response.StatusCode, "%s: %s", header, value)
	}
	requireStatus(http.StatusPreconditionFailed, "If-Match", nullETag)
	requireStatus(http.StatusPreconditionFailed, "If-None-Match", "*")
	requireStatus(http.StatusOK, "If-Match", *requireVersion(t, bucket, "key", nil, "current").ETag)
	sendSigned(t, http.MethodDelete, path, "")
	requireStatus(http.StatusNotFound, "If-Match", "*")
	requireStatus(http.StatusOK, "If-None-Match", "*")
	requireVersion(t, bucket, "key", nil, "null")
}

// In either order, the key ends without an object.
func TestBatchDeleteOfNullVersionRemovesResultOfConcurrentConditionalWrite(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	setVersioning(t, bucket, types.BucketVersioningStatusSuspended)
	for round := range 20 {
		key := strconv.Itoa(round)
		putObject(t, client, bucket, key, []byte("old"))
		var deleting sync.WaitGroup
		deleting.Go(func() {
			output, err := client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: &bucket,
				Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key, VersionId: new("null")}}}})
			if assert.NoError(t, err) {
				assert.Empty(t, output.Errors)
			}
		})
		sendSigned(t, http.MethodPut, "/"+bucket+"/"+key, "new", "If-Match", "*")
		deleting.Wait()
		response, _ := sendSigned(t, http.MethodGet, "/"+bucket+"/"+key, "")
		require.Equal(t, http.StatusNotFound, response.StatusCode, "round %d", round)
	}
}
