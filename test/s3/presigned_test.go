package s3test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// presignV2 returns the query parameters of a version 2 signature of text.
func presignV2(text string, expiresAt int64) string {
	mac := hmac.New(sha1.New, []byte(cluster.GetFile().SecretKey))
	mac.Write([]byte(text))
	return url.Values{"AWSAccessKeyId": {cluster.GetFile().AccessKey}, "Expires": {fmt.Sprint(expiresAt)},
		"Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}.Encode()
}

func presignV4(t *testing.T, method, path string) string {
	request, err := http.NewRequest(method, gateway.S3Endpoint+path, nil)
	require.NoError(t, err)
	signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), getCredentials(), request, "UNSIGNED-PAYLOAD", "s3", region, time.Now())
	require.NoError(t, err)
	return signed
}

func TestV2URLDoesOnlyWhatWasSigned(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	path, emptyPath, expiresAt := "/"+bucket+"/key", "/"+createBucket(t), time.Now().Unix()+600
	// signedText follows the line with the expiry.
	for name, test := range map[string]struct{ method, signedText, target, body, expected string }{
		"ordinary": {"GET", path + "?response-content-disposition=a&b.mp4", path + "?response-content-disposition=a%26b.mp4", "", "original"},
		"line feed in a name": {"PUT", "x-amz-acl:private\nx-amz-checksum-crc32:AAAAAA==\n" + path,
			path + "?x-amz-acl%3Aprivate%0Ax-amz-checksum-crc32=AAAAAA%3D%3D", "other", "InvalidArgument"},
		"line feed in a header value": {"PUT", "x-amz-a:1\nx-amz-checksum-crc32:AAAAAA==\n" + path,
			path + "?x-amz-a=1%0Ax-amz-checksum-crc32%3AAAAAAA%3D%3D", "other", "AccessDenied"},
		"line feed in a parameter": {"PUT", path + "?response-expires=\n1\n/other/upload", path + "?response-expires=%0A1%0A/other/upload", "other", "AccessDenied"},
		"ampersand in a parameter": {"GET", path + "?response-cache-control=a&response-content-type=text/plain",
			path + "?response-cache-control=a%26response-content-type%3Dtext/plain", "", "AccessDenied"},
		"equals sign in a name": {"GET", path + "?response-content-disposition=attachment", path + "?response-content-disposition%3Dattachment", "", "SignatureDoesNotMatch"},
		"copy in upper case":    {"PUT", "x-amz-copy-source:" + bucket + "/absent\n" + path, path + "?X-AMZ-COPY-SOURCE=" + bucket + "/absent", "", "NoSuchKey"},
		"attributes removed":    {"GET", "x-amz-object-attributes:ETag\n" + path, path + "?x-amz-object-attributes=ETag", "", "NotImplemented"},
		"retention removed":     {"PUT", "x-amz-bypass-governance-retention:true\n" + path, path + "?x-amz-bypass-governance-retention=true", "other", "NotImplemented"},
		"DeleteBucket":          {"DELETE", emptyPath + "/", emptyPath + "?", "", "AccessDenied"},
		"ownership added":       {"DELETE", emptyPath + "/", emptyPath + "?ownershipControls", "", "AccessDenied"},
		"CreateBucket":          {"PUT", "/not-created/", "/not-created?", "", "AccessDenied"},
	} {
		t.Run(name, func(t *testing.T) {
			signature := presignV2(fmt.Sprintf("%s\n\n\n%d\n%s", test.method, expiresAt, test.signedText), expiresAt)
			_, body := sendRequest(t, test.method, gateway.S3Endpoint+test.target+"&"+signature, test.body)
			requireUnchanged(t)
			require.Contains(t, body, test.expected)
		})
	}
}

func TestURLHolderCannotChangeFraming(t *testing.T) {
	bucket, requireUnchanged := createOriginal(t)
	_, body := sendRequest(t, http.MethodPut, presignPut(t, bucket, "key"), "1\r\na\r\n0\r\n\r\n", "x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
	requireUnchanged(t)
	require.Contains(t, body, "AccessDenied")
}

// The AWS SDK for JavaScript signs the CRC32 of an empty body, because it does not know the body.
func TestURLWithDefaultChecksumOfJavaScriptSDK(t *testing.T) {
	path := "/" + createBucket(t) + "/key?X-Amz-Expires=600&x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="
	for checksum, expected := range map[string]int{"AAAAAA==": http.StatusOK, "AAAAAQ==": http.StatusBadRequest} {
		response, body := sendRequest(t, http.MethodPut, presignV4(t, http.MethodPut, path+url.QueryEscape(checksum)), "data")
		require.Equal(t, expected, response.StatusCode, body)
	}
}

// botocore leaves "?legal-hold" out of the text that it signs for PutObjectLegalHold, so the signature is that of a PutObject.
func TestV2URLGrantsOnlyTheOperationThatItsSignatureCovers(t *testing.T) {
	path, expiresAt := "/"+createBucket(t)+"/key", time.Now().Unix()+600
	query := "?" + presignV2(fmt.Sprintf("PUT\n\n\n%d\n%s", expiresAt, path), expiresAt)
	for _, test := range []struct {
		method, target string
		expected       int
	}{
		{http.MethodPut, path + query + "&legal-hold", http.StatusNotImplemented},
		{http.MethodPut, path + query + "&acl", http.StatusForbidden},
		{http.MethodPut, path + "2" + query, http.StatusForbidden},
		{http.MethodGet, path + query, http.StatusForbidden},
		{http.MethodDelete, path + query, http.StatusForbidden},
		{http.MethodPut, path + query, http.StatusOK},
	} {
		response, _ := sendRequest(t, test.method, gateway.S3Endpoint+test.target, "")
		require.Equal(t, test.expected, response.StatusCode, "%s %s", test.method, test.target)
	}
}

// The holder of botocore's URL for PutObjectLegalHold removes "?legal-hold", which the signature does not cover.
func TestV2URLForUnsupportedOperationCannotUpload(t *testing.T) {
	path, expiresAt := "/"+createBucket(t)+"/key", time.Now().Unix()+600
	response, _ := sendRequest(t, http.MethodPut, gateway.S3Endpoint+path+"?"+presignV2(fmt.Sprintf("PUT\n\n\n%d\n%s", expiresAt, path), expiresAt), "other")
	knownbug.ExpectFailure(t, "A version 2 presigned URL grants more than was signed", func(t require.TestingT) {
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	})
}
