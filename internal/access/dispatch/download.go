package dispatch

import (
	"bytes"
	"context"
	"io"
	"io/fs"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The chunks that one download requests ahead of its reader. The window grows only while the reader has to wait, so a
// slow reader holds little memory.
const (
	minReadAhead = 1
	maxReadAhead = 6
)

// OpenBody returns the selected range of found's body, which for an inline body must be the range passed to Get. The
// reader also implements io.WriterTo. Each chunk may come from another source, and chunks are immutable, so a download
// never mixes versions. It fails with CodeMissingChunk if the object was replaced and its chunks have been reclaimed.
func (d *Dispatcher) OpenBody(ctx context.Context, found *Object, selected object.Range) io.ReadCloser {
	if found.Entry.IsInline() {
		return io.NopCloser(bytes.NewReader(found.Body)) // NopCloser forwards io.WriterTo.
	}
	reader := &chunkReader{dispatcher: d, bucket: found.Bucket, key: found.Entry.Key, extents: found.Entry.Extents, readAhead: minReadAhead}
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	start, end := selected.Resolve(found.Entry.Size)
	reader.offset, reader.remaining = start, end-start
	return reader
}

// locateChunk returns the chunk that holds the byte at offset in extent, and its range of up to maxLength bytes from there.
func locateChunk(extent *object.Extent, offset, maxLength int64) (object.ChunkID, object.Range) {
	start := offset % object.ChunkSize
	return object.ChunkID{Blob: extent.Blob, Index: uint32(offset / object.ChunkSize)},
		object.Range{Offset: start, Length: min(object.ChunkSize-start, extent.Size-offset, maxLength)}
}

// ChunkData is a range of a chunk. The receiver may release Buffer once it no longer uses Bytes.
type ChunkData struct {
	Bytes  []byte
	Buffer rpc.BodyBuffer
	// Checksums may be nil; see object.ResolveChecksums.
	Checksums *object.BlockChecksums
}

// Share returns d with another reference to its buffer.
func (d *ChunkData) Share() ChunkData { return ChunkData{d.Bytes, d.Buffer.Share(), d.Checksums} }

// getChunk returns the selected range of chunk, which must lie within it.
func (d *Dispatcher) getChunk(ctx context.Context, bucket, key string, chunk object.ChunkID, selected object.Range) (ChunkData, error) {
	if cache, config := d.findReadCache(bucket, key); cache != nil {
		return cache.GetChunk(ctx, config, key, chunk, selected)
	}
	return d.fetchChunk(ctx, &call{bucketName: bucket, key: key}, chunk, selected)
}

// GetChunkFromSources reads the selected range of a chunk of key in the bucket of config, without the read cache.
func (d *Dispatcher) GetChunkFromSources(ctx context.Context, config *routing.Config, key string, chunk object.ChunkID, selected object.Range) (ChunkData, error) {
	return d.fetchChunk(ctx, &call{bucketName: config.Name, key: key, config: config}, chunk, selected)
}

func (d *Dispatcher) fetchChunk(ctx context.Context, c *call, chunk object.ChunkID, selected object.Range) (data ChunkData, err error) {
	request := &wire.GetChunkRequest{Chunk: chunk, Range: selected, Key: c.key}
	c.method, c.class, c.message, c.request = wire.MethodGetChunk, classGetChunk, request, request
	// A client's short last chunk shares its link with the chunks before it, so it is paced with them.
	isContinuation := d.links != nil && chunk.Index > 0 && selected.Offset == 0
	c.isBulk, c.deadline = selected.Length == 0 || selected.Length > object.MaxInlineSize || isContinuation, d.computeDeadline(ctx)
	c.decodeReply = func(header, body []byte) error {
		var reply wire.ChunkReply
		if _, err := reply.UnmarshalMsg(header); err != nil {
			return err
		}
		data.Bytes = body
		return verifyBody(body, -1, reply.BodyChecksum)
	}
	if _, err := d.executeCall(ctx, c); err != nil {
		return ChunkData{}, err
	}
	data.Buffer = c.replyBuffer
	return data, nil
}

// chunkReader is not safe for concurrent use.
type chunkReader struct {
	dispatcher  *Dispatcher
	bucket, key string
	ctx         context.Context // io.Reader has no parameter for it.
	cancel      context.CancelFunc

	// The bytes that have not been requested: remaining bytes from offset in extents.
	extents           []object.Extent
	offset, remaining int64

	readAhead int
	requested []chan chunkResult // In body order.
	unread    []byte
	buffer    rpc.BodyBuffer // May hold unread.
	err       error
}

type chunkResult struct {
	data ChunkData
	err  error
}

func (r *chunkReader) requestNextChunk() {
	for len(r.extents) > 0 && r.offset >= r.extents[0].Size {
		r.offset, r.extents = r.offset-r.extents[0].Size, r.extents[1:]
	}
	result := make(chan chunkResult, 1)
	r.requested = append(r.requested, result)
	if len(r.extents) == 0 {
		result <- chunkResult{err: wire.NewError(wire.CodeInternal, "extents end %d bytes before the entry's size", r.remaining)}
		r.remaining = 0
		return
	}
	id, selected := locateChunk(&r.extents[0], r.offset, r.remaining)
	r.offset, r.remaining = r.offset+selected.Length, r.remaining-selected.Length
	go func() {
		data, err := r.dispatcher.getChunk(r.ctx, r.bucket, r.key, id, selected)
		if err == nil && int64(len(data.Bytes)) != selected.Length {
			err = wire.NewError(wire.CodeInternal, "range of chunk %s has %d bytes, expected %d", id, len(data.Bytes), selected.Length)
		}
		result <- chunkResult{data, err}
	}()
}

// fillBuffer sets unread, or else err.
func (r *chunkReader) fillBuffer() {
	if len(r.unread) > 0 || r.err != nil {
		return
	}
	r.buffer.Release()
	if len(r.requested) == 0 || len(r.requested[0]) == 0 {
		r.readAhead = min(r.readAhead+1, maxReadAhead)
	} else if len(r.requested[len(r.requested)-1]) > 0 {
		r.readAhead = max(r.readAhead-1, minReadAhead)
	}
	for r.remaining > 0 && len(r.requested) <= r.readAhead {
		r.requestNextChunk()
	}
	if len(r.requested) == 0 {
		r.err = io.EOF
		return
	}
	result := <-r.requested[0]
	r.requested = r.requested[1:]
	if r.err = result.err; r.err == nil {
		r.unread, r.buffer = result.data.Bytes, result.data.Buffer
	}
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	r.fillBuffer()
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *chunkReader) WriteTo(writer io.Writer) (total int64, err error) {
	for r.fillBuffer(); r.err == nil; r.fillBuffer() {
		count, err := writer.Write(r.unread)
		r.unread, total = r.unread[count:], total+int64(count)
		if err != nil {
			return total, err
		}
	}
	if r.err == io.EOF { //nolint:errorlint // fillBuffer sets exactly this value.
		return total, nil
	}
	return total, r.err
}

// Close cancels the read-ahead and waits for it to end.
func (r *chunkReader) Close() error {
	r.cancel()
	for _, result := range r.requested {
		<-result
	}
	if len(r.unread) == 0 {
		r.buffer.Release()
	}
	r.requested, r.unread, r.err = nil, nil, fs.ErrClosed
	return nil
}
