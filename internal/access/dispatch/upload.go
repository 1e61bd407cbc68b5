package dispatch

import (
	"context"
	"crypto/md5" // S3 defines the ETag as an MD5.
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// uploadConcurrency bounds the chunks of one upload that are in flight, and so its memory.
	uploadConcurrency = 6
	initialBufferSize = 16 << 10
)

// UploadBlob stores body as the chunks of a new blob for key, each on a quorum. The blob expires unless an entry refers
// to it within object.BlobLifetime. An error of body is returned wrapped. Only a peer may call it.
func (d *Dispatcher) UploadBlob(ctx context.Context, bucket, key string, body io.Reader) (object.Extent, error) {
	extents, err := d.uploadAsChunks(ctx, &blobUpload{dispatcher: d, bucket: bucket, key: key, isPeer: true}, body)
	if len(extents) == 0 {
		return object.Extent{}, err
	}
	return extents[0], nil
}

// UploadExtents is UploadBlob for any client. It starts a further blob whenever it loses the node that grants the chunk IDs (R6).
func (d *Dispatcher) UploadExtents(ctx context.Context, bucket, key string, body io.Reader) ([]object.Extent, error) {
	return d.uploadAsChunks(ctx, &blobUpload{dispatcher: d, bucket: bucket, key: key}, body)
}

func (d *Dispatcher) uploadAsChunks(ctx context.Context, upload *blobUpload, body io.Reader) ([]object.Extent, error) {
	first, isEnd, err := readChunk(body, -1)
	if err == nil {
		_, err = d.uploadChunks(ctx, upload, first, isEnd, body, -1, nil)
	}
	if err != nil {
		return nil, err
	}
	return upload.extents, nil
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
	digest, upload := md5.New(), &blobUpload{dispatcher: d, bucket: bucket, key: key}
	size, err := d.uploadChunks(ctx, upload, first, isEnd, body, sizeHint, digest)
	if err != nil {
		return entry, nil, err
	}
	return object.Entry{Size: size, MD5: [md5.Size]byte(digest.Sum(nil)), Extents: upload.extents}, nil, nil
}

// DescribeInlineBody returns an entry with the Size, Checksum and MD5 of body, which has at most object.MaxInlineSize bytes.
func DescribeInlineBody(body []byte) object.Entry {
	return object.Entry{Size: int64(len(body)), Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}
}

// uploadChunks uploads chunk and then the rest of body. It overlaps reading, hashing into digest (which may be nil)
// and sending.
func (d *Dispatcher) uploadChunks(ctx context.Context, upload *blobUpload, chunk ChunkData, isEnd bool, body io.Reader, sizeHint int64, digest hash.Hash) (size int64, err error) {
	defer func() { upload.finishUpload(err) }()
	cancelableCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploads, uploadCtx := errgroup.WithContext(cancelableCtx)
	uploads.SetLimit(uploadConcurrency)
	var hashing errgroup.Group
	hashing.SetLimit(1) // One at a time keeps the chunks in order.

	var readErr error
	for len(chunk.Bytes) > 0 && readErr == nil {
		current := chunk
		token, tokenErr := upload.addChunk(uploadCtx, ctx, current.Bytes, isEnd)
		if tokenErr != nil {
			current.Buffer.Release()
			uploads.Go(func() error { return tokenErr }) // The error of a chunk that has cancelled uploadCtx comes first.
			break
		}
		size += int64(len(current.Bytes))
		sent, tokenDuration := current.Share(), upload.tokenDuration
		upload.chunksInFlight.Add(1)
		uploads.Go(func() error {
			defer upload.chunksInFlight.Done()
			return d.putChunkWithToken(uploadCtx, upload.bucket, upload.key, token, tokenDuration, sent)
		})
		hashing.Go(func() error {
			if digest != nil {
				digest.Write(current.Bytes)
			}
			current.Buffer.Release()
			return nil
		})
		switch {
		case size > object.MaxObjectSize:
			readErr = wire.NewError(wire.CodeInvalid, "body exceeds the limit of %d bytes", int64(object.MaxObjectSize))
		case isEnd:
			chunk = ChunkData{}
		case uploadCtx.Err() != nil:
			_ = hashing.Wait() // A hash never fails.
			if err := uploads.Wait(); err != nil {
				return 0, err
			}
			return 0, wire.NewError(wire.CodeUnavailable, "upload to bucket %q: %v", upload.bucket, ctx.Err())
		case sizeHint >= size:
			chunk, isEnd, readErr = readChunk(body, sizeHint-size)
		default:
			chunk, isEnd, readErr = readChunk(body, object.ChunkSize)
		}
	}
	if readErr != nil {
		cancel()
	}
	_ = hashing.Wait() // A hash never fails.
	if err := uploads.Wait(); readErr == nil {
		return size, err
	}
	return 0, readErr
}

// PutChunk stores a chunk of key on a quorum, and takes over the reference chunk.Buffer. Sends may outlast the call, so nobody
// may modify chunk.Bytes afterwards. Only a peer may call it, and never with two bodies for one id.
func (d *Dispatcher) PutChunk(ctx context.Context, bucket, key string, id object.ChunkID, chunk ChunkData) error {
	return d.putChunkWithToken(ctx, bucket, key, wire.ChunkToken{Chunk: id}, 0, chunk)
}

func (d *Dispatcher) putChunkWithToken(ctx context.Context, bucket, key string, token wire.ChunkToken, tokenDuration time.Duration, chunk ChunkData) error {
	checksums := object.ResolveChecksums(chunk.Bytes, chunk.Checksums)
	c := createPutChunkCall(&wire.PutChunkRequest{Chunk: token.Chunk, Checksum: checksums.Whole, Key: key, MAC: token.MAC}, chunk.Bytes)
	c.bucketName, c.deadline, c.buffer = bucket, d.computeDeadlineSince(ctx, time.Now().Add(-tokenDuration)), chunk.Buffer
	c.bodyChecksums = &checksums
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
			return ChunkData{Bytes: chunk, Buffer: data.Buffer}, true, nil
		} else if err != nil {
			return ChunkData{}, false, fmt.Errorf("read body: %w", err)
		}
	}
	return ChunkData{Bytes: chunk, Buffer: data.Buffer}, false, nil
}
