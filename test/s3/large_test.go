package s3test

import (
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var largeSize = flag.Int64("large-size", 64<<20, "bytes in the object of TestLargeObjectSurvivesMoveAndCrash")

// callbackReader is an empty reader that calls itself.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestLargeObjectSurvivesMoveAndCrash(t *testing.T) {
	bucket, size := createBucket(t), *largeSize
	killedNodeID := selectKillableSource(t, bucket)
	data, expectedMD5, moveErrors := rand.NewChaCha8([32]byte{}), md5.New(), make(chan error, 1)
	// The move starts after one third of the body. After two thirds it has committed, and a source is killed.
	body := io.MultiReader(io.LimitReader(data, size/3),
		callbackReader(func() { go func() { moveErrors <- moveSource(bucket, killedNodeID) }() }),
		io.LimitReader(data, size/3),
		callbackReader(func() { moveErrors <- errors.Join(<-moveErrors, cluster.KillNode(string(killedNodeID))) }),
		io.LimitReader(data, size-size/3*2))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, presignPut(t, bucket, "large"), io.TeeReader(body, expectedMD5))
	require.NoError(t, err)
	request.ContentLength = size
	startedAt := time.Now()
	t.Cleanup(func() { restartNode(t, killedNodeID) })
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	require.Equal(t, http.StatusOK, response.StatusCode, string(text))
	require.NoError(t, <-moveErrors)
	require.Equal(t, fmt.Sprintf(`"%x"`, expectedMD5.Sum(nil)), response.Header.Get("ETag"))
	t.Logf("uploaded %d bytes in %v", size, time.Since(startedAt))

	startedAt = time.Now()
	download, err := http.Get(presignGet(t, bucket, "large"))
	require.NoError(t, err)
	defer download.Body.Close()
	actualMD5 := md5.New()
	_, err = io.Copy(actualMD5, download.Body)
	require.NoError(t, err)
	require.Equal(t, expectedMD5.Sum(nil), actualMD5.Sum(nil))
	t.Logf("downloaded them in %v", time.Since(startedAt))
}
