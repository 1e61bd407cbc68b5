package watch

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestMarkerAndHeadBucketFetchNoKeyOfImport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var fetchCount atomic.Int64
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.RequestURI, "private") {
			fetchCount.Add(1)
		}
		var contents string
		if query := request.URL.Query(); !query.Has("list-type") {
			w.WriteHeader(http.StatusForbidden) // So the import never ends.
		} else if query.Get("prefix") == "" {
			contents = "<Contents><Key>unreadable</Key></Contents>"
		}
		_, _ = io.WriteString(w, "<ListBucketResult>"+contents+"</ListBucketResult>") // It fails for a HEAD.
	}))
	defer source.Close()
	_, err := c.admin.StartImport(c.ctx, adminapi.ImportRequest{Name: bucket, Source: adminapi.ImportSource{Endpoint: source.URL, Bucket: "source", Region: "us-east-1"}})
	require.NoError(t, err)
	gateway := c.openS3Client(c.File.AccessKey, c.File.SecretKey)
	_, err = gateway.HeadBucket(c.ctx, &s3.HeadBucketInput{Bucket: new(bucket)})
	require.NoError(t, err)
	_, err = gateway.ListObjectVersions(c.ctx, &s3.ListObjectVersionsInput{Bucket: new(bucket), Prefix: new("public/"), KeyMarker: new("private/key"), VersionIdMarker: new("null")})
	require.NoError(t, err)
	require.Zero(t, fetchCount.Load())
}
