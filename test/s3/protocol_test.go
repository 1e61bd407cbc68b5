package s3test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

const propagationTimeout = 30 * time.Second

// sendRequest takes header names and values in turn.
func sendRequest(t *testing.T, method, target, body string, headers ...string) (*http.Response, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, string(text)
}

func presignPut(t *testing.T, bucket, key string) string {
	signed, err := s3.NewPresignClient(newSDKClient()).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	return signed.URL
}

func presignGet(t *testing.T, bucket, key string) string {
	signed, err := s3.NewPresignClient(newSDKClient()).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	require.NoError(t, err)
	return signed.URL
}

// startRawRequest sends a request line, Host, and then rest as it is.
func startRawRequest(t *testing.T, method, target, rest string) *net.TCPConn {
	parsed, err := url.Parse(target)
	require.NoError(t, err)
	connection, err := net.Dial("tcp", parsed.Host)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	_, err = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: %s\r\n%s", method, parsed.RequestURI(), parsed.Host, rest)
	require.NoError(t, err)
	return connection.(*net.TCPConn)
}

func readStatus(t *testing.T, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	return response.StatusCode
}

func TestBadBodyIsNeverStored(t *testing.T) {
	client, bucket, key := newSDKClient(), createBucket(t), "key"
	putObject(t, client, bucket, key, []byte("original"))
	for _, size := range []int{10, 100_000, 3 << 20} {
		data := string(createData(size))
		for _, rest := range []string{fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size+1, data), fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", size, data)} {
			connection := startRawRequest(t, http.MethodPut, presignPut(t, bucket, key), rest)
			require.NoError(t, connection.CloseWrite())
			reply, _ := io.ReadAll(connection)
			require.NotContains(t, string(reply), "200 OK")
		}
		for _, input := range []s3.PutObjectInput{{ContentMD5: new("1B2M2Y8AsgTpgAmY7PhCfg==")}, {ChecksumCRC32C: new("AAAAAA==")}} {
			input.Bucket, input.Key, input.Body = &bucket, &key, strings.NewReader(data)
			_, err := client.PutObject(t.Context(), &input)
			require.Equal(t, "BadDigest", getErrorCode(err))
		}
	}
	requireObject(t, client, s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte("original"))
}

// TestAbandonedAttemptDoesNotOverwriteLaterWrite is the interleaving that R5 excludes.
func TestAbandonedAttemptDoesNotOverwriteLaterWrite(t *testing.T) {
	bucket, key := createBucket(t), "key"
	otherNode := newSDKClient(func(options *s3.Options) { options.BaseEndpoint = &cluster.GetFile().Nodes[1].S3Endpoint })
	pauseNode(t, gateway.ID)
	connection := startRawRequest(t, http.MethodPut, presignPut(t, bucket, key), "Content-Length: 3\r\n\r\nold")
	require.NoError(t, connection.CloseWrite())
	putObject(t, otherNode, bucket, key, []byte("new"))
	require.NoError(t, cluster.ResumeNode(gateway.ID))
	require.Equal(t, http.StatusBadRequest, readStatus(t, connection))
	requireObject(t, otherNode, s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte("new"))
}

func TestRefusalPrecedesBody(t *testing.T) {
	bucket := createBucket(t)
	const head = "Content-Length: 1000000\r\nExpect: 100-continue\r\n\r\n"
	require.Equal(t, http.StatusContinue, readStatus(t, startRawRequest(t, http.MethodPut, presignPut(t, bucket, "key"), head)))
	require.Equal(t, http.StatusForbidden, readStatus(t, startRawRequest(t, http.MethodPut, gateway.S3Endpoint+"/"+bucket+"/key", head)))
	require.Equal(t, http.StatusNotFound, readStatus(t, startRawRequest(t, http.MethodPut, presignPut(t, "absent-bucket", "key"), head)))
}

func TestUnsupportedFeaturesAndLimits(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	for expected, inputs := range map[string][]s3.PutObjectInput{
		"NotImplemented": {{ServerSideEncryption: "AES256"}, {ACL: "public-read-write"}, {GrantRead: new("id=1")},
			{ObjectLockLegalHoldStatus: "ON"}, {StorageClass: "GLACIER"}, {WriteOffsetBytes: new(int64(0))}},
		"MetadataTooLarge":             {{Metadata: map[string]string{"a": strings.Repeat("v", 2048)}}},
		"RequestHeaderSectionTooLarge": {{Metadata: map[string]string{"a": strings.Repeat("v", 12<<10)}}},
	} {
		for _, input := range inputs {
			input.Bucket, input.Key = &bucket, new("key")
			_, err := client.PutObject(t.Context(), &input)
			require.Equal(t, expected, getErrorCode(err))
		}
	}
	require.Empty(t, listKeys(t, client, s3.ListObjectsV2Input{Bucket: &bucket}))
}

func TestRightsAndRevocation(t *testing.T) {
	readable, writable, forbidden, key := createBucket(t), createBucket(t), createBucket(t), "key"
	putObject(t, newSDKClient(), readable, key, []byte("data"))
	putObject(t, newSDKClient(), forbidden, key, []byte("secret"))
	created, err := adminClient.CreateKey(t.Context(), "test", map[string]adminapi.Right{readable: adminapi.RightRead, writable: adminapi.RightWrite})
	require.NoError(t, err)
	client := newSDKClient(func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(created.AccessKey, created.SecretKey, "")
	})
	for _, test := range [][3]string{{readable, writable, "<nil>"}, {forbidden, writable, "AccessDenied"}, {writable, readable, "AccessDenied"}} {
		_, err = client.CopyObject(t.Context(), &s3.CopyObjectInput{CopySource: new(test[0] + "/key"), Bucket: &test[1], Key: &key})
		require.Equal(t, test[2], getErrorCode(err))
	}
	_, err = client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &writable, ACL: "public-read"})
	require.Equal(t, "AccessDenied", getErrorCode(err))
	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("another-bucket")})
	require.Equal(t, "AccessDenied", getErrorCode(err))
	listed, err := client.ListBuckets(t.Context(), &s3.ListBucketsInput{})
	require.NoError(t, err)
	require.Len(t, listed.Buckets, 2)

	require.NoError(t, adminClient.RevokeKey(t.Context(), created.AccessKey))
	for _, node := range cluster.GetFile().Nodes {
		require.Eventually(t, func() bool {
			_, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &readable, Key: &key}, func(options *s3.Options) { options.BaseEndpoint = &node.S3Endpoint })
			return getErrorCode(err) == "InvalidAccessKeyId"
		}, propagationTimeout, 20*time.Millisecond)
	}
}

func TestPublicReadAndCORS(t *testing.T) {
	const origin = "https://app.example.com"
	client, bucket := newSDKClient(), createBucket(t)
	putObject(t, client, bucket, "key", []byte("data"))
	target := gateway.S3Endpoint + "/" + bucket + "/key"
	_, err := client.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &bucket, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{origin}, AllowedMethods: []string{"GET"}}}}})
	require.NoError(t, err)
	for _, acl := range []types.BucketCannedACL{"private", "public-read", "private"} {
		_, err = client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: acl})
		require.NoError(t, err)
		response, body := sendRequest(t, http.MethodGet, target, "", "Origin", origin)
		require.Equal(t, acl == "public-read", body == "data", body)
		require.Equal(t, origin, response.Header.Get("Access-Control-Allow-Origin"))
		response, _ = sendRequest(t, http.MethodDelete, target, "")
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	}
	for method, expected := range map[string]int{"GET": http.StatusOK, "PUT": http.StatusForbidden} {
		for _, query := range []string{"", "?versionId=any"} {
			response, _ := sendRequest(t, http.MethodOptions, target+query, "", "Origin", origin, "Access-Control-Request-Method", method)
			require.Equal(t, expected, response.StatusCode)
		}
	}
}

// rclone creates the bucket before some uploads, which must not make a public bucket private.
func TestCreatingExistingBucketKeepsItsACL(t *testing.T) {
	client, bucket := newSDKClient(), createBucket(t)
	putObject(t, client, bucket, "key", []byte("data"))
	_, err := client.PutBucketAcl(t.Context(), &s3.PutBucketAclInput{Bucket: &bucket, ACL: "public-read"})
	require.NoError(t, err)
	for _, acl := range []types.BucketCannedACL{"", "public-read", "private"} {
		if _, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket, ACL: acl}); acl == "private" {
			require.ErrorContains(t, err, "BucketAlreadyOwnedByYou")
		} else {
			require.NoError(t, err)
		}
		_, body := sendRequest(t, http.MethodGet, gateway.S3Endpoint+"/"+bucket+"/key", "")
		require.Equal(t, "data", body, "ACL %q", acl)
	}
}

func TestVirtualHostAddressing(t *testing.T) {
	bucket, key := createBucket(t), "a/b"
	client := newSDKClient(func(options *s3.Options) {
		options.UsePathStyle, options.BaseEndpoint = false, new("http://localhost")
		options.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			require.Equal(t, bucket+".localhost:80", address)
			return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(gateway.S3Endpoint, "http://"))
		}}}
	})
	putObject(t, client, bucket, key, []byte("data"))
	requireObject(t, newSDKClient(), s3.GetObjectInput{Bucket: &bucket, Key: &key}, []byte("data"))
}

func TestResponseNamesCurrentConfigVersion(t *testing.T) {
	const header = "X-Reelstore-Config-Version"
	bucket := createBucket(t)
	before, _ := sendRequest(t, http.MethodPut, presignPut(t, bucket, "key"), "data")
	require.NoError(t, moveSource(bucket, ""))
	shown, err := adminClient.ShowBucket(t.Context(), adminapi.ShowBucketRequest{Name: bucket})
	require.NoError(t, err)
	after, body := sendRequest(t, http.MethodGet, presignGet(t, bucket, "key"), "", header, before.Header.Get(header))
	require.Equal(t, "data", body)
	require.Equal(t, strconv.FormatUint(shown.Version, 10), after.Header.Get(header))
	require.NotEqual(t, before.Header.Get(header), after.Header.Get(header))
}

func TestIfRangeWithOldETagReturnsWholeObject(t *testing.T) {
	bucket := createBucket(t)
	stored, _ := sendRequest(t, http.MethodPut, presignPut(t, bucket, "key"), "0123456789")
	for validator, expected := range map[string]string{stored.Header.Get("ETag"): "89", `"old"`: "0123456789"} {
		_, body := sendRequest(t, http.MethodGet, presignGet(t, bucket, "key"), "", "Range", "bytes=8-", "If-Range", validator)
		require.Equal(t, expected, body)
	}
}
