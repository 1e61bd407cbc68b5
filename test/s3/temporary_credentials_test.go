package s3test

import (
	"encoding/json"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

func issueCredentials(t *testing.T, arguments ...string) (issued auth.TemporaryCredentials) {
	output := runProgram(t, binary, append([]string{"key", "issue", "--json", "--cluster", cluster.FilePath}, arguments...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &issued))
	return issued
}

func sendWithCredentials(t *testing.T, issued auth.TemporaryCredentials, method, path string, headers ...string) (statusCode int, body string) {
	request, err := http.NewRequest(method, gateway.S3Endpoint+path, nil)
	require.NoError(t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	credentials := aws.Credentials{AccessKeyID: issued.AccessKey, SecretAccessKey: issued.SecretKey, SessionToken: issued.SessionToken}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now()))
	var signed []string
	for name := range request.Header {
		signed = append(signed, name, request.Header.Get(name))
	}
	response, body := sendRequest(t, method, request.URL.String(), "", signed...)
	return response.StatusCode, body
}

func TestTemporaryCredentialsAreLimitedToTheirGrant(t *testing.T) {
	bucket, otherBucket := createBucket(t), createBucket(t)
	for _, key := range []string{"users/1/a", "users/2/a"} {
		putObject(t, newSDKClient(), bucket, key, []byte("body"))
	}
	putObject(t, newSDKClient(), otherBucket, "users/1/a", []byte("body"))
	credentials := map[string]auth.TemporaryCredentials{
		"reader":   issueCredentials(t, bucket, "--prefix", "users/1/", "--read"),
		"uploader": issueCredentials(t, bucket, "--prefix", "users/1/", "--upload"),
		"both":     issueCredentials(t, bucket, "--prefix", "users/1/", "--read", "--upload"),
	}
	requestsByAllowedNames := map[string][]string{ // Each is a method, a path in the bucket, and possibly a copy source.
		"reader uploader both": {"HEAD ?", "GET ?location"},
		"reader both": {"GET /users/1/a", "HEAD /users/1/a", "GET /users/1/a?tagging", "GET /users/1/a?versionId=null", "GET /users/1/a?attributes",
			"GET ?prefix=users/1/", "GET ?list-type=2&prefix=users/1/a", "GET ?versions&prefix=users/1/"},
		"uploader both": {"PUT ?", "PUT /users/1/b", "POST /users/1/b?uploads", "PUT /users/1/b?uploadId=1&partNumber=1", "GET /users/1/b?uploadId=1",
			"POST /users/1/b?uploadId=1", "DELETE /users/1/b?uploadId=1", "GET ?uploads&prefix=users/1/"},
		"both": {"PUT /users/1/b " + bucket + "/users/1/a"},
		"": {"GET /users/2/a", "GET /users/2/a?tagging", "GET /users/2/a?versionId=null", "GET /users/2/a?prefix=users/1/", "PUT /users/2/b", "PUT /users/1",
			"GET ?", "GET ?prefix=users/1", "GET ?prefix=&prefix=users/1/", "GET ?versions", "GET ?uploads", "GET ?max-keys=0",
			"POST /users/2/b?uploads", "GET /users/2/b?uploadId=1", "DELETE /users/2/b?uploadId=1",
			"PUT /users/1/b " + bucket + "/users/2/a", "PUT /users/1/b " + otherBucket + "/users/1/a", "PUT /users/2/b " + bucket + "/users/1/a",
			"DELETE /users/1/a", "POST ?delete", "PUT /users/1/a?tagging", "DELETE /users/1/a?tagging", "PUT /users/1/a?acl",
			"DELETE ?", "PUT ?acl", "GET ?cors", "PUT ?versioning", "PUT ?lifecycle", "GET ?notification", "PUT ?policy", "PUT ?ownershipControls"},
	}
	for name, issued := range credentials {
		for allowedNames, requests := range requestsByAllowedNames {
			for _, request := range requests {
				fields := strings.Fields(request)
				var headers []string
				if len(fields) > 2 {
					headers = []string{"X-Amz-Copy-Source", fields[2]}
				}
				statusCode, body := sendWithCredentials(t, issued, fields[0], "/"+bucket+strings.TrimSuffix(fields[1], "?"), headers...)
				assert.Equal(t, !strings.Contains(allowedNames, name), statusCode == http.StatusForbidden, "%s sends %s: %d %s", name, request, statusCode, body)
			}
		}
		for _, path := range []string{"/", "/" + otherBucket + "/users/1/a"} {
			statusCode, _ := sendWithCredentials(t, issued, http.MethodGet, path)
			assert.Equal(t, http.StatusForbidden, statusCode, "%s reads %s", name, path)
		}
	}
}

func TestInvalidSessionTokensAreRefused(t *testing.T) {
	bucket, file := createBucket(t), cluster.GetFile()
	issued := issueCredentials(t, bucket, "--prefix", "users/1/", "--read")
	editedToken := new(auth.Grant{ParentKey: file.AccessKey, Bucket: bucket, MayRead: true, ExpiresAt: issued.ExpiresAt}).FormatToken()
	expiredToken := new(auth.Grant{ParentKey: file.AccessKey, Bucket: bucket, MayRead: true, ExpiresAt: time.Now()}).FormatToken()
	for _, test := range []struct{ accessKey, secretKey, sessionToken, expectedCode string }{
		{issued.AccessKey, issued.SecretKey, issued.SessionToken, "NoSuchKey"},
		{issued.AccessKey, issued.SecretKey, "", "InvalidAccessKeyId"},
		{issued.AccessKey, issued.SecretKey, "token", "InvalidToken"},
		{file.AccessKey, file.SecretKey, issued.SessionToken, "InvalidToken"},
		{auth.DeriveTemporaryKeyID(editedToken), issued.SecretKey, editedToken, "SignatureDoesNotMatch"},
		{auth.DeriveTemporaryKeyID(expiredToken), auth.DeriveTemporarySecret(file.SecretKey, expiredToken), expiredToken, "ExpiredToken"},
	} {
		credentials := auth.TemporaryCredentials{AccessKey: test.accessKey, SecretKey: test.secretKey, SessionToken: test.sessionToken}
		_, body := sendWithCredentials(t, credentials, http.MethodGet, "/"+bucket+"/users/1/a")
		assert.Contains(t, body, "<Code>"+test.expectedCode+"<")
	}
}

func TestBoto3WithSessionToken(t *testing.T) {
	program := findProgram(t, "python3")
	if exec.Command(program, "-c", "import boto3").Run() != nil {
		skipOutsideCI(t, "python3 has no boto3")
	}
	bucket := createBucket(t)
	issued := issueCredentials(t, bucket, "--prefix", "users/1/", "--read", "--upload")
	require.Equal(t, "passed", runProgram(t, "env", "AWS_ACCESS_KEY_ID="+issued.AccessKey, "AWS_SECRET_ACCESS_KEY="+issued.SecretKey,
		"AWS_SESSION_TOKEN="+issued.SessionToken, program, "testdata/boto3_session.py", gateway.S3Endpoint, bucket))
}
