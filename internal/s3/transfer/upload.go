package transfer

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"io"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	chunkConcurrency = 6
	// A client that takes longer than slowChunkDuration for one chunk sends its next one to disk.
	slowChunkDuration = time.Second
	// maxMemoryWait bounds the wait of a complete chunk for other chunks to be stored.
	maxMemoryWait = 10 * time.Second
)

// UploadOptions describe a body.
type UploadOptions struct {
	MaxSize   int64 // The body is known to fail rather than exceed this size. A tight bound saves memory.
	MayInline bool
	// CheckQuorum returns an error if the chunks cannot be stored for lack of a quorum. It may be nil.
	CheckQuorum func() error
}

// Upload is a body that has been received, and stored as one blob unless it is inline.
type Upload struct {
	Entry  object.Entry // With Size, Checksum, MD5 and Extents.
	Inline []byte

	inlineChunk chunk
}

// Release ends the accounting of Inline, and returns the bytes that it has freed. It may be repeated.
func (u *Upload) Release() (byteCount int64) {
	u.inlineChunk.releaseReservation()
	byteCount, u.inlineChunk = u.inlineChunk.reservedSize, chunk{}
	return byteCount
}

// chunk is up to object.ChunkSize bytes of a body, and their share of sendingMemory.
type chunk struct {
	data         []byte
	buffer       rpc.BodyBuffer         // May hold data.
	checksums    *object.BlockChecksums // May be nil.
	isLast       bool
	manager      *Manager
	reservedSize int64
	isUnchecked  bool // It holds reservedSize of uncheckedMemory too.
}

// allocateData returns size bytes with arbitrary content.
func (c *chunk) allocateData(size int64) []byte {
	if getAllocatedSize(size) < object.ChunkSize {
		return make([]byte, size)
	}
	return c.buffer.Allocate(object.ChunkSize)[:size]
}

// readData reads up to capacity bytes of body. Unless they may be inline, it checksums them in steps, as they arrive.
func (c *chunk) readData(body io.Reader, capacity int64) (err error) {
	buffer := c.allocateData(capacity)
	if capacity <= object.MaxInlineSize+1 {
		c.data, c.isLast, err = fillBuffer(body, buffer)
		return err
	}
	c.checksums = new(object.BlockChecksums)
	for len(c.data) < len(buffer) && !c.isLast && err == nil {
		var step []byte
		step, c.isLast, err = fillBuffer(body, buffer[len(c.data):min(len(c.data)+object.ChecksumStepSize, len(buffer))])
		c.data = buffer[:len(c.data)+len(step)]
		c.checksums.Extend(c.data)
	}
	return err
}

// getAllocatedSize returns the memory that allocateData(size) takes.
func getAllocatedSize(size int64) int64 {
	if size <= object.MaxInlineSize+1 {
		return size
	}
	return object.ChunkSize
}

func (c *chunk) releaseReservation() {
	if c.reservedSize > 0 {
		c.manager.sendingMemory.Release(c.reservedSize)
	}
	if c.isUnchecked {
		c.manager.uncheckedMemory.Release(c.reservedSize)
	}
}

// Upload reads body until io.EOF. An error of body is returned as it is.
func (m *Manager) Upload(ctx context.Context, bucket, key string, body io.Reader, options UploadOptions) (Upload, error) {
	receiver := receiver{manager: m, body: body, remaining: options.MaxSize, checkQuorum: options.CheckQuorum}
	defer receiver.closeSpillFile()
	first, err := receiver.receiveChunk(ctx)
	if err != nil {
		return Upload{}, err
	}
	if options.MayInline && first.isLast && len(first.data) <= object.MaxInlineSize {
		return Upload{Entry: dispatch.DescribeInlineBody(first.data), Inline: first.data, inlineChunk: first}, nil
	}
	entry, err := receiver.storeChunks(ctx, bucket, key, first)
	return Upload{Entry: entry}, err
}

// receiver splits one body into chunks.
type receiver struct {
	manager     *Manager
	body        io.Reader
	remaining   int64 // An upper bound.
	isSlow      bool
	spillFile   *os.File
	checkQuorum func() error
}

// storeChunks stores current and the rest of the body. Receiving, hashing and storing overlap.
func (r *receiver) storeChunks(ctx context.Context, bucket, key string, current chunk) (entry object.Entry, err error) {
	var extent object.Extent
	_, _ = rand.Read(extent.Blob[:]) // It never fails.
	digest, store := md5.New(), r.manager.store
	// ctx ends when the client disconnects, and the chunks should then be released.
	finishRenewals := store.StartRenewals(context.WithoutCancel(ctx), bucket, key, extent.Blob)
	defer func() { finishRenewals(err) }()
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(chunkConcurrency)
	previousHashed := make(chan struct{})
	close(previousHashed)

	var receiveErr error
	for index := uint32(0); receiveErr == nil; index++ {
		stored, id, mayHash, hashed := current, object.ChunkID{Blob: extent.Blob, Index: index}, previousHashed, make(chan struct{})
		extent.Size, previousHashed = extent.Size+int64(len(stored.data)), hashed
		writes.Go(func() (err error) {
			defer stored.releaseReservation()
			go func() {
				<-mayHash
				digest.Write(stored.data)
				close(hashed)
			}()
			if len(stored.data) > 0 {
				err = store.PutChunk(writeCtx, bucket, key, id, dispatch.ChunkData{Bytes: stored.data, Buffer: stored.buffer.Share(), Checksums: stored.checksums})
			}
			<-hashed
			stored.buffer.Release()
			return err
		})
		if stored.isLast {
			break
		}
		if receiveErr = writeCtx.Err(); receiveErr == nil {
			current, receiveErr = r.receiveChunk(writeCtx)
		}
	}
	if err := writes.Wait(); err != nil {
		return object.Entry{}, err
	}
	return object.Entry{Size: extent.Size, MD5: [md5.Size]byte(digest.Sum(nil)), Extents: []object.Extent{extent}}, receiveErr
}

func (r *receiver) receiveChunk(ctx context.Context) (received chunk, err error) {
	capacity := min(r.remaining, object.ChunkSize-1) + 1 // A spare byte detects the end.
	received.manager = r.manager
	if capacity <= smallBufferSize {
		received.data, received.isLast, err = fillBuffer(r.body, make([]byte, capacity))
		if err == nil && !received.isLast {
			err = s3error.New(s3error.EntityTooLarge, "the body is longer than declared")
		}
		return received, err
	}
	startedAt := time.Now()
	size, allocatedSize := int64(0), getAllocatedSize(capacity)
	prefersDisk := r.isSlow && (r.spillFile != nil || r.manager.canHoldSpillFiles(r.manager.spillFileCount.Load()+1))
	if !prefersDisk && r.manager.tryAcquireMemory(r.manager.receivingMemory, allocatedSize) {
		defer r.manager.releaseMemory(r.manager.receivingMemory, allocatedSize)
		err = received.readData(r.body, capacity)
		size = int64(len(received.data))
	} else {
		size, received.isLast, err = r.spillChunk(capacity)
	}
	if err == nil && size > r.remaining {
		err = s3error.New(s3error.EntityTooLarge, "the body is longer than declared")
	}
	if err != nil {
		return chunk{}, err
	}
	r.remaining, r.isSlow = r.remaining-size, time.Since(startedAt) > slowChunkDuration

	if err := r.reserveMemory(ctx, &received, allocatedSize); err != nil {
		return chunk{}, err
	}
	if received.data == nil {
		received.data = received.allocateData(size)
		if _, err := r.spillFile.ReadAt(received.data, 0); err != nil {
			received.releaseReservation()
			return chunk{}, createSpillError(err)
		}
	}
	return received, nil
}

// reserveMemory takes size bytes of sendingMemory for received. A chunk without a quorum would hold them until its timeout, so
// only half of that memory is given out without a check of the quorum.
func (r *receiver) reserveMemory(ctx context.Context, received *chunk, size int64) error {
	isUnchecked := r.manager.uncheckedMemory.TryAcquire(size)
	if !isUnchecked && r.checkQuorum != nil {
		if err := r.checkQuorum(); err != nil {
			return err
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxMemoryWait)
	defer cancel()
	if r.manager.sendingMemory.Acquire(waitCtx, size) != nil {
		if isUnchecked {
			r.manager.uncheckedMemory.Release(size)
		}
		return s3error.New(s3error.SlowDown, "the node has had no memory for this upload for %v", maxMemoryWait)
	}
	received.reservedSize, received.isUnchecked = size, isUnchecked
	return nil
}

// spillChunk copies up to capacity bytes of the body to the start of the spill file.
func (r *receiver) spillChunk(capacity int64) (size int64, isLast bool, err error) {
	if r.spillFile == nil {
		if r.spillFile, err = r.manager.createSpillFile(object.ChunkSize); err != nil {
			return 0, false, err
		}
	}
	buffer := make([]byte, smallBufferSize)
	for size < capacity && !isLast {
		var data []byte
		if data, isLast, err = fillBuffer(r.body, buffer[:min(smallBufferSize, capacity-size)]); err != nil {
			return 0, false, err
		}
		if _, err := r.spillFile.WriteAt(data, size); err != nil {
			return 0, false, createSpillError(err)
		}
		size += int64(len(data))
	}
	return size, isLast, nil
}

// canHoldSpillFiles counts each file as a whole chunk that is yet to be written, because any of them may grow to one.
func (m *Manager) canHoldSpillFiles(fileCount int64) bool {
	return fileCount <= m.maxSpillFileCount && (m.getSpillSpace == nil || fileCount*object.ChunkSize <= m.getSpillSpace())
}

func createSpillError(err error) error {
	return s3error.New(s3error.ServiceUnavailable, "buffer the upload on disk: %v", err)
}

func (r *receiver) closeSpillFile() { r.manager.closeSpillFile(r.spillFile, object.ChunkSize) }

// fillBuffer treats only io.EOF as the end, whereas io.ReadFull would hide a reader's own io.ErrUnexpectedEOF.
func fillBuffer(reader io.Reader, buffer []byte) (data []byte, isEnd bool, err error) {
	size := 0
	for size < len(buffer) && err == nil {
		var count int
		count, err = reader.Read(buffer[size:])
		size += count
	}
	if err == io.EOF {
		return buffer[:size], true, nil
	}
	return buffer[:size], false, err
}
