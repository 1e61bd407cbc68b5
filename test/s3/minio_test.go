package s3test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func newMinioClient(t *testing.T) *minio.Client {
	file := cluster.GetFile()
	client, err := minio.New(strings.TrimPrefix(gateway.S3Endpoint, "http://"),
		&minio.Options{Creds: credentials.NewStaticV4(file.AccessKey, file.SecretKey, ""), TrailingHeaders: true})
	require.NoError(t, err)
	return client
}

func TestMinioDuringFaults(t *testing.T) {
	const bucket = "minio"
	client, ctx := newMinioClient(t), t.Context()
	require.NoError(t, client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	startFaults(t, bucket)
	sizes := []int{0, 6700, 700_000, 2*minPartSize + 1}
	for _, size := range sizes {
		data, key := createData(size), fmt.Sprintf("sized %d", size)
		// A reader without a size makes minio-go use a multipart upload.
		for _, declaredSize := range []int64{int64(size), -1} {
			_, err := client.PutObject(ctx, bucket, key, bytes.NewBuffer(data), declaredSize, minio.PutObjectOptions{PartSize: minPartSize})
			require.NoError(t, err)
			_, err = client.ComposeObject(ctx, minio.CopyDestOptions{Bucket: bucket, Object: "copy"}, minio.CopySrcOptions{Bucket: bucket, Object: key})
			require.NoError(t, err)
			for _, name := range []string{key, "copy"} {
				object, err := client.GetObject(ctx, bucket, name, minio.GetObjectOptions{Checksum: true})
				require.NoError(t, err)
				actual, err := io.ReadAll(object)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, actual), name)
			}
		}
	}
	removed, err := client.RemoveObjectsWithIter(ctx, bucket, client.ListObjectsIter(ctx, bucket, minio.ListObjectsOptions{UseV1: true, MaxKeys: 2}), minio.RemoveObjectsOptions{})
	require.NoError(t, err)
	for result := range removed {
		require.NoError(t, result.Err)
	}
	for listed := range client.ListObjectsIter(ctx, bucket, minio.ListObjectsOptions{}) {
		require.Fail(t, "an object remains", "%+v", listed)
	}
}

func TestPresignedPost(t *testing.T) {
	client, bucket, policy := newMinioClient(t), createBucket(t), minio.NewPostPolicy()
	require.NoError(t, policy.SetBucket(bucket))
	require.NoError(t, policy.SetKeyStartsWith("user/"))
	require.NoError(t, policy.SetContentLengthRange(10, 3<<20))
	require.NoError(t, policy.SetExpires(time.Now().Add(time.Hour)))
	require.NoError(t, policy.SetSuccessStatusAction("201"))
	target, fields, err := client.PresignedPostPolicy(t.Context(), policy)
	require.NoError(t, err)
	for _, test := range []struct {
		key          string
		size, status int
	}{{"user/${filename}", 2 << 20, 201}, {"user/small", 9, 400}, {"user/large", 3<<20 + 1, 400}, {"other/a", 100, 403}} {
		fields["key"] = test.key
		response, text := postForm(t, target.String(), fields, test.size)
		require.Equal(t, test.status, response.StatusCode, text)
		require.Equal(t, test.status == http.StatusCreated, strings.Contains(text, "<Location>"+target.String()+"user/clip.mp4</Location>"), text)
	}
	stored := map[string]int64{}
	for listed := range client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Recursive: true}) {
		stored[listed.Key] = listed.Size
	}
	require.Equal(t, map[string]int64{"user/clip.mp4": 2 << 20}, stored)
}

func TestPresignedPostRedirects(t *testing.T) {
	bucket, policy := createBucket(t), minio.NewPostPolicy()
	require.NoError(t, errors.Join(policy.SetBucket(bucket), policy.SetKey("a b"), policy.SetExpires(time.Now().Add(time.Hour)),
		policy.SetSuccessActionRedirect(gateway.S3Endpoint+"/done?step=1")))
	target, fields, err := newMinioClient(t).PresignedPostPolicy(t.Context(), policy)
	require.NoError(t, err)
	response, _ := postForm(t, target.String(), fields, 0)
	require.Equal(t, "/done?step=1&bucket="+bucket+"&key=a+b&etag=%22d41d8cd98f00b204e9800998ecf8427e%22", response.Request.URL.RequestURI())
}

func postForm(t *testing.T, target string, fields map[string]string, fileSize int) (*http.Response, string) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		require.NoError(t, form.WriteField(name, value))
	}
	file, _ := form.CreateFormFile("file", "clip.mp4")
	_, _ = file.Write(createData(fileSize))
	require.NoError(t, form.Close())
	return sendRequest(t, http.MethodPost, target, body.String(), "Content-Type", form.FormDataContentType())
}
