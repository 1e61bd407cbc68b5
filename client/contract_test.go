package client_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
)

// openSilentClient returns a client whose only node accepts connections and never answers, and that node's listener.
func openSilentClient(t *testing.T, timeout time.Duration) (*client.Client, net.Listener) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return openClient(t, func(options *client.Options) {
		options.Addresses, options.Timeout = []string{listener.Addr().String()}, timeout
	}), listener
}

func TestCloseFailsRequestsInFlight(t *testing.T) {
	store, listener := openSilentClient(t, time.Hour)
	calls := []func() error{
		func() error { _, err := store.Stat(t.Context(), "clips", "key"); return err },
		func() error {
			_, err := store.Put(t.Context(), "clips", "key", strings.NewReader("body"), nil)
			return err
		},
		func() error { return store.Delete(t.Context(), "clips", "key", nil) },
		func() error { return store.CreateBucket(t.Context(), "other") },
		func() (err error) {
			for _, err = range store.List(t.Context(), "clips", nil) {
				break
			}
			return err
		},
	}
	results := make(chan error, len(calls))
	for _, call := range calls {
		go func() { results <- call() }()
	}
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, store.Close())
	for range calls {
		select {
		case err := <-results:
			require.Error(t, err)
		case <-time.After(10 * time.Second):
			require.Fail(t, "a call is still running 10 s after Close")
		}
	}
}

func TestTimeoutBoundsBucketCalls(t *testing.T) {
	store, _ := openSilentClient(t, 50*time.Millisecond)
	for _, call := range []func(context.Context, string) error{store.CreateBucket, store.DeleteBucket,
		func(ctx context.Context, _ string) error { _, err := store.ListBuckets(ctx); return err }} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := call(ctx, "clips")
		cancel()
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, context.DeadlineExceeded, "the call outlasted 20 times its Timeout")
	}
}

func TestBucketCallsSucceedBesidePausedNode(t *testing.T) {
	store := openClient(t, func(options *client.Options) { options.Timeout = 0 })
	for _, node := range cluster.GetFile().Nodes[:2] {
		func() {
			require.NoError(t, store.CreateBucket(t.Context(), "beside-paused"))
			require.NoError(t, cluster.PauseNode(node.ID))
			defer func() { require.NoError(t, cluster.ResumeNode(node.ID)) }()
			buckets, err := store.ListBuckets(t.Context())
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(buckets), "beside-paused")
			require.NoError(t, store.DeleteBucket(t.Context(), "beside-paused"))
		}()
	}
}

func TestBucketCallsUseLearnedNodes(t *testing.T) {
	seed := cluster.GetFile().Nodes[0]
	store := openClient(t, func(options *client.Options) {
		options.Addresses, options.Timeout = []string{seed.Address}, 15*time.Second
	})
	_, err := store.Put(t.Context(), "clips", "learned", strings.NewReader("body"), nil)
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), "clips", "learned", nil))
	require.NoError(t, cluster.PauseNode(seed.ID))
	defer func() { require.NoError(t, cluster.ResumeNode(seed.ID)) }()
	buckets, err := store.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(buckets), "clips")
}

func TestReaderErrorDoesNotChangeTheOutcome(t *testing.T) {
	readErr := &fs.PathError{Op: "read", Path: "pipe", Err: client.ErrOutcomeUnknown}
	_, err := openClient(t, nil).Put(t.Context(), "clips", "unread", iotest.ErrReader(readErr), nil)
	require.ErrorIs(t, err, client.ErrRefused)
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, readErr)
	matched, _ := errors.AsType[*fs.PathError](err)
	require.Same(t, readErr, matched)
}

func TestMetadataLimitCountsOnlyNamesAndValues(t *testing.T) {
	store := openClient(t, nil)
	bucket, metadata := createBucket(t, store), make(map[string]string)
	for index := range 511 {
		metadata[fmt.Sprintf("%03d", index)] = strings.Repeat("v", 29)
	}
	metadata["000"] += strings.Repeat("v", 32) // The total is now 16 KiB.
	options := &client.PutOptions{ContentType: "video/mp4", Metadata: metadata}
	_, err := store.Put(t.Context(), bucket, "key", strings.NewReader("body"), options)
	require.NoError(t, err)
	info, err := store.Stat(t.Context(), bucket, "key")
	require.NoError(t, err)
	require.Equal(t, metadata, info.Metadata)

	metadata["000"] += "v"
	_, err = store.Put(t.Context(), bucket, "key", strings.NewReader("body"), options)
	require.ErrorIs(t, err, client.ErrInvalid)
}
