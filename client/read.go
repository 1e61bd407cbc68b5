package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// GetOptions modify [Client.Get].
type GetOptions struct {
	// Offset is the first byte to read. A negative Offset selects the last -Offset bytes. An Offset at or beyond the end
	// gives an empty body.
	Offset int64
	// Length limits the bytes to read. 0 reads to the end.
	Length int64
	// VersionID selects a version other than the current one. A delete marker gives [ErrNotFound].
	VersionID string
	// OnProgress receives the number of bytes delivered so far, on the goroutine that reads.
	OnProgress func(byteCount int64)
}

// Object is an open download. It streams one version, whatever is written to the key meanwhile, and verifies checksums
// before it delivers any byte. It has 5 minutes after an overwrite or a delete, and can then fail with [ErrBodyExpired].
// It is not safe for concurrent use.
type Object struct {
	ObjectInfo
	// Offset and Length locate the bytes that the Object delivers within the whole body of Size bytes.
	Offset, Length int64

	body     io.ReadCloser
	inline   inlineBody      // Backs body for a small object.
	progress *progressWriter // May be nil.
	ctx      context.Context // io.Reader has no parameter for it.
	bucket   string
	release  func() // Releases the context of a chunked body; nil for an inline one.
}

// inlineBody reads the body of one response, whose buffer a later response reuses after Close.
type inlineBody struct {
	bytes.Reader
	buffer []byte
}

func (b *inlineBody) Close() error {
	if b.Len() == 0 { // Unread bytes stay readable.
		rpc.ReleaseBody(b.buffer)
		*b = inlineBody{}
	}
	return nil
}

// Get opens key for reading. ctx also governs the reading of the body. The caller must close the result. options may
// be nil.
func (c *Client) Get(ctx context.Context, bucket, key string, options *GetOptions) (*Object, error) {
	options = cmp.Or(options, &GetOptions{})
	selected := object.Range{Offset: options.Offset, Length: options.Length}
	found, err := c.readEntry(ctx, bucket, key, options.VersionID, dispatch.GetOptions{Range: selected})
	if err != nil {
		return nil, wrapError(ctx, "get", bucket, key, err)
	}
	start, end := selected.Resolve(found.Entry.Size)
	opened := &Object{ObjectInfo: describeEntry(&found.Entry), Offset: start, Length: end - start, ctx: ctx, bucket: bucket}
	if found.Entry.IsInline() {
		opened.inline.Reset(found.Body)
		if opened.body = &opened.inline; options.VersionID == "" { // The body of a version is a copy from the reply's header.
			opened.inline.buffer = found.Body
		}
	} else {
		bound, release := c.bindContext(ctx)
		opened.body, opened.release = c.dispatcher.OpenBody(bound, found, selected), release
	}
	if options.OnProgress != nil {
		opened.progress = &progressWriter{onProgress: options.OnProgress}
	}
	return opened, nil
}

// Stat describes key without reading its body.
func (c *Client) Stat(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return c.StatVersion(ctx, bucket, key, "")
}

func (c *Client) readEntry(ctx context.Context, bucket, key, versionID string, options dispatch.GetOptions) (*dispatch.Object, error) {
	if err := object.ValidateKey(key); err != nil {
		return nil, convertInvalid(err)
	}
	if options.Range.Length < 0 {
		return nil, wire.NewError(wire.CodeInvalid, "Length %d is negative", options.Range.Length)
	}
	ctx, release := c.bindContext(ctx)
	defer release()
	return c.dispatcher.GetByVersionID(ctx, bucket, key, versionID, options)
}

// Read implements [io.Reader].
func (o *Object) Read(buffer []byte) (int, error) {
	count, err := o.body.Read(buffer)
	if o.progress != nil && count > 0 {
		_, _ = o.progress.Write(buffer[:count]) // It never fails.
	}
	if errors.Is(err, io.EOF) {
		return count, io.EOF
	}
	return count, o.wrapError(err)
}

// WriteTo implements [io.WriterTo], which saves [io.Copy] one copy of the body.
func (o *Object) WriteTo(writer io.Writer) (int64, error) {
	if o.progress != nil {
		writer = io.MultiWriter(writer, o.progress)
	}
	count, err := io.Copy(writer, o.body)
	return count, o.wrapError(err)
}

func (o *Object) wrapError(err error) error { return wrapError(o.ctx, "get", o.bucket, o.Key, err) }

// Close ends the download and releases its memory.
func (o *Object) Close() error {
	if o.release != nil {
		defer o.release()
	}
	return o.wrapError(o.body.Close())
}
