package watch

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

var importSource = flag.String("import-source", "", "`URL` of the S3 store of TestImport, with the credential in AWS_ACCESS_KEY_ID and "+
	"AWS_SECRET_ACCESS_KEY; the test leaves a bucket there (default: the S3 port of the test's own cluster)")

func openMinioClient(t *testing.T, endpoint, accessKey, secretKey string) *minio.Client {
	parsed, err := url.Parse(endpoint)
	require.NoError(t, err)
	opened, err := minio.New(parsed.Host, &minio.Options{Secure: parsed.Scheme == "https", Creds: credentials.NewStaticV4(accessKey, secretKey, "")})
	require.NoError(t, err)
	return opened
}

func TestImport(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t, 3)
	endpoint, key := c.File.Nodes[0].S3Endpoint, c.File
	accessKey, secretKey := key.AccessKey, key.SecretKey
	gateway := openMinioClient(t, endpoint, accessKey, secretKey)
	if *importSource != "" {
		endpoint, accessKey, secretKey = *importSource, os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	}
	source, sourceBucket := openMinioClient(t, endpoint, accessKey, secretKey), fmt.Sprintf("source-%x", rand.Uint32())
	require.NoError(t, source.MakeBucket(c.ctx, sourceBucket, minio.MakeBucketOptions{}))
	sizes := map[string]int{"empty": 0, "a b+c/ü%20?.txt": 100, "a b+c-d": 1, "chunked": 1<<20 + 1, "multipart": 11 << 20, "deleted": 10, "overwritten": 10}
	bodies := map[string][]byte{}
	for key, size := range sizes {
		bodies[key] = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(bodies[key]) // It never fails.
		_, err := source.PutObject(c.ctx, sourceBucket, key, bytes.NewReader(bodies[key]), int64(size), minio.PutObjectOptions{PartSize: 5 << 20,
			ContentType: "video/mp4", CacheControl: "max-age=60", UserMetadata: map[string]string{"title": "A clip"}, UserTags: map[string]string{"kind": "clip"}})
		require.NoError(t, err)
	}
	runImport := func(secretKey string, arguments ...string) (string, error) {
		command := exec.CommandContext(c.ctx, binaryPath, append([]string{"--cluster", c.FilePath, "bucket", "import", bucket}, arguments...)...)
		command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+accessKey, "AWS_SECRET_ACCESS_KEY="+secretKey, "AWS_SESSION_TOKEN=")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for expected, arguments := range map[string][]string{"cannot list bucket": {"--from", endpoint}, "without a user, a path": {"--from", endpoint + "/" + sourceBucket},
		"does not exist": nil} {
		output, err := runImport(secretKey, arguments...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
	_, err := runImport("wrong", "--from", endpoint, "--source-bucket", sourceBucket)
	require.Error(t, err)

	shown, err := runImport(secretKey, "--from", endpoint, "--source-bucket", sourceBucket, "--no-wait")
	require.NoError(t, err, shown)
	requireCopy := func(key string) {
		expected, err := source.StatObject(c.ctx, sourceBucket, key, minio.StatObjectOptions{})
		require.NoError(t, err)
		found, err := gateway.GetObject(c.ctx, bucket, key, minio.GetObjectOptions{})
		require.NoError(t, err)
		defer found.Close()
		body, err := io.ReadAll(found)
		require.NoError(t, err)
		require.True(t, bytes.Equal(bodies[key], body), "the body of key %q", key)
		actual, err := found.Stat()
		require.NoError(t, err)
		require.Equal(t, []any{expected.ETag, expected.LastModified, "video/mp4", "max-age=60", "A clip", 1},
			[]any{actual.ETag, actual.LastModified, actual.ContentType, actual.Metadata.Get("Cache-Control"), actual.UserMetadata["Title"], actual.UserTagCount}, "key %q", key)
	}
	requireCopy("a b+c/ü%20?.txt")
	_, err = c.store.Put(c.ctx, bucket, "empty", strings.NewReader("body"), &client.PutOptions{Condition: client.IfAbsent()})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	require.NoError(t, gateway.RemoveObject(c.ctx, bucket, "deleted", minio.RemoveObjectOptions{}))
	overwritten := c.putObject("overwritten")

	_, err = runImport(secretKey)
	require.NoError(t, err)
	output, err := c.runCLI("bucket", "import", bucket, "--json")
	require.NoError(t, err)
	var result adminapi.Import
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	require.Equal(t, []any{adminapi.ImportDone, int64(len(sizes)), int64(0)}, []any{result.State, result.HandledCount, result.SizeOnlyCount}, output)
	versions := c.listVersions()
	require.Equal(t, overwritten.Version.String(), versions["overwritten"])
	delete(versions, "overwritten")
	require.Len(t, versions, len(sizes)-2)
	for key := range versions {
		requireCopy(key)
	}
	for _, node := range c.GetFile().Nodes {
		log, err := os.ReadFile(c.GetLogPath(node.ID))
		require.NoError(t, err)
		shown += string(log)
	}
	require.NotContains(t, shown+output, secretKey)
}
