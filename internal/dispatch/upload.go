package dispatch

import (
	"context"
	"crypto/md5" // S3 defines the ETag as an MD5.
	"crypto/rand"
	"fmt"
	"hash"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	// uploadConcurrency bounds the chunks of one upload that are in flight, and so its memory.
	uploadConcurrency = 6
	initialBufferSize = 16 << 10
)

// UploadBlob stores body as the chunks of a new blob for key, each on a quorum. The blob expires unless an entry refers
// to it within object.BlobLifetime. An error of body is returned wrapped.
func (d *Dispatcher) UploadBlob(ctx context.Context, bucket, key string, body io.Reader) (object.Extent, error) {
	first, isEnd, err := readChunk(body, -1)
	if err != nil {
		return object.Extent{}, err
	}
	return d.uploadChunks(ctx, bucket, key, first, isEnd, body, -1, nil)
}

// UploadBody reads body to its end, and returns an entry with Size, Checksum, MD5 and Extents set, for Write. A small
// body is returned as inline; a large one is uploaded. sizeHint, or -1, only sizes buffers. An error of body is
// returned wrapped.
func (d *Dispatcher) UploadBody(ctx context.Context, bucket, key string, body io.Reader, sizeHint int64) (entry object.Entry, inline []byte, err error) {
	first, isEnd, err := readChunk(body, sizeHint)
	if err != nil {
		return entry, nil, err
	}
	if isEnd && len(first.Bytes) <= object.MaxInlineSize {
		return DescribeInlineBody(first.Bytes), first.Bytes, nil
	}
	digest := md5.New()
	extent, err := d.uploadChunks(ctx, bucket, key, first, isEnd, body, sizeHint, digest)
	if err != nil {
		return entry, nil, err
	}
	return object.Entry{Size: extent.Size, MD5: [md5.Size]byte(digest.Sum(nil)), Extents: []object.Extent{extent}}, nil, nil
}

// DescribeInlineBody returns an entry with the Size, Checksum and MD5 of body, which has at most object.MaxInlineSize bytes.
func DescribeInlineBody(body []byte) object.Entry {
	return object.Entry{Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}
}

// uploadChunks uploads chunk and then the rest of body. It overlaps reading, hashing into digest (which may be nil)
// and sending.
func (d *Dispatcher) uploadChunks(ctx context.Context, bucket, key string, chunk ChunkData, isEnd bool, body io.Reader, sizeHint int64, digest hash.Hash) (extent object.Extent, err error) {
	_, _ = rand.Read(extent.Blob[:]) // It never fails.
	finishRenewals := d.StartRenewals(ctx, bucket, key, extent.Blob)
	defer func() { finishRenewals(err) }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadConcurrency)
	var hashing errgroup.Group
	hashing.SetLimit(1) // One at a time keeps the chunks in order.

	var readErr error
	for index := uint32(0); len(chunk.Bytes) > 0 && readErr == nil; index++ {
		current, id := chunk, object.ChunkID{Blob: extent.Blob, Index: index}
		extent.Size += int64(len(current.Bytes))
		sent := current.Share()
		uploads.Go(func() error { return d.PutChunk(uploadCtx, bucket, key, id, sent) })
		hashing.Go(func() error {
			if digest != nil {
				digest.Write(current.Bytes)
			}
			current.Buffer.Release()
			return nil
		})
		switch {
		case extent.Size > object.MaxObjectSize:
			readErr = wire.NewError(wire.CodeInvalid, "body exceeds the limit of %d bytes", int64(object.MaxObjectSize))
		case isEnd:
			chunk = ChunkData{}
		case uploadCtx.Err() != nil:
			_ = hashing.Wait() // A hash never fails.
			if err := uploads.Wait(); err != nil {
				return object.Extent{}, err
			}
			return object.Extent{}, wire.NewError(wire.CodeUnavailable, "upload to bucket %q: %v", bucket, ctx.Err())
		case sizeHint >= extent.Size:
			chunk, isEnd, readErr = readChunk(body, sizeHint-extent.Size)
		default:
			chunk, isEnd, readErr = readChunk(body, object.ChunkSize)
		}
	}
	if readErr != nil {
		cancel()
	}
	_ = hashing.Wait() // A hash never fails.
	if err := uploads.Wait(); readErr == nil {
		return extent, err
	}
	return object.Extent{}, readErr
}

// PutChunk stores a chunk of key on a quorum, and takes over the reference chunk.Buffer. Sends may outlast the call, so nobody
// may modify chunk.Bytes afterwards.
func (d *Dispatcher) PutChunk(ctx context.Context, bucket, key string, id object.ChunkID, chunk ChunkData) error {
	c := createPutChunkCall(&wire.PutChunkRequest{Chunk: id, Checksum: object.ComputeChecksum(chunk.Bytes), Key: key}, chunk.Bytes)
	c.bucketName, c.deadline, c.buffer = bucket, d.computeDeadline(ctx), chunk.Buffer
	defer c.buffer.Release()
	_, err := d.executeUploadStep(ctx, c)
	return err
}

// readChunk reads up to object.ChunkSize bytes. Unlike io.ReadFull it treats only io.EOF as the end, so that a body that
// fails with io.ErrUnexpectedEOF is never stored.
func readChunk(body io.Reader, sizeHint int64) (data ChunkData, isEnd bool, err error) {
	capacity := initialBufferSize
	if sizeHint >= 0 {
		capacity = int(min(sizeHint, object.ChunkSize-1)) + 1 // One spare byte detects the end without growing.
	}
	var chunk []byte
	if capacity > object.MaxInlineSize+1 {
		chunk = data.Buffer.Allocate(capacity)[:0]
	} else {
		chunk = make([]byte, 0, capacity)
	}
	for len(chunk) < object.ChunkSize {
		if len(chunk) == cap(chunk) {
			chunk = slices.Grow(chunk, min(max(3*len(chunk), initialBufferSize), object.ChunkSize-len(chunk)))
		}
		count, err := body.Read(chunk[len(chunk):min(cap(chunk), object.ChunkSize)])
		chunk = chunk[:len(chunk)+count]
		if err == io.EOF { // A wrapped io.EOF is a failure, not the end.
			return ChunkData{chunk, data.Buffer}, true, nil
		} else if err != nil {
			return ChunkData{}, false, fmt.Errorf("read body: %w", err)
		}
	}
	return ChunkData{chunk, data.Buffer}, false, nil
}
