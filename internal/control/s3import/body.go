package s3import

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// maxReopenCount bounds the requests for one body that fail in a row without a byte.
const maxReopenCount = 3

// bodyReader reads one object, and continues at its offset after a broken or silent connection. It fails unless the body has
// exactly the described size.
type bodyReader struct {
	ctx       context.Context // io.Reader has no parameter for it.
	source    Source
	described *SourceObject

	offset int64
	body   io.ReadCloser // nil between two requests.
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
		if r.offset+int64(count) == r.described.Size && r.hasExcessByte() {
			r.closeBody()
			return 0, fmt.Errorf("the source has sent more than the object's %d bytes", r.described.Size)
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
		body, err := r.source.OpenObject(r.ctx, r.described, r.offset)
		if err != nil {
			return 0, err
		}
		r.body = body
	}
	return r.body.Read(buffer)
}

// hasExcessByte reports whether the current response has another byte. It consumes that byte.
func (r *bodyReader) hasExcessByte() bool {
	if r.body == nil {
		return false
	}
	_, err := io.ReadFull(r.body, make([]byte, 1))
	return err == nil
}

// closeBody ends the current request, if there is one.
func (r *bodyReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close() // Every byte that counts has been read.
		r.body = nil
	}
}
