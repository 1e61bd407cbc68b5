package s3test

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func putText(t *testing.T, client *s3.Client, bucket, key, text string) error {
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader(text)})
	return err
}

// readTextOrAbsent returns the body of key, or "absent".
func readTextOrAbsent(t *testing.T, bucket, key string) string {
	output, err := newSDKClient().GetObject(t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key})
	if err != nil {
		require.ErrorContains(t, err, "NoSuchKey")
		return "absent"
	}
	defer output.Body.Close()
	body, err := io.ReadAll(output.Body)
	require.NoError(t, err)
	return string(body)
}

// The connections to the paused node stay open, as those of a proxy do after its clients have given up.
func TestWritesThatWaitedInPausedNodeDoNotUndoLaterWrites(t *testing.T) {
	const clientTimeout = 2 * time.Second
	bucket, paused, live := createBucket(t), cluster.File.Nodes[1], newSDKClient()
	viaPaused := newSDKClient(func(options *s3.Options) { options.BaseEndpoint, options.RetryMaxAttempts = &paused.S3Endpoint, 1 })
	writeKey := func(client *s3.Client, key, text string) error {
		if text != "absent" {
			return putText(t, client, bucket, key, text)
		}
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
		return err
	}
	cases := map[string]struct{ initial, delayed, later, expected string }{
		"put-put":    {"first", "delayed", "last", "last"},
		"delete-put": {"first", "absent", "last", "last"},
		"put-delete": {"first", "delayed", "absent", "absent"},
		"overwrite":  {"first", "delayed", "", "delayed"},
		"create":     {"", "delayed", "", "delayed"},
	}
	for key, writes := range cases {
		if writes.initial != "" {
			require.NoError(t, writeKey(live, key, writes.initial))
		}
	}
	time.Sleep(100 * time.Millisecond) // Exceeds the resolution of the kernel's timestamps.

	pauseNode(t, paused.ID)
	var group sync.WaitGroup
	for key, writes := range cases {
		group.Go(func() {
			if err := writeKey(viaPaused, key, writes.delayed); writes.later == "" {
				assert.NoError(t, err, key)
			} else {
				assert.ErrorContains(t, err, "StatusCode: 503", key)
			}
		})
	}
	time.Sleep(clientTimeout)
	for key, writes := range cases {
		if writes.later != "" {
			assert.NoError(t, writeKey(live, key, writes.later))
		}
	}
	assert.NoError(t, cluster.ResumeNode(paused.ID))
	group.Wait()
	for key, writes := range cases {
		assert.Equal(t, writes.expected, readTextOrAbsent(t, bucket, key), key)
	}
}
