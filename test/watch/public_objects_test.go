package watch

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func (c *testCluster) putPublicObject(name, key string) {
	_, err := c.openS3Client(c.File.AccessKey, c.File.SecretKey).PutObject(c.ctx,
		&s3.PutObjectInput{Bucket: &name, Key: &key, ACL: types.ObjectCannedACLPublicRead, Body: strings.NewReader("body")})
	require.NoError(c, err)
}

// requireAnonymousStatus sends a GET of key to every node.
func (c *testCluster) requireAnonymousStatus(expected int, name, key string) {
	c.Helper()
	for _, node := range c.GetFile().Nodes {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, node.S3Endpoint+"/"+name+"/"+key, nil)
		require.NoError(c, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(c, err)
		require.NoError(c, response.Body.Close())
		require.Equal(c, expected, response.StatusCode, "%s/%s on %s", name, key, node.ID)
	}
}

func TestStandbyIgnoresObjectACLsUntilHandover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.putPublicObject(bucket, "key")
	_, err := c.runCLI("bucket", "replicate", "standby", "--from", c.FilePath, "--origin-bucket", bucket, "--wait")
	require.NoError(t, err)
	_, err = c.openS3Client(c.File.AccessKey, c.File.SecretKey).PutBucketOwnershipControls(c.ctx, &s3.PutBucketOwnershipControlsInput{Bucket: new(bucket),
		OwnershipControls: &types.OwnershipControls{Rules: []types.OwnershipControlsRule{{ObjectOwnership: types.ObjectOwnershipBucketOwnerEnforced}}}})
	require.NoError(t, err)
	c.requireAnonymousStatus(http.StatusForbidden, "standby", "key")

	_, err = c.openS3Client(c.File.AccessKey, c.File.SecretKey).DeleteBucketOwnershipControls(c.ctx, &s3.DeleteBucketOwnershipControlsInput{Bucket: new(bucket)})
	require.NoError(t, err)
	_, err = c.runCLI("bucket", "promote", "standby", "--max-refusal", "1m")
	require.NoError(t, err)
	c.requireAnonymousStatus(http.StatusOK, "standby", "key")
}

func TestDeniedReadFetchesNoKeyOfImport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var fetchCount atomic.Int64
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/private") {
			fetchCount.Add(1)
		}
		if request.Method != http.MethodGet {
			w.WriteHeader(http.StatusForbidden) // So the import never ends.
		}
		_, _ = w.Write([]byte("<ListBucketResult><Contents><Key>unreadable</Key></Contents></ListBucketResult>")) // It fails for a HEAD.
	}))
	defer source.Close()
	_, err := c.admin.StartImport(c.ctx, adminapi.ImportRequest{Name: bucket, Source: adminapi.ImportSource{Endpoint: source.URL, Bucket: "source", Region: "us-east-1"}})
	require.NoError(t, err)
	c.putPublicObject(bucket, "public")
	c.requireAnonymousStatus(http.StatusOK, bucket, "public")
	c.requireAnonymousStatus(http.StatusForbidden, bucket, "private")
	_, err = c.runCLI("bucket", "versioning", bucket) // A new client confirms the settings.
	require.NoError(t, err)
	require.Zero(t, fetchCount.Load())
}
