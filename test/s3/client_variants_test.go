package s3test

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// AWS's CRT client sends these values in lower case.
func TestChecksumOptionsIgnoreCase(t *testing.T) {
	client, bucket, key := newSDKClient(), createBucket(t), "key"
	upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key, ChecksumAlgorithm: "crc32", ChecksumType: "full_object"})
	require.NoError(t, err)
	part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("data")})
	require.NoError(t, err)
	_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, ChecksumType: "full_object",
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32}}}})
	require.NoError(t, err)
	head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &bucket, Key: &key, ChecksumMode: "enabled"})
	require.NoError(t, err)
	require.Equal(t, part.ChecksumCRC32, head.ChecksumCRC32)
	require.Equal(t, types.ChecksumTypeFullObject, head.ChecksumType)
}

func TestSignedContentLengthMayBeDroppedOnlyIfZero(t *testing.T) {
	bucket := createBucket(t)
	for length, expected := range map[string]int{"0": http.StatusOK, "4": http.StatusForbidden} {
		scope, now := "/us-east-1/s3/aws4_request", time.Now().UTC().Format("20060102T150405Z")
		host, hash := strings.TrimPrefix(gateway.S3Endpoint, "http://"), "UNSIGNED-PAYLOAD"
		const signedHeaders = "content-length;host;x-amz-content-sha256;x-amz-date"
		canonical := sha256.Sum256(fmt.Appendf(nil, "PUT\n/%s/key\n\ncontent-length:%s\nhost:%s\nx-amz-content-sha256:%s\nx-amz-date:%s\n\n%s\n%[4]s",
			bucket, length, host, hash, now, signedHeaders))
		signature := []byte("AWS4" + cluster.GetFile().SecretKey)
		for _, text := range append(strings.Split(now[:8]+scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s%s\n%x", now, now[:8], scope, canonical)) {
			mac := hmac.New(sha256.New, signature)
			mac.Write([]byte(text))
			signature = mac.Sum(nil)
		}
		connection, err := net.Dial("tcp", host)
		require.NoError(t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "PUT /%s/key HTTP/1.1\r\nHost: %s\r\nx-amz-content-sha256: %s\r\nx-amz-date: %s\r\n"+
			"Authorization: AWS4-HMAC-SHA256 Credential=%s/%s%s, SignedHeaders=%s, Signature=%x\r\n\r\n", bucket, host, hash, now, cluster.GetFile().AccessKey, now[:8], scope, signedHeaders, signature)
		require.Equal(t, expected, readStatus(t, connection), "signed length %s", length)
	}
}
