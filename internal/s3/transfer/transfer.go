// Package transfer streams large bodies between HTTP clients and the cluster within one memory limit.
//
// A transfer that finds the memory taken proceeds with a small buffer instead of failing or waiting for another client.
// So slow clients can reduce the throughput of others, but cannot block them.
package transfer

import (
	"context"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// smallBufferSize is the memory that any transfer may use outside the limit.
const smallBufferSize = 16 << 10

// ChunkStore is the part of *dispatch.Dispatcher that transfers use.
type ChunkStore interface {
	PutChunk(ctx context.Context, bucket, key string, id object.ChunkID, chunk dispatch.ChunkData) error
	StartRenewals(ctx context.Context, bucket, key string, blob object.BlobID) (finish func(uploadErr error))
	OpenBody(ctx context.Context, found *dispatch.Object, selected object.Range) io.ReadCloser
}

// localStore is a ChunkStore that may hold chunks in this process.
type localStore interface {
	ReadLocalBody(found *dispatch.Object, offset, end int64, buffer []byte) []byte
}

// Options configure a Manager.
type Options struct {
	Store        ChunkStore
	MemoryBytes  int64
	MemoryBudget *membudget.Budget // May be nil.
	// SpillDirectory holds unlinked files. Each counts once for every chunk of its size. "" means os.TempDir.
	SpillDirectory    string
	MaxSpillFileCount int64
	// GetSpillSpace returns the bytes that SpillDirectory can spare. nil means no limit.
	GetSpillSpace func() int64
}

// Manager accounts for the memory of all transfers of one server.
type Manager struct {
	store             ChunkStore
	spillDirectory    string
	getSpillSpace     func() int64
	maxSpillFileCount int64
	budget            *membudget.Budget

	spillFileCount  atomic.Int64
	receivingMemory *semaphore.Weighted // Chunks that are arriving from clients.
	sendingMemory   *semaphore.Weighted // Complete chunks. It is never held while waiting for a client.
	uncheckedMemory *semaphore.Weighted // The part of sendingMemory for chunks that may have no quorum.
	readAheadMemory *semaphore.Weighted
	bufferMemory    *semaphore.Weighted // Large download buffers.
	socketMemory    *semaphore.Weighted // Unsent bytes in the kernel, in addition to Options.MemoryBytes.
}

// NewManager returns a Manager.
func NewManager(options Options) *Manager {
	eighth := options.MemoryBytes / 8
	return &Manager{
		store: options.Store, spillDirectory: options.SpillDirectory, getSpillSpace: options.GetSpillSpace, maxSpillFileCount: options.MaxSpillFileCount,
		budget:          options.MemoryBudget,
		receivingMemory: semaphore.NewWeighted(2 * eighth),
		sendingMemory:   semaphore.NewWeighted(max(2*eighth, object.ChunkSize)),
		uncheckedMemory: semaphore.NewWeighted(eighth),
		readAheadMemory: semaphore.NewWeighted(3 * eighth),
		bufferMemory:    semaphore.NewWeighted(eighth),
		socketMemory:    semaphore.NewWeighted(4 * eighth),
	}
}

// tryAcquireMemory takes size bytes of pool for a buffer without which a transfer can proceed.
func (m *Manager) tryAcquireMemory(pool *semaphore.Weighted, size int64) (isAcquired bool) {
	if isAcquired = m.budget.AllowsOptional(size) && pool.TryAcquire(size); isAcquired {
		m.budget.AddBytes(size)
	}
	return isAcquired
}

func (m *Manager) releaseMemory(pool *semaphore.Weighted, size int64) {
	pool.Release(size)
	m.budget.AddBytes(-size)
}
