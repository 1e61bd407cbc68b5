package client

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Condition makes a write atomic with a test of the key. The zero Condition always holds. Of several concurrent writes
// that test the same state, exactly one succeeds. The others fail with [ErrPreconditionFailed], or with [ErrNotFound]
// if their condition needs an object and there is none.
type Condition struct{ condition wire.Condition }

// IfAbsent holds if the key has no object.
func IfAbsent() Condition { return Condition{wire.Condition{Kind: wire.IfAbsent}} }

// IfPresent holds if the key has an object.
func IfPresent() Condition { return Condition{wire.Condition{Kind: wire.IfPresent}} }

// IfETag holds if the key's object has etag, with or without quotes.
func IfETag(etag string) Condition {
	return Condition{wire.Condition{Kind: wire.IfETag, ETag: strings.Trim(etag, `"`)}}
}

// IfVersion holds if version is the key's last write. Unlike [IfETag], it fails after a write of the same bytes.
// It never holds for the zero Version.
func IfVersion(version Version) Condition {
	if version == (Version{}) { // The protocol gives the zero version to a key that was never written.
		version.version.Timestamp = 1 // No write has a timestamp without an operation ID.
	}
	return Condition{wire.Condition{Kind: wire.IfVersion, Version: version.version}}
}

// PutOptions modify [Client.Put].
type PutOptions struct {
	ContentType string
	// Metadata appears in the S3 API as x-amz-meta-* headers. Names and values may total 16 KiB, in up to 511 items.
	Metadata map[string]string
	// Tags are up to 10 labels, which [Client.SetTags] can change without a new upload.
	Tags      map[string]string
	Condition Condition
	// OnProgress receives the number of bytes read from the body so far, on the goroutine that called Put. Reading runs
	// at most a few MiB ahead of storing.
	OnProgress func(byteCount int64)
}

// Put stores body under key, and returns once two copies have made it durable. It reads body to its end, in bounded
// memory. If body fails, nothing is stored. options may be nil.
func (c *Client) Put(ctx context.Context, bucket, key string, body io.Reader, options *PutOptions) (ObjectInfo, error) {
	info, err := c.putObject(ctx, bucket, key, body, cmp.Or(options, &PutOptions{}))
	return info, wrapError(ctx, "put", bucket, key, err)
}

func (c *Client) putObject(ctx context.Context, bucket, key string, body io.Reader, options *PutOptions) (ObjectInfo, error) {
	attributes, err := createAttributes(options.ContentType, options.Metadata, options.Tags)
	if err = cmp.Or(object.ValidateKey(key), err); err != nil {
		return ObjectInfo{}, convertInvalid(err)
	}
	if body == nil {
		return ObjectInfo{}, wire.NewError(wire.CodeInvalid, "body is nil")
	}
	ctx, release := c.bindContext(ctx)
	defer release()
	sizeHint := int64(-1)
	if sized, hasLength := body.(interface{ Len() int }); hasLength {
		sizeHint = int64(sized.Len())
	}
	if options.OnProgress != nil {
		body = io.TeeReader(body, &progressWriter{onProgress: options.OnProgress})
	}
	entry, inline, err := c.dispatcher.UploadBody(ctx, bucket, key, body, sizeHint)
	if err != nil {
		return ObjectInfo{}, err
	}
	entry.Key, entry.Attributes = key, attributes
	result, err := c.dispatcher.Write(ctx, bucket, &entry, inline, dispatch.WriteOptions{Condition: options.Condition.condition, NeedsVersion: true, MayStoreAsChunk: true})
	if err != nil {
		return ObjectInfo{}, err
	}
	written := entry
	written.Version, written.ModifiedAt = result.Version, result.ModifiedAt
	info := describeEntry(&written)
	info.Version.overwrittenWriterID, info.VersionID = result.OverwrittenWriterID, result.VersionState.FormatID(key)
	return info, nil
}

// DeleteOptions modify [Client.Delete].
type DeleteOptions struct {
	Condition Condition
}

// Delete removes key, or adds a delete marker in a bucket with versioning.
// Without a condition it also succeeds if the key has no object. options may be nil.
func (c *Client) Delete(ctx context.Context, bucket, key string, options *DeleteOptions) error {
	bound, release := c.bindContext(ctx)
	defer release()
	err := convertInvalid(object.ValidateKey(key))
	if err == nil {
		_, err = c.dispatcher.Write(bound, bucket, &object.Entry{Key: key, IsTombstone: true}, nil,
			dispatch.WriteOptions{Condition: cmp.Or(options, &DeleteOptions{}).Condition.condition})
	}
	return wrapError(ctx, "delete", bucket, key, err)
}

// progressWriter counts the bytes that pass through it.
type progressWriter struct {
	onProgress func(byteCount int64)
	byteCount  int64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	w.onProgress(w.byteCount)
	return len(data), nil
}
