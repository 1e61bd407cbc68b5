package transfer

import (
	"context"
	"io"
	"os"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

const (
	largeBufferSize = 256 << 10
	// maxReadAheadSize is the memory of one reader from ChunkStore.OpenBody.
	maxReadAheadSize = 7 * object.ChunkSize
	// A client that blocks one write for stallDuration loses its read-ahead and its large buffer, until it has taken
	// recoverySize bytes without another stall.
	stallDuration = 100 * time.Millisecond
	recoverySize  = 4 << 20
	// Limits on the unsent bytes in a socket. The large one saves wake-ups, and requires a reservation.
	smallUnsentLimit = 128 << 10
	largeUnsentLimit = 2 << 20
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBufferSize]byte) }}

// Download is a range of a chunked body, or a spilled body. It is not safe for concurrent use.
type Download struct {
	manager     *Manager
	ctx         context.Context
	found       *dispatch.Object
	spillFile   *os.File    // Replaces found, unless nil.
	spillTimer  *time.Timer // Closes spillFile.
	offset, end int64       // The bytes that have not been read into a buffer.
	unread      []byte      // In smallBuffer or largeBuffer.
	smallBuffer []byte
	largeBuffer *[largeBufferSize]byte
	slowUntil   int64 // The offset up to which the client counts as slow.

	mutex         sync.Mutex    // Guards the fields below against the stall timer.
	readAhead     io.ReadCloser // Positioned at offset, or nil.
	readAheadSize int64
}

// OpenDownload returns the bytes of found from start to end. It reads the first ones, so that a failure can be reported
// before a response has begun. The caller must close the Download.
func (m *Manager) OpenDownload(ctx context.Context, found *dispatch.Object, start, end int64) (*Download, error) {
	d := &Download{manager: m, ctx: ctx, found: found, offset: start, end: end}
	if start < end {
		if err := d.readNextBuffer(); err != nil {
			d.Close()
			return nil, err
		}
	}
	return d, nil
}

// selectBuffer returns the largest buffer that the client's speed and the free memory allow.
func (d *Download) selectBuffer() []byte {
	if d.offset < d.slowUntil {
		d.releaseLargeBuffer()
	} else if d.largeBuffer == nil && d.end-d.offset > smallBufferSize && d.manager.tryAcquireMemory(d.manager.bufferMemory, largeBufferSize) {
		d.largeBuffer = largeBuffers.Get().(*[largeBufferSize]byte)
	}
	if d.largeBuffer != nil {
		return d.largeBuffer[:]
	}
	if d.smallBuffer == nil {
		d.smallBuffer = make([]byte, min(smallBufferSize, d.end-d.offset))
	}
	return d.smallBuffer
}

func (d *Download) readNextBuffer() error {
	buffer, remaining := d.selectBuffer(), d.end-d.offset
	if d.spillFile != nil {
		count, err := d.spillFile.ReadAt(buffer[:min(int64(len(buffer)), remaining)], d.offset)
		d.unread, d.offset = buffer[:count], d.offset+int64(count)
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if local, isLocal := d.manager.store.(localStore); isLocal && d.readAhead == nil && d.largeBuffer != nil {
		if d.unread = local.ReadLocalBody(d.found, d.offset, d.end, buffer); d.unread != nil {
			d.offset += int64(len(d.unread))
			return nil
		}
	}
	buffer = buffer[:min(int64(len(buffer)), remaining)]
	if size := min(remaining, maxReadAheadSize); d.readAhead == nil && d.offset >= d.slowUntil && remaining > largeBufferSize &&
		d.manager.tryAcquireMemory(d.manager.readAheadMemory, size) {
		d.readAhead, d.readAheadSize = d.manager.store.OpenBody(d.ctx, d.found, object.Range{Offset: d.offset, Length: remaining}), size
	}
	reader := d.readAhead
	if reader == nil {
		reader = d.manager.store.OpenBody(d.ctx, d.found, object.Range{Offset: d.offset, Length: int64(len(buffer))})
		defer reader.Close()
	}
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return err
	}
	d.unread, d.offset = buffer, d.offset+int64(len(buffer))
	return nil
}

func (d *Download) Read(buffer []byte) (int, error) {
	if len(d.unread) == 0 {
		if d.offset == d.end {
			return 0, io.EOF
		}
		if err := d.readNextBuffer(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, d.unread)
	d.unread = d.unread[count:]
	return count, nil
}

// SocketWriter is an optional interface of the argument of WriteTo.
type SocketWriter interface {
	// LimitUnsentBytes makes Write block while the kernel holds more than byteCount bytes that it has not sent.
	LimitUnsentBytes(byteCount int)
}

// WriteTo writes the rest of the range. It frees the read-ahead while writer is blocked.
func (d *Download) WriteTo(writer io.Writer) (total int64, err error) {
	socket, isSocket := writer.(SocketWriter)
	hasSocketMemory := isSocket && d.end-d.offset > object.ChunkSize && d.manager.socketMemory.TryAcquire(largeUnsentLimit)
	if hasSocketMemory {
		defer d.manager.socketMemory.Release(largeUnsentLimit)
	}
	stallTimer := time.AfterFunc(stallDuration, d.closeReadAhead)
	for {
		// The last write waits for the kernel to send the rest, so that the reservation covers those bytes.
		if hasSocketMemory && d.offset < d.end {
			socket.LimitUnsentBytes(largeUnsentLimit)
		} else if isSocket {
			socket.LimitUnsentBytes(smallUnsentLimit)
		}
		count, err := writer.Write(d.unread)
		if !stallTimer.Stop() {
			d.closeReadAhead()
			d.slowUntil = d.offset + recoverySize
		}
		if total, d.unread = total+int64(count), nil; err != nil || d.offset == d.end {
			return total, err
		}
		if err := d.readNextBuffer(); err != nil {
			return total, err
		}
		stallTimer.Reset(stallDuration)
	}
}

func (d *Download) closeReadAhead() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.readAhead != nil {
		d.readAhead.Close()
		d.readAhead = nil
		d.manager.releaseMemory(d.manager.readAheadMemory, d.readAheadSize)
	}
}

func (d *Download) releaseLargeBuffer() {
	if d.largeBuffer != nil {
		largeBuffers.Put(d.largeBuffer)
		d.largeBuffer = nil
		d.manager.releaseMemory(d.manager.bufferMemory, largeBufferSize)
	}
}

// Close frees the download's memory.
func (d *Download) Close() error {
	d.closeReadAhead()
	d.releaseLargeBuffer()
	if d.spillFile != nil {
		d.spillTimer.Stop()
		d.manager.closeSpillFile(d.spillFile, d.end)
	}
	d.unread, d.offset, d.spillFile = nil, d.end, nil
	return nil
}
