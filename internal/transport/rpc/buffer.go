package rpc

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// maxRecordSize is the most plaintext that one TLS record holds.
	maxRecordSize = 16 << 10
	// flushSize is how many bytes are collected for one write system call, if that many are queued.
	flushSize      = 256 << 10
	readBufferSize = 64 << 10
)

// Connections borrow buffers only while they have bytes in transit.
var (
	discardBuffers = bufferPool{size: 4 << 10}
	recordBuffers  = bufferPool{size: maxRecordSize}
	readBuffers    = bufferPool{size: readBufferSize}
	writeBuffers   = bufferPool{size: flushSize + 2*maxRecordSize}
)

// A request is pooled by its size in steps until Call.ReleasePayload, so that one that is never released wastes little.
const (
	payloadSizeStep      = 1 << 10
	chunkPayloadSizeStep = 64 << 10
	// chunkBodyOffset is where a chunk starts in its buffer. The buffer starts at a page of the allocator, so the chunk is
	// page-aligned whatever the size of its header.
	chunkBodyOffset = 8 << 10
)

var (
	smallPayloads = createPayloadPools(72, payloadSizeStep, 0)
	chunkPayloads = createPayloadPools(16, chunkPayloadSizeStep, chunkBodyOffset)
)

func createPayloadPools(count, sizeStep, extraSize int) (pools []*bufferPool) {
	for index := range count {
		pools = append(pools, &bufferPool{size: (index+1)*sizeStep + extraSize})
	}
	return pools
}

// getPayloadPool returns the pool for a buffer of size bytes, or nil if there is none.
func getPayloadPool(size int) *bufferPool {
	switch {
	case size > payloadSizeStep*3/4 && size <= len(smallPayloads)*payloadSizeStep:
		return smallPayloads[(size-1)/payloadSizeStep]
	case isChunkSize(size - chunkBodyOffset):
		return chunkPayloads[(size-chunkBodyOffset-1)/chunkPayloadSizeStep]
	}
	return nil
}

// allocatePayload returns pooled memory for the header and the body of p, and the buffer that backs it, or nil.
func allocatePayload(p *prefix) (payload []byte, buffer *[]byte) {
	start := 0
	if isChunkSize(p.bodySize) {
		start = max(chunkBodyOffset-p.headerSize, 0)
	}
	end := start + p.getPayloadSize()
	if pool := getPayloadPool(end); pool != nil {
		buffer = pool.get()
		payload = (*buffer)[start:end:end]
	}
	return payload, buffer
}

type bufferPool struct {
	size int
	pool sync.Pool
}

// get returns a buffer of length p.size with arbitrary content.
func (p *bufferPool) get() *[]byte {
	if buffer, isFound := p.pool.Get().(*[]byte); isFound {
		return buffer
	}
	return new(make([]byte, p.size))
}

func (p *bufferPool) put(buffer *[]byte) {
	*buffer = (*buffer)[:p.size]
	p.pool.Put(buffer)
}

// bodyBuffers is indexed by the binary logarithm of the size.
var bodyBuffers = func() (pools []*bufferPool) {
	for size := 1; size <= MaxFrameSize; size *= 2 {
		pools = append(pools, &bufferPool{size: size})
	}
	return pools
}()

// BodyBuffer is a reference to reusable memory for a Body. The zero value refers to none. Releasing is optional: a
// holder that cannot tell when the last use has ended leaves the memory to the collector.
type BodyBuffer struct {
	bytes      *[]byte
	shareCount *atomic.Int32 // References beyond the first; nil until Share.
}

// Allocate returns size bytes, from 1 to MaxFrameSize, with arbitrary content.
func (b *BodyBuffer) Allocate(size int) []byte {
	*b = BodyBuffer{bytes: bodyBuffers[bits.Len(uint(size-1))].get()}
	return (*b.bytes)[:size]
}

// Share returns another reference. It is not safe for concurrent use on one reference.
func (b *BodyBuffer) Share() BodyBuffer {
	if b.bytes != nil {
		if b.shareCount == nil {
			b.shareCount = new(atomic.Int32)
		}
		b.shareCount.Add(1)
	}
	return *b
}

// Release ends the reference. After the last one, the memory is reused.
func (b *BodyBuffer) Release() {
	if b.bytes != nil && (b.shareCount == nil || b.shareCount.Add(-1) < 0) {
		bodyBuffers[bits.Len(uint(len(*b.bytes)-1))].put(b.bytes)
	}
	*b = BodyBuffer{}
}
