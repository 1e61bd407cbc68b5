package s3test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"
)

const minPartSize = 5 << 20

func getErrorCode(err error) string {
	if failure, isFailure := errors.AsType[smithy.APIError](err); isFailure {
		return failure.ErrorCode()
	}
	return fmt.Sprint(err)
}

func putObject(t *testing.T, client *s3.Client, bucket, key string, data []byte) {
	output, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(data)})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(data)), *output.ETag)
}

// requireObject also makes the SDK validate the stored checksum.
func requireObject(t *testing.T, client *s3.Client, input s3.GetObjectInput, expected []byte) *s3.GetObjectOutput {
	t.Helper()
	output, err := client.GetObject(t.Context(), &input)
	require.NoError(t, err)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "key %q: got %d bytes that differ from the expected %d", *input.Key, len(actual), len(expected))
	return output
}

func uploadParts(t *testing.T, client *s3.Client, input s3.CreateMultipartUploadInput, data []byte) *s3.CompleteMultipartUploadInput {
	created, err := client.CreateMultipartUpload(t.Context(), &input)
	require.NoError(t, err)
	var parts []types.CompletedPart
	for partData := range slices.Chunk(data, minPartSize) {
		number := int32(len(parts) + 1)
		part, err := client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: input.Bucket, Key: input.Key, UploadId: created.UploadId,
			PartNumber: &number, Body: bytes.NewReader(partData), ChecksumAlgorithm: input.ChecksumAlgorithm})
		require.NoError(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumSHA256: part.ChecksumSHA256})
	}
	return &s3.CompleteMultipartUploadInput{Bucket: input.Bucket, Key: input.Key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
}

// TestAWSSDKDuringFaults disables the SDK's retries, so that they cannot hide a failed request.
func TestAWSSDKDuringFaults(t *testing.T) {
	client, bucket := newSDKClient(func(options *s3.Options) { options.Retryer = aws.NopRetryer{} }), createBucket(t)
	startFaults(t, bucket)
	for name, test := range map[string]func(*testing.T, *s3.Client, string){"objects": checkObjects, "keys": checkKeys, "multipart": checkMultipart, "copies": checkCopies} {
		t.Run(name, func(t *testing.T) { test(t, client, bucket) })
	}
}

func checkObjects(t *testing.T, client *s3.Client, bucket string) {
	key, metadata := "object", map[string]string{"title": "A  clip"}
	algorithms := []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", "SHA512"}
	for index, size := range []int{0, 6700, 256 << 10, 256<<10 + 1, 1 << 20, 6_700_000} {
		data := createData(size)
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: bytes.NewReader(data),
			ChecksumAlgorithm: algorithms[index], ContentType: new("video/mp4"), Metadata: metadata})
		require.NoError(t, err)
		output := requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, data)
		require.Equal(t, metadata, output.Metadata)
		require.Equal(t, "video/mp4", *output.ContentType)
		require.Equal(t, types.ChecksumTypeFullObject, output.ChecksumType)
		for header, expected := range map[string][]byte{fmt.Sprintf("bytes=%d-", size/2): data[size/2:], "bytes=-100": data[max(size-100, 0):], "bytes=0-0": data[:min(size, 1)]} {
			if size > 0 {
				requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key, Range: &header}, expected)
			}
		}
		_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, Range: new(fmt.Sprintf("bytes=%d-", size))})
		require.Equal(t, "InvalidRange", getErrorCode(err))
		_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, IfNoneMatch: output.ETag})
		require.Equal(t, "NotModified", getErrorCode(err))
	}
	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	_, err = client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	require.Equal(t, "NoSuchKey", getErrorCode(err))
}

// decodeKey returns a key of a listing with encoding-type=url, or "" if encoded is nil.
func decodeKey(t *testing.T, encoded *string) string {
	key, err := url.QueryUnescape(aws.ToString(encoded))
	require.NoError(t, err)
	return key
}

func listKeys(t *testing.T, client *s3.Client, input s3.ListObjectsV2Input) (keys []string) {
	input.EncodingType = types.EncodingTypeUrl
	for pages := s3.NewListObjectsV2Paginator(client, &input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		require.NoError(t, err)
		for _, prefix := range page.CommonPrefixes {
			page.Contents = append(page.Contents, types.Object{Key: prefix.Prefix})
		}
		for _, item := range page.Contents {
			keys = append(keys, decodeKey(t, item.Key))
		}
	}
	return keys
}

func checkKeys(t *testing.T, client *s3.Client, bucket string) {
	keys := []string{"k/\x00\x01", "k/ a+b%20&<>?#;", "k/../x", "k/./y", "k///z", "k/dir/", "k/dir/a", "k/" + strings.Repeat("é", 511), "k/😀\r\n"}
	for _, key := range keys {
		putObject(t, client, bucket, key, []byte(key))
		requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte(key))
	}
	require.Equal(t, keys, listKeys(t, client, s3.ListObjectsV2Input{Bucket: &bucket, Prefix: new("k/"), MaxKeys: new(int32(2))}))
	require.Equal(t, []string{keys[0], keys[1], "k/../", "k/./", "k//", "k/dir/", keys[7], keys[8]},
		listKeys(t, client, s3.ListObjectsV2Input{Bucket: &bucket, Prefix: new("k/"), Delimiter: new("/"), MaxKeys: new(int32(1))}))

	var targets []types.ObjectIdentifier
	for _, key := range keys[1:] {
		targets = append(targets, types.ObjectIdentifier{Key: &key})
	}
	deleted, err := client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: &bucket, Delete: &types.Delete{Objects: targets}})
	require.NoError(t, err)
	require.Len(t, deleted.Deleted, len(targets))
	require.Equal(t, keys[:1], listKeys(t, client, s3.ListObjectsV2Input{Bucket: &bucket, Prefix: new("k/")}))
}

func checkMultipart(t *testing.T, client *s3.Client, bucket string) {
	key, data := "multipart", createData(minPartSize+12345)
	for _, algorithm := range []types.ChecksumAlgorithm{"", "CRC64NVME", "SHA256"} {
		input := uploadParts(t, client, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key, ChecksumAlgorithm: algorithm}, data)
		listed, err := client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: &bucket, Key: &key, UploadId: input.UploadId, PartNumberMarker: new("1")})
		require.NoError(t, err)
		require.Len(t, listed.Parts, 1)
		completed, err := client.CompleteMultipartUpload(t.Context(), input)
		require.NoError(t, err)
		first, second := md5.Sum(data[:minPartSize]), md5.Sum(data[minPartSize:])
		require.Equal(t, fmt.Sprintf(`"%x-2"`, md5.Sum(append(first[:], second[:]...))), *completed.ETag)
		output := requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, data)
		require.Equal(t, algorithm == "CRC64NVME", output.ChecksumCRC64NVME != nil)
		requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key, PartNumber: new(int32(2))}, data[minPartSize:])
	}
	aborted := uploadParts(t, client, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key}, data[:10])
	uploads, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &bucket, Prefix: &key})
	require.NoError(t, err)
	require.Len(t, uploads.Uploads, 1)
	_, err = client.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: uploads.Uploads[0].UploadId})
	require.NoError(t, err)
	_, err = client.CompleteMultipartUpload(t.Context(), aborted)
	require.Equal(t, "NoSuchUpload", getErrorCode(err))
}

func checkCopies(t *testing.T, client *s3.Client, bucket string) {
	source, otherBucket := "copy source+", createBucket(t)
	for _, data := range [][]byte{createData(100), createData(2<<20 + 1)} {
		putObject(t, client, bucket, source, data)
		for _, destination := range []string{bucket, otherBucket} {
			_, err := client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &destination, Key: new("copy"), CopySource: new(bucket + "/" + url.QueryEscape(source))})
			require.NoError(t, err)
		}
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &source})
		require.NoError(t, err)
		for _, destination := range []string{bucket, otherBucket} {
			require.NotNil(t, requireObject(t, client, s3.GetObjectInput{Bucket: &destination, Key: new("copy")}, data).ChecksumCRC32)
		}
	}
}

func TestConditionalWritesThroughAllNodesHaveOneWinner(t *testing.T) {
	bucket, nodes := createBucket(t), cluster.GetFile().Nodes
	for round := range 10 {
		key := fmt.Sprint(round)
		var calls sync.WaitGroup
		failures, start := make([]error, len(nodes)), make(chan struct{})
		for index, node := range nodes {
			client := newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.Retryer = &node.S3Endpoint, aws.NopRetryer{} })
			completion := uploadParts(t, client, s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key}, []byte(node.ID))
			completion.IfNoneMatch = new("*")
			calls.Go(func() {
				if <-start; (index+round)%2 == 0 {
					_, failures[index] = client.CompleteMultipartUpload(t.Context(), completion)
				} else {
					_, failures[index] = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(node.ID), IfNoneMatch: new("*")})
				}
			})
		}
		close(start)
		calls.Wait()
		winner := slices.Index(failures, nil)
		require.GreaterOrEqual(t, winner, 0, failures)
		for _, err := range slices.Delete(failures, winner, winner+1) {
			require.Equal(t, "PreconditionFailed", getErrorCode(err), err)
		}
		requireObject(t, newSDKClient(), s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte(nodes[winner].ID))
	}
}
