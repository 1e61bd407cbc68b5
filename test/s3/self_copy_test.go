package s3test

import (
	"net/http"
	"strconv"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopyToItselfDoesNotUndoConcurrentWrite(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	for round := range 40 {
		key, isDelete := strconv.Itoa(round), round%2 == 0
		input := s3.CopyObjectInput{Bucket: &bucket, Key: &key, CopySource: new(bucket + "/" + key), MetadataDirective: "REPLACE"}
		if round < 4 { // A new checksum extends the time between the read and the write.
			input.ChecksumAlgorithm = "SHA256"
			putObject(t, client, bucket, key, createData(4<<20))
		} else {
			putObject(t, client, bucket, key, []byte("old"))
		}
		var copying sync.WaitGroup
		copying.Go(func() {
			_, err := client.CopyObject(t.Context(), &input)
			assert.Contains(t, []string{"<nil>", "NoSuchKey"}, getErrorCode(err))
		})
		method, expected := http.MethodPut, "new"
		if isDelete {
			method, expected = http.MethodDelete, "NoSuchKey"
		}
		response, _ := sendSigned(t, method, "/"+bucket+"/"+key, "new")
		copying.Wait()
		require.Less(t, response.StatusCode, http.StatusMultipleChoices)
		_, body := sendSigned(t, http.MethodGet, "/"+bucket+"/"+key, "")
		require.Contains(t, body[:min(len(body), 100)], expected, "round %d", round)
	}
}

func TestCopyToItselfAppliesConditions(t *testing.T) {
	bucket, _ := createOriginal(t)
	path := "/" + bucket + "/key"
	for header, expected := range map[[2]string]int{{"If-Match", "*"}: http.StatusOK,
		{"If-Match", `"other"`}: http.StatusPreconditionFailed, {"If-None-Match", "*"}: http.StatusPreconditionFailed} {
		response, _ := sendSigned(t, http.MethodPut, path, "", "x-amz-copy-source", path, "x-amz-metadata-directive", "REPLACE", header[0], header[1])
		require.Equal(t, expected, response.StatusCode, header)
	}
}
