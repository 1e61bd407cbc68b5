package s3import

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// maxReopenCount bounds the requests for one body that fail in a row without a byte.
const maxReopenCount = 3

// bodyReader reads one object, and continues at its offset after a broken or silent connection. It fails unless the body has
// exactly the described size.
type bodyReader struct {
	ctx       context.Context // io.Reader has no parameter for it.
	source    Source
	described *SourceObject

	offset    int64
	body      io.ReadCloser // nil between two requests.
	cancel    context.CancelFunc
	idleTimer *time.Timer
}

func (r *bodyReader) Read(buffer []byte) (count int, err error) {
	if r.offset == r.described.Size {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), r.described.Size-r.offset)]
	for range maxReopenCount {
		if count, err = r.readOnce(buffer); err != nil {
			r.closeBody()
		}
		if r.offset += int64(count); count > 0 || err == nil {
			return count, nil
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return 0, fmt.Errorf("read byte %d of %d from the source: %w", r.offset, r.described.Size, err)
}

func (r *bodyReader) readOnce(buffer []byte) (count int, err error) {
	if r.body == nil {
		var ctx context.Context
		ctx, r.cancel = context.WithCancel(r.ctx)
		r.idleTimer = time.AfterFunc(sourceTimeout, r.cancel)
		if r.body, err = r.source.OpenObject(ctx, r.described, r.offset); err != nil {
			return 0, err
		}
	}
	r.idleTimer.Reset(sourceTimeout)
	defer r.idleTimer.Stop()
	return r.body.Read(buffer)
}

// closeBody ends the current request, if there is one.
func (r *bodyReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close() // Every byte that counts has been read.
	}
	if r.body = nil; r.cancel != nil {
		r.idleTimer.Stop()
		r.cancel()
	}
}
