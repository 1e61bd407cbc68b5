package s3test

import (
	"bytes"
	"fmt"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// sendSigned is sendRequest with a version 4 signature in its headers. path includes the query.
func sendSigned(t *testing.T, method, path, body string, headers ...string) (*http.Response, string) {
	request, err := http.NewRequest(method, gateway.S3Endpoint+path, nil)
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), getCredentials(), request, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	var signed []string
	for name := range request.Header {
		signed = append(signed, name, request.Header.Get(name))
	}
	return sendRequest(t, method, request.URL.String(), body, signed...)
}

func getCredentials() aws.Credentials {
	return aws.Credentials{AccessKeyID: cluster.GetFile().AccessKey, SecretAccessKey: cluster.GetFile().SecretKey}
}

// createOriginal creates a bucket whose "key" has the body "original", and returns a check that it still has.
func createOriginal(t *testing.T) (bucket string, requireUnchanged func(*testing.T)) {
	bucket = createBucket(t)
	putObject(t, newSDKClient(), bucket, "key", []byte("original"))
	return bucket, func(t *testing.T) {
		_, body := sendSigned(t, http.MethodGet, "/"+bucket+"/key", "")
		if body != "original" {
			putObject(t, newSDKClient(), bucket, "key", []byte("original"))
		}
		require.Equal(t, "original", body)
	}
}

func TestOptionsAreAppliedOrRefused(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	putObject(t, newSDKClient(), bucket, "source", []byte("source"))
	const copySource, unmodifiedSince, deleteBody = "x-amz-copy-source", "If-Unmodified-Since", "<Delete><Object><Key>key</Key>%s</Object></Delete>"
	source := bucket + "/source"
	for _, test := range []struct {
		method, target, body string
		headers              []string
		expectedCode         string
	}{
		{"PUT", "key", "", []string{"If-Match", ""}, "InvalidArgument"},
		{"PUT", "key", "", []string{"If-None-Match", ""}, "InvalidArgument"},
		{"PUT", "key", "", []string{"If-None-Match", `"*"`}, "PreconditionFailed"},
		{"DELETE", "key", "", []string{"If-Match", ""}, "InvalidArgument"},
		{"DELETE", "key", "", []string{"x-amz-if-match-size", ""}, "InvalidArgument"},
		{"DELETE", "key?versionId=", "", nil, "InvalidArgument"},
		{"DELETE", "key?versionId=null&versionId=other", "", nil, "InvalidArgument"},
		{"PUT", "key", "", []string{unmodifiedSince, "Mon, 01 Jan 2024 00:00:00 +0000"}, "PreconditionFailed"},
		{"PUT", "key", "", []string{unmodifiedSince, "Mon, 01 Jan 2024 00:00:00 UTC"}, "PreconditionFailed"},
		{"DELETE", "key", "", []string{unmodifiedSince, "Mon, 1 Jan 2024 00:00:00 GMT"}, "PreconditionFailed"},
		{"PUT", "key", "", []string{unmodifiedSince, "yesterday"}, "InvalidArgument"},
		{"PUT", "key", "", []string{"If-Modified-Since", "Mon, 01 Jan 2024 00:00:00 GMT"}, "NotImplemented"},
		{"PUT", "key?If-None-Match=%2A", "", nil, "NotImplemented"},
		{"DELETE", "key", "", []string{"Range", "bytes=0-1"}, "NotImplemented"},
		{"DELETE", "key?partNumber=1", "", nil, "InvalidArgument"},
		{"PUT", "key?partNumber=1", "", []string{copySource, source}, "InvalidArgument"},
		{"PUT", "key", "", []string{copySource, source, "x-amz-copy-source-range", "bytes=0-3"}, "NotImplemented"},
		{"PUT", "key", "", []string{copySource, source, "x-amz-copy-source-if-match", ""}, "InvalidArgument"},
		{"PUT", "key", "", []string{copySource, source, "x-amz-copy-source-if-unmodified-since", "yesterday"}, "InvalidArgument"},
		{"PUT", "key", "", []string{copySource, source, "x-amz-checksum-crc32", "AAAAAA=="}, "NotImplemented"},
		{"PUT", "key", "", []string{copySource, source + "?versionId="}, "InvalidArgument"},
		{"PUT", "key", "body", []string{copySource, source}, "InvalidRequest"},
		{"PUT", "key", "", []string{"x-amz-copy-source-if-match", "*"}, "NotImplemented"},
		{"PUT", "key?x-amz-server-side-encryption=AES256", "", nil, "NotImplemented"},
		{"PUT", "key?x-amz-write-offset-bytes=8", "tail", nil, "NotImplemented"},
		{"PUT", "key?x-amz-checksum-crc32=AAAAAA%3D%3D", "tail", nil, "BadDigest"},
		{"PUT", "key?x-amz-meta-a=1", "", []string{"x-amz-meta-a", "2"}, "InvalidArgument"},
		{"PUT", "key", "5\r\nhello\r\n0\r\n\r\n", []string{"Content-Encoding", "aws-chunked", "x-amz-decoded-content-length", "5"}, "InvalidRequest"},
		{"POST", "key?uploads", "", []string{"If-None-Match", "*"}, "NotImplemented"},
		{"POST", "?delete", fmt.Sprintf(deleteBody, ""), []string{"If-Match", `"other"`}, "NotImplemented"},
		{"POST", "?delete", fmt.Sprintf(deleteBody, "<ETag></ETag>"), nil, "InvalidArgument"},
		{"POST", "?delete", fmt.Sprintf(deleteBody, "<VersionId>other</VersionId>"), nil, "InvalidArgument"},
		{"POST", "?delete", fmt.Sprintf(deleteBody, "<IfMatch>other</IfMatch>"), nil, "NotImplemented"},
		{"DELETE", "?versionId=null", "", nil, "InvalidArgument"},
		{"GET", "key", "", []string{"If-Match", ""}, "PreconditionFailed"},
		{"GET", "key?annotation&annotationName=a", "", nil, "NotImplemented"},
		{"GET", "key?acl&tagging", "", nil, "NotImplemented"},
		{"GET", "key?attributes", "", []string{"If-Match", `"other"`, "x-amz-object-attributes", "ETag"}, "PreconditionFailed"},
	} {
		t.Run(fmt.Sprint(test.method, test.target, test.headers), func(t *testing.T) {
			_, body := sendSigned(t, test.method, "/"+bucket+"/"+test.target, test.body, test.headers...)
			requireUnchanged(t)
			require.Contains(t, body, "<Code>"+test.expectedCode+"</Code>")
		})
	}
}

func TestAmbiguousFramingIsRefused(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	for rest, expected := range map[string]int{
		"Transfer-Encoding: identity\r\n\r\nbody":                                       http.StatusLengthRequired,
		"Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n": http.StatusBadRequest,
	} {
		require.Equal(t, expected, readStatus(t, startRawRequest(t, http.MethodPut, presignPut(t, bucket, "key"), rest)), rest)
		requireUnchanged(t)
	}
}

// minio-js sends an empty version ID when its caller has given none.
func TestEmptyVersionIDOfReadOrBatchDeleteIsAbsent(t *testing.T) {
	bucket, _ := createOriginal(t)
	_, body := sendSigned(t, http.MethodGet, "/"+bucket+"/key?versionId=", "")
	require.Equal(t, "original", body)
	_, body = sendSigned(t, http.MethodPost, "/"+bucket+"?delete", "<Delete><Object><Key>key</Key><VersionId/></Object></Delete>")
	require.Contains(t, body, "<Deleted>")
	response, _ := sendSigned(t, http.MethodGet, "/"+bucket+"/key", "")
	require.Equal(t, http.StatusNotFound, response.StatusCode)
}

// botocore 1.38 sends a stream with its decoded size as Content-Length, beside Transfer-Encoding.
func TestContentLengthOfChunkedStreamIsItsDecodedSize(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	putStream := func(size int) int {
		const mode, encoded = "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "4\r\nbody\r\n0\r\n\r\n"
		request, err := http.NewRequest(http.MethodPut, gateway.S3Endpoint+"/"+bucket+"/key", nil)
		require.NoError(t, err)
		request.Header.Set("X-Amz-Content-Sha256", mode)
		require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), getCredentials(), request, mode, "s3", region, time.Now()))
		var rest strings.Builder
		require.NoError(t, request.Header.Write(&rest))
		fmt.Fprintf(&rest, "Content-Length: %d\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, len(encoded), encoded)
		return readStatus(t, startRawRequest(t, http.MethodPut, request.URL.String(), rest.String()))
	}
	for _, size := range []int{3, 5} {
		require.Equal(t, http.StatusBadRequest, putStream(size))
		requireUnchanged(t)
	}
	require.Equal(t, http.StatusOK, putStream(4))
	_, body := sendSigned(t, http.MethodGet, "/"+bucket+"/key", "")
	require.Equal(t, "body", body)
}

// postFormFields uploads the file "intro.mp4" as "key". It takes field names and values in turn, and its policy permits them.
func postFormFields(t *testing.T, bucket string, fields []string, headers ...string) *http.Response {
	values, conditions := map[string]string{}, []any{}
	for index := 0; index < len(fields); index += 2 {
		values[fields[index]], conditions = fields[index+1], append(conditions, []any{"starts-with", "$" + fields[index], ""})
	}
	signed, err := s3.NewPresignClient(newSDKClient()).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: new("key")},
		func(options *s3.PresignPostOptions) { options.Conditions = conditions })
	require.NoError(t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, group := range []map[string]string{signed.Values, values} {
		for name, value := range group {
			require.NoError(t, form.WriteField(name, value))
		}
	}
	_, err = form.CreateFormFile("file", "intro.mp4")
	require.NoError(t, err)
	require.NoError(t, form.Close())
	response, _ := sendRequest(t, http.MethodPost, gateway.S3Endpoint+"/"+bucket, body.String(), append(headers, "Content-Type", form.FormDataContentType())...)
	return response
}

func TestFormRefusesConditions(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	require.Equal(t, http.StatusNotImplemented, postFormFields(t, bucket, []string{"If-None-Match", "*"}).StatusCode)
	require.Equal(t, http.StatusNotImplemented, postFormFields(t, bucket, nil, "If-Match", `"other"`).StatusCode)
	requireUnchanged(t)
}

func TestFormRefusesChecksumHeaders(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	for name, value := range map[string]string{"x-amz-checksum-crc32": "AAAAAQ==", "Content-MD5": "AAAAAAAAAAAAAAAAAAAAAA=="} {
		require.Equal(t, http.StatusBadRequest, postFormFields(t, bucket, []string{name, value}).StatusCode, name)
		require.Equal(t, http.StatusNotImplemented, postFormFields(t, bucket, nil, name, value).StatusCode, name)
	}
	requireUnchanged(t)
}

func TestFormRefusesControlCharactersInMetadata(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	for name, value := range map[string]string{"x-amz-meta-title": "a\x00b", "Content-Disposition": "a\vb", "Content-Type": "a\x7fb"} {
		require.Equal(t, http.StatusBadRequest, postFormFields(t, bucket, []string{name, value}).StatusCode, name)
	}
	requireUnchanged(t)
	require.Equal(t, http.StatusNoContent, postFormFields(t, bucket, []string{"x-amz-meta-title", "é\tb\r\nc\xe9"}).StatusCode)
	response, _ := sendSigned(t, http.MethodHead, "/"+bucket+"/key", "")
	require.Equal(t, "é\tb  c\xe9", response.Header.Get("x-amz-meta-title"))
}

func TestResponseHeadersHaveNoControlCharacters(t *testing.T) {
	bucket, _ := createOriginal(t)
	response, body := sendSigned(t, http.MethodGet, "/"+bucket+"/key?response-content-disposition=a%00b%0Bc", "")
	require.Equal(t, "original", body)
	require.Equal(t, "a b c", response.Header.Get("Content-Disposition"))
}

func TestFormExpandsFileNameInEveryField(t *testing.T) {
	bucket := createBucket(t)
	require.Equal(t, http.StatusNoContent, postFormFields(t, bucket, []string{"x-amz-meta-name", "${filename}"}).StatusCode)
	response, _ := sendSigned(t, http.MethodHead, "/"+bucket+"/key", "")
	require.Equal(t, "intro.mp4", response.Header.Get("x-amz-meta-name"))
}

func TestObjectURLMayHaveParameterNamedLikeBucketSubresource(t *testing.T) {
	bucket, _ := createOriginal(t)
	_, body := sendSigned(t, http.MethodGet, "/"+bucket+"/key?session=abc", "")
	require.Equal(t, "original", body)
}

func TestObjectsAreServedWithNosniff(t *testing.T) {
	bucket, _ := createOriginal(t)
	response, _ := sendRequest(t, http.MethodGet, presignGet(t, bucket, "key"), "")
	require.Equal(t, "nosniff", response.Header.Get("X-Content-Type-Options"))
}

func TestCreateBucketAcceptsRegionOfClient(t *testing.T) {
	client := newSDKClient(func(options *s3.Options) { options.Region = "eu-west-1" })
	for _, test := range [][2]string{{"eu-west-2", "InvalidLocationConstraint"}, {"eu-west-1", "<nil>"}} {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("in-europe"),
			CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: types.BucketLocationConstraint(test[0])}})
		require.Equal(t, test[1], getErrorCode(err))
	}
}

func TestAuthenticationErrorHasCORSHeaders(t *testing.T) {
	const origin = "https://app.example.com"
	bucket := createBucket(t)
	_, err := newSDKClient().PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{origin}, AllowedMethods: []string{"GET"}}}}})
	require.NoError(t, err)
	response, body := sendRequest(t, http.MethodGet, strings.Replace(presignGet(t, bucket, "key"), "/key", "/other", 1), "", "Origin", origin)
	require.Contains(t, body, "SignatureDoesNotMatch")
	require.Equal(t, origin, response.Header.Get("Access-Control-Allow-Origin"))
}
