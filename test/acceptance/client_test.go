package acceptance

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	bodySize         = 1024
	batchConcurrency = 256
)

// recordingClient runs operations on one bucket and records them.
type recordingClient struct {
	*dispatch.Dispatcher
	cluster *testCluster
	bucket  string
}

func (c *testCluster) newClient(bucket string, options dispatch.Options) *recordingClient {
	options.Transport, options.Seeds, options.Timeout = c.newPool(), c.GetFile().ListAddresses(), cmp.Or(options.Timeout, 30*time.Second)
	observe := options.OnAttempt
	options.OnAttempt = func(attempt dispatch.Attempt) {
		if options.PinConfig != nil {
			c.recordAttempt(attempt)
		}
		if observe != nil {
			observe(attempt)
		}
	}
	return &recordingClient{dispatch.New(options), c, bucket}
}

func (c *testCluster) recordAttempt(attempt dispatch.Attempt) {
	status := attempt.Status
	if status == nil || attempt.Method != wire.MethodToken && attempt.Method != wire.MethodPut {
		return
	}
	start, end := int64(attempt.StartedAt.Sub(c.start)), c.getTime()
	c.record(func(h *history.History) {
		h.Attempts = append(h.Attempts, history.Attempt{PartitionID: attempt.PartitionID, Address: attempt.Address, Start: start, End: end,
			NamedVersion: attempt.ConfigVersion, ReplyVersion: status.Config.GetVersion(), MayForward: attempt.IsForwarded,
			IsStored: attempt.Method == wire.MethodPut && status.Code == wire.CodeOK, IsRedirected: status.Code == wire.CodeRedirect})
		if status.Config != nil {
			h.ConfigReports = append(h.ConfigReports, history.ConfigReport{Start: start, End: end, Config: *status.Config})
		}
	})
}

func createBody(value uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, value), bodySize/8)
}

func (r *recordingClient) runOperation(operation history.Operation, run func(*history.Operation) error) error {
	operation.Bucket, operation.Start = r.bucket, r.cluster.getTime()
	err := run(&operation)
	operation.End, operation.Outcome = r.cluster.getTime(), history.ClassifyError(err)
	r.cluster.record(func(h *history.History) { h.Operations = append(h.Operations, operation) })
	if wire.GetCode(err) == wire.CodeNotFound {
		return nil
	}
	return err
}

func (r *recordingClient) putKey(key string) error {
	return r.runOperation(history.Operation{Kind: history.KindPut, Key: key, Value: rand.Uint64() | 1}, func(operation *history.Operation) error {
		body := createBody(operation.Value)
		entry := dispatch.DescribeInlineBody(body)
		entry.Key = key
		_, err := r.Write(r.cluster.ctx, r.bucket, &entry, body, dispatch.WriteOptions{})
		return err
	})
}

func (r *recordingClient) deleteKey(key string) error {
	return r.runOperation(history.Operation{Kind: history.KindDelete, Key: key}, func(*history.Operation) error {
		_, err := r.Write(r.cluster.ctx, r.bucket, &object.Entry{Key: key, IsTombstone: true}, nil, dispatch.WriteOptions{})
		return err
	})
}

func (r *recordingClient) getKey(key string, isReadBack bool) error {
	return r.runOperation(history.Operation{Kind: history.KindGet, Key: key, IsReadBack: isReadBack}, func(operation *history.Operation) error {
		found, err := r.Get(r.cluster.ctx, r.bucket, key, dispatch.GetOptions{})
		if err == nil {
			operation.Value = binary.BigEndian.Uint64(found.Body)
			operation.IsCorrupt = !bytes.Equal(found.Body, createBody(operation.Value))
		}
		return err
	})
}

func formatKey(index int) string { return fmt.Sprintf("object/%08d", index) }

// runConcurrently calls run for each index below count, and fails the test on an error.
func (c *testCluster) runConcurrently(count int, run func(index int) error) {
	c.t.Helper()
	group, ctx := errgroup.WithContext(c.ctx)
	var nextIndex atomic.Int64
	for range batchConcurrency {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count && ctx.Err() == nil; index = int(nextIndex.Add(1)) - 1 {
				if err := run(index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(c.t, group.Wait())
}

func (c *testCluster) fillBucket(bucket string, objectCount int) {
	client := c.newClient(bucket, dispatch.Options{})
	c.runConcurrently(objectCount, func(index int) error { return client.putKey(formatKey(index)) })
}

// load is a set of clients that read, overwrite, delete and add keys until it is stopped.
type load struct {
	cluster      *testCluster
	successCount atomic.Int64
	firstError   atomic.Pointer[error]
	isStopped    atomic.Bool
	clients      sync.WaitGroup
}

func (c *testCluster) startLoad(clients ...*recordingClient) *load {
	l := &load{cluster: c}
	for _, client := range clients {
		l.clients.Go(func() {
			for !l.isStopped.Load() {
				if err := client.runRandomOperation(); err != nil {
					l.firstError.CompareAndSwap(nil, &err)
				} else {
					l.successCount.Add(1)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	c.t.Cleanup(func() { _ = l.stop() })
	return l
}

func (c *testCluster) startDefaultLoad(bucket string) *load {
	clients := make([]*recordingClient, 8)
	for index := range clients {
		clients[index] = c.newClient(bucket, dispatch.Options{})
	}
	return c.startLoad(clients...)
}

func (r *recordingClient) runRandomOperation() error {
	switch key := formatKey(rand.IntN(50)); rand.IntN(10) {
	case 0:
		return r.deleteKey(key)
	case 1, 2:
		return r.putKey(key)
	case 3, 4:
		return r.putKey(fmt.Sprintf("new/%016x", rand.Uint64()))
	default:
		return r.getKey(key, false)
	}
}

// waitForProgress returns once the load has completed several hundred more operations.
func (l *load) waitForProgress() {
	target := l.successCount.Load() + 500
	l.cluster.waitUntil("the load makes progress", func() bool { return l.successCount.Load() >= target })
}

// stop returns the first error of any operation.
func (l *load) stop() error {
	l.isStopped.Store(true)
	l.clients.Wait()
	if err := l.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

// checkPromises compares the copies, reads back every key that was written, and checks the whole record.
func (c *testCluster) checkPromises(config *routing.Config) *history.Result {
	c.t.Helper()
	c.waitForMatchingCopies(config.PartitionID)
	var keys []string
	isListed := map[string]bool{}
	c.record(func(h *history.History) {
		for _, operation := range h.Operations {
			if !isListed[operation.Key] {
				isListed[operation.Key], keys = true, append(keys, operation.Key)
			}
		}
	})
	reader := c.newClient(config.Name, dispatch.Options{})
	c.runConcurrently(len(keys), func(index int) error { return reader.getKey(keys[index], true) })
	var result *history.Result
	c.record(func(h *history.History) { result = history.Check(h, history.Options{ShouldRequireReadBack: true}) })
	require.NoError(c.t, result.GetError(), result.String())
	require.Positive(c.t, result.Verdicts[history.PromiseDurability].CheckedCount)
	return result
}
