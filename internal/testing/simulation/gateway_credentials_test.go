package simulation

import (
	"bytes"
	"context"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// bodyPadding exceeds what the gateway reads of a body before it authenticates the request.
var bodyPadding = strings.Repeat(" ", 20<<10)

// lookupRecorder counts the lookups of access keys that have returned.
type lookupRecorder struct {
	s3.Directory
	lookupCount atomic.Int64
}

func (r *lookupRecorder) LookupAccessKey(ctx context.Context, id string) (*directory.AccessKey, error) {
	defer r.lookupCount.Add(1)
	return r.Directory.LookupAccessKey(ctx, id)
}

// heldRequest is an S3 request whose client holds back the last byte of the body.
type heldRequest struct{ method, path, contentType, body string }

// startHeldRequest returns once the gateway has looked up the key. finish sends the last byte, and returns the response's body.
// A request with a contentType is a form, which has its signature in the body.
func (g gateway) startHeldRequest(recorder *lookupRecorder, signer auth.TemporaryCredentials, held heldRequest) (finish func() string) {
	bodyReader, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(g.t.Context(), held.method, g.url+held.path, bodyReader)
	require.NoError(g.t, err)
	if request.ContentLength, request.Close = int64(len(held.body)), true; held.contentType == "" {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		request = miniosigner.SignV4(*request, signer.AccessKey, signer.SecretKey, signer.SessionToken, "us-east-1")
	} else {
		request.Header.Set("Content-Type", held.contentType)
	}
	earlierCount, responseBodies := recorder.lookupCount.Load(), make(chan []byte, 1)
	go func() {
		defer close(responseBodies)
		if response, err := http.DefaultClient.Do(request); assert.NoError(g.t, err) {
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body) // The test compares it.
			responseBodies <- body
		}
	}()
	split := len(held.body) - len(bodyPadding)/4
	_, err = io.WriteString(bodyWriter, held.body[:split])
	require.NoError(g.t, err)
	require.Eventually(g.t, func() bool { return recorder.lookupCount.Load() > earlierCount }, time.Minute, time.Millisecond)
	return func() string {
		_, _ = io.WriteString(bodyWriter, held.body[split:]) // The gateway may have answered already.
		require.NoError(g.t, bodyWriter.Close())
		return string(<-responseBodies)
	}
}

func (g gateway) createForm(key *adminapi.Key) heldRequest {
	endpoint, err := url.Parse(g.url)
	require.NoError(g.t, err)
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(key.AccessKey, key.SecretKey, ""), Region: "us-east-1"})
	require.NoError(g.t, err)
	policy := minio.NewPostPolicy()
	require.NoError(g.t, policy.SetBucket(mainBucket))
	require.NoError(g.t, policy.SetKey(testKey))
	require.NoError(g.t, policy.SetExpires(time.Now().Add(time.Hour)))
	_, fields, err := client.PresignedPostPolicy(g.t.Context(), policy)
	require.NoError(g.t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		require.NoError(g.t, form.WriteField(name, value))
	}
	require.NoError(g.t, form.WriteField("file", bodyPadding))
	require.NoError(g.t, form.Close())
	return heldRequest{http.MethodPost, bucketPath, form.FormDataContentType(), body.String()}
}

func TestHeldRequestStoresNothingAfterRevocation(t *testing.T) {
	s := startGatewayScenario(t)
	recorder := &lookupRecorder{Directory: s.getMachine("e").getNode().Directory}
	owner, g := s.createKey(mainBucket, adminapi.RightAdmin), s.startGateway("e", func(options *s3.Options) { options.Directory = recorder })
	revoked := s.createKey(directory.AllBuckets, adminapi.RightAdmin)
	s.createKey(directory.AllBuckets, adminapi.RightAdmin) // The last key of a cluster admin cannot be revoked.
	g.assertStatus(http.StatusOK, owner, http.MethodPut, bucketPath+"/kept")
	uploadID := regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(g.assertStatus(http.StatusOK, owner, http.MethodPost, objectPath+"?uploads"))[1]
	uploadPath := objectPath + "?uploadId=" + uploadID
	g.assertStatus(http.StatusOK, owner, http.MethodPut, uploadPath+"&partNumber=1")

	finishers := map[string]func() string{}
	for name, held := range map[string]heldRequest{
		"inline put":  {http.MethodPut, objectPath, "", bodyPadding},
		"chunked put": {http.MethodPut, objectPath, "", strings.Repeat(bodyPadding, 20)},
		"form":        g.createForm(revoked),
		"part":        {http.MethodPut, uploadPath + "&partNumber=2", "", bodyPadding},
		"complete": {http.MethodPost, uploadPath, "", "<CompleteMultipartUpload>" + bodyPadding +
			"<Part><PartNumber>1</PartNumber><ETag>d41d8cd98f00b204e9800998ecf8427e</ETag></Part></CompleteMultipartUpload>"},
		"tags":     {http.MethodPut, bucketPath + "/kept?tagging", "", "<Tagging>" + bodyPadding + "<TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"},
		"deletes":  {http.MethodPost, bucketPath + "?delete", "", "<Delete>" + bodyPadding + "<Object><Key>kept</Key></Object></Delete>"},
		"creation": {http.MethodPut, "/created", "", "<CreateBucketConfiguration>" + bodyPadding + "</CreateBucketConfiguration>"},
		"settings": {http.MethodPut, bucketPath + "?versioning", "", "<VersioningConfiguration>" + bodyPadding + "<Status>Enabled</Status></VersioningConfiguration>"},
	} {
		finishers[name] = g.startHeldRequest(recorder, auth.TemporaryCredentials{AccessKey: revoked.AccessKey, SecretKey: revoked.SecretKey}, held)
	}
	require.NoError(t, s.newAdminVia("e").RevokeKey(t.Context(), revoked.AccessKey))
	for name, finish := range finishers {
		assert.Contains(t, finish(), "<Code>InvalidAccessKeyId<", name)
	}
	g.assertStatus(http.StatusNotFound, owner, http.MethodGet, objectPath)
	assert.NotContains(t, g.assertStatus(http.StatusOK, owner, http.MethodGet, bucketPath+"/kept?tagging"), "<Tag>")
	assert.NotContains(t, g.assertStatus(http.StatusOK, owner, http.MethodGet, uploadPath), "<PartNumber>2<")
	assert.Equal(t, routing.VersioningOff, s.getConfig().Settings.Versioning)
}

func TestHeldPutStoresNothingAfterExpiry(t *testing.T) {
	s := startGatewayScenario(t)
	var clockOffset atomic.Int64
	recorder := &lookupRecorder{Directory: s.getMachine("e").getNode().Directory}
	parent, g := s.createKey(mainBucket, adminapi.RightWrite), s.startGateway("e", func(options *s3.Options) {
		options.Directory, options.Clock = recorder, func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	})
	issued, err := auth.IssueCredentials(auth.Grant{ParentKey: parent.AccessKey, Bucket: mainBucket, MayUpload: true}, parent.SecretKey, 5*time.Minute)
	require.NoError(t, err)
	finish := g.startHeldRequest(recorder, issued, heldRequest{http.MethodPut, objectPath, "", bodyPadding})
	clockOffset.Store(int64(6 * time.Minute))
	assert.Contains(t, finish(), "<Code>ExpiredToken<")
	g.assertStatus(http.StatusNotFound, parent, http.MethodGet, objectPath)
}
