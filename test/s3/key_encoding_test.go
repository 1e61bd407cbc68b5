package s3test

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
)

// ambiguousKeys are keys of which a missing, repeated or wrong decoding turns one into another.
var ambiguousKeys = []string{"a b", "a+b", "a%20b", "a%2Bb", "a?versionId=null", "a", "a&b=c;#é"}

// createAmbiguousObjects returns a bucket in which each of ambiguousKeys has itself as its content.
func createAmbiguousObjects(t *testing.T) string {
	bucket := createBucket(t)
	for _, key := range ambiguousKeys {
		putObject(t, newSDKClient(), bucket, key, []byte(key))
	}
	return bucket
}

func TestCopySourceIsFormEncoded(t *testing.T) {
	client, bucket, target := newSDKClient(), createAmbiguousObjects(t), "target"
	for _, key := range ambiguousKeys {
		source := bucket + "/" + url.QueryEscape(key)
		_, err := client.CopyObject(t.Context(), &s3.CopyObjectInput{CopySource: &source, Bucket: &bucket, Key: &target})
		require.NoError(t, err)
		requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &target}, []byte(key))

		upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &target})
		require.NoError(t, err)
		part, err := client.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{CopySource: &source, Bucket: &bucket, Key: &target,
			UploadId: upload.UploadId, PartNumber: new(int32(1))})
		require.NoError(t, err)
		_, err = client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &target, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}}})
		require.NoError(t, err)
		requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &target}, []byte(key))
	}
}

func TestMultipartUploadOfKeyThatXMLForbids(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	for key, expectedKey := range map[string]*string{"a\x01b": nil, "a\uffffb": nil, "a\t<é": new("a\t<é")} {
		upload, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
		require.NoError(t, err)
		require.Equal(t, expectedKey, upload.Key)
		_, err = client.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId,
			PartNumber: new(int32(1)), Body: strings.NewReader(key)})
		require.NoError(t, err)
		listed, err := client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId})
		require.NoError(t, err)
		result, err := client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: listed.Parts[0].ETag}}}})
		require.NoError(t, err)
		require.Equal(t, expectedKey, result.Key)
		requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte(key))
	}
}

func TestClientsCopyAmbiguousKeys(t *testing.T) {
	for name, copyAll := range map[string]func(t *testing.T, from, to string){
		"minio-go": func(t *testing.T, from, to string) {
			client := newMinioClient(t)
			for listed := range client.ListObjects(t.Context(), from, minio.ListObjectsOptions{}) {
				_, err := client.CopyObject(t.Context(), minio.CopyDestOptions{Bucket: to, Object: listed.Key}, minio.CopySrcOptions{Bucket: from, Object: listed.Key})
				require.NoError(t, err)
			}
		},
		"aws": func(t *testing.T, from, to string) {
			runProgram(t, findProgram(t, "aws"), "--endpoint-url", gateway.S3Endpoint, "s3", "mv", "--recursive", "s3://"+from, "s3://"+to)
		},
		"rclone": func(t *testing.T, from, to string) {
			runProgram(t, findProgram(t, "rclone"), "move", "--retries", "1", ":s3:"+from, ":s3:"+to)
		},
	} {
		t.Run(name, func(t *testing.T) {
			target := createBucket(t)
			copyAll(t, createAmbiguousObjects(t), target)
			for _, key := range ambiguousKeys {
				requireObject(t, newSDKClient(), s3.GetObjectInput{Bucket: &target, Key: &key}, []byte(key))
			}
		})
	}
}

func TestFormKeyIsLiteralAndFileNameHasNoDirectory(t *testing.T) {
	client, bucket, key := newSDKClient(), createBucket(t), "a+b%20/${filename}"
	form, err := s3.NewPresignClient(client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key},
		func(options *s3.PresignPostOptions) {
			options.Conditions = []any{[]any{"starts-with", "$key", "a+b%20/"}}
		})
	require.NoError(t, err)
	for _, fileName := range []string{"c d+e.mp4", "/clips/c d+e.mp4", `C:\clips\c d+e.mp4`} {
		var body bytes.Buffer
		writer := multipart.NewWriter(&body)
		for name, value := range form.Values {
			require.NoError(t, writer.WriteField(name, value))
		}
		file, err := writer.CreateFormFile("file", fileName)
		require.NoError(t, err)
		_, err = io.WriteString(file, fileName)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		response, text := sendRequest(t, http.MethodPost, form.URL, body.String(), "Content-Type", writer.FormDataContentType())
		require.Equal(t, http.StatusNoContent, response.StatusCode, text)
		requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: new("a+b%20/c d+e.mp4")}, []byte(fileName))
		require.Equal(t, gateway.S3Endpoint+"/"+bucket+"/a%2Bb%2520/c%20d%2Be.mp4", response.Header.Get("Location"))
	}
}

func TestPlusInPathIsSpace(t *testing.T) {
	client, bucket := newSDKClient(), createAmbiguousObjects(t)
	_, body := sendRequest(t, http.MethodGet, strings.Replace(presignGet(t, bucket, "a b"), "a%20b", "a+b", 1), "")
	require.Equal(t, "a b", body)
	_, err := client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: types.BucketCannedACLPublicRead})
	require.NoError(t, err)
	for _, key := range ambiguousKeys {
		_, body = sendRequest(t, http.MethodGet, gateway.S3Endpoint+"/"+bucket+"/"+url.QueryEscape(key), "")
		require.Equal(t, key, body)
	}
}

// A client that signs an unescaped "+" may mean either key. Amazon S3 refuses that signature.
func TestSignatureOfUnescapedPlusIsRefused(t *testing.T) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, gateway.S3Endpoint+"/"+createBucket(t)+"/a+b?X-Amz-Expires=60", nil)
	require.NoError(t, err)
	file := cluster.GetFile()
	target, _, err := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }).PresignHTTP(t.Context(),
		aws.Credentials{AccessKeyID: file.AccessKey, SecretAccessKey: file.SecretKey}, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now())
	require.NoError(t, err)
	_, body := sendRequest(t, http.MethodPut, target, "data")
	require.Contains(t, body, "SignatureDoesNotMatch")
}
