package signature

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const testAccessKey, testSecret = "TESTKEY", "test/secret"

var (
	testCredentials = aws.Credentials{AccessKeyID: testAccessKey, SecretAccessKey: testSecret}
	sdkSigner       = v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
)

func createRequest(t testing.TB, url string) *http.Request {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	require.NoError(t, err)
	return request
}

func serializeRequest(request *http.Request) (target, headers string) {
	var buffer bytes.Buffer
	_ = request.Header.Write(&buffer)
	return request.URL.RequestURI(), "Host: " + request.URL.Host + "\r\n" + buffer.String()
}

func verifyRequest(verifier *Verifier, target, headers, secret string, now time.Time) (Claim, error) {
	var request message.Request
	if err := request.Parse(http.MethodGet, []byte(target), []byte(headers)); err != nil {
		return Claim{}, err
	}
	claim, err := ParseClaim(&request, now)
	if err == nil {
		err = verifier.Verify(&claim, secret, &request, "")
	}
	return claim, err
}

// createSignedRequests signs one request in each scheme, with signers that this project did not write.
func createSignedRequests(t testing.TB, now time.Time) map[string]*http.Request {
	const url = "http://localhost:9/bucket/a%20b%2B%C3%A9//c?versionId=null&a-b=1&a=x%20y"
	v4Header := createRequest(t, url)
	v4Header.Header.Set(PayloadHashHeader, UnsignedPayload)
	v4Header.Header["X-Amz-Meta-Title"] = []string{"two   words", "again"}
	require.NoError(t, sdkSigner.SignHTTP(context.Background(), testCredentials, v4Header, UnsignedPayload, "s3", "eu-west-1", now))
	presigned, _, err := sdkSigner.PresignHTTP(context.Background(), testCredentials, createRequest(t, url+"&X-Amz-Expires=600"), UnsignedPayload, "s3", "us-east-1", now)
	require.NoError(t, err)
	return map[string]*http.Request{
		"version 4 header": v4Header,
		"version 4 query":  createRequest(t, presigned),
		"version 2 header": miniosigner.SignV2(*createRequest(t, url), testAccessKey, testSecret, false),
		"version 2 query":  miniosigner.PreSignV2(*createRequest(t, url), testAccessKey, testSecret, 600, false),
	}
}

func TestVerify(t *testing.T) {
	now, verifier := time.Now(), new(Verifier)
	for name, request := range createSignedRequests(t, now) {
		t.Run(name, func(t *testing.T) {
			target, headers := serializeRequest(request)
			claim, err := verifyRequest(verifier, target, headers, testSecret, now)
			require.NoError(t, err)
			require.Equal(t, testAccessKey, claim.AccessKey)

			_, err = verifyRequest(verifier, target, headers, "another secret", now)
			require.Equal(t, s3error.SignatureDoesNotMatch, s3error.GetCode(err))
			_, err = verifyRequest(verifier, strings.Replace(target, "//c", "/c", 1), headers, testSecret, now)
			require.Equal(t, s3error.SignatureDoesNotMatch, s3error.GetCode(err))
			_, err = verifyRequest(verifier, target+"&acl", headers, testSecret, now)
			require.Equal(t, s3error.SignatureDoesNotMatch, s3error.GetCode(err))
			_, err = verifyRequest(verifier, target, headers+"X-Amz-Copy-Source: other/key\r\n", testSecret, now)
			require.Equal(t, http.StatusForbidden, s3error.GetCode(err).Status)
			_, err = verifyRequest(verifier, target, headers, testSecret, now.Add(16*time.Minute))
			require.Equal(t, http.StatusForbidden, s3error.GetCode(err).Status)
		})
	}
}

func TestVerifyAcceptsPathReencodedByProxy(t *testing.T) {
	target, headers := serializeRequest(createSignedRequests(t, time.Now())["version 4 query"])
	_, err := verifyRequest(new(Verifier), strings.Replace(target, "%2B%C3%A9", "%2b%c3%a9", 1), headers, testSecret, time.Now())
	require.NoError(t, err)
	_, err = verifyRequest(new(Verifier), strings.Replace(target, "%2B%C3%A9", "+%C3%A9", 1), headers, testSecret, time.Now())
	require.Equal(t, s3error.SignatureDoesNotMatch, s3error.GetCode(err), "the path names another key")
}

func TestV2URLLifetimeIsLimited(t *testing.T) {
	for lifetime, expected := range map[time.Duration]s3error.Code{7 * 24 * time.Hour: {}, 8 * 24 * time.Hour: s3error.AccessDenied, math.MaxInt64: s3error.AccessDenied} {
		target, headers := serializeRequest(miniosigner.PreSignV2(*createRequest(t, "http://localhost/bucket/key"), testAccessKey, testSecret, int64(lifetime.Seconds()), false))
		_, err := verifyRequest(new(Verifier), target, headers, testSecret, time.Now().Add(-time.Minute))
		require.Equal(t, expected, s3error.GetCode(err), lifetime)
	}
}

func FuzzSigningKeyEqualsHMAC(f *testing.F) {
	f.Add([]byte("key"), []byte("text"))
	f.Add(bytes.Repeat([]byte("k"), 65), bytes.Repeat([]byte("t"), 1000))
	f.Fuzz(func(t *testing.T, key, text []byte) {
		expected, actual := hmac.New(sha256.New, key), newSigningKey(key)
		expected.Write(text)
		require.Equal(t, [sha256.Size]byte(expected.Sum(nil)), actual.computeSignature(text))
	})
}

func FuzzVerifyRejectsAnotherSecret(f *testing.F) {
	now, verifier := time.Now(), new(Verifier)
	for _, request := range createSignedRequests(f, now) {
		target, headers := serializeRequest(request)
		f.Add(target, headers)
	}
	f.Fuzz(func(t *testing.T, target, headers string) {
		_, err := verifyRequest(verifier, target, headers, "another secret", now)
		require.NotZero(t, s3error.GetCode(err))
	})
}

func BenchmarkVerifyV4Header(b *testing.B) {
	now, verifier, signed := time.Now(), new(Verifier), createRequest(b, "http://localhost:9/bucket/thumbnails/000123.jpg")
	signed.Header.Set(PayloadHashHeader, EmptyPayloadHash)
	require.NoError(b, sdkSigner.SignHTTP(b.Context(), testCredentials, signed, EmptyPayloadHash, "s3", "us-east-1", now))
	targetText, headersText := serializeRequest(signed)
	target, headers := []byte(targetText), []byte(headersText)
	var request message.Request
	b.ReportAllocs()
	for b.Loop() {
		_ = request.Parse(http.MethodGet, target, headers)
		claim, _ := ParseClaim(&request, now)
		if err := verifier.Verify(&claim, testSecret, &request, ""); err != nil {
			b.Fatal(err)
		}
	}
}
