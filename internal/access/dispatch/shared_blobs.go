package dispatch

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// checkSharedBlobs fails with CodeMissingChunk if entry shares blobs with a key of another partition.
func (d *Dispatcher) checkSharedBlobs(bucket string, entry *object.Entry, options WriteOptions) error {
	if options.BlobSourceKey == "" || entry.IsInline() {
		return nil
	}
	return d.checkSamePartition(bucket, options.BlobSourceKey, entry.Key)
}

// repeatWithCopiedBlobs resolves a write whose token preceded a split between its key and options.BlobSourceKey. The entry
// may have been accepted, so only the same token may be used again: the chunks are copied under their own IDs. It returns
// unknownErr, the error of the first attempt, unless the write succeeds or has lost its instance.
func (d *Dispatcher) repeatWithCopiedBlobs(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, options WriteOptions, unknownErr error) (WriteResult, error) {
	for _, extent := range entry.Extents {
		defer d.StartRenewals(ctx, bucket, entry.Key, extent.Blob)(nil)
	}
	for id, size := range entry.IterateChunks() {
		if options.BeforeStore != nil && options.BeforeStore() != nil {
			return WriteResult{}, unknownErr
		}
		data, err := d.fetchChunk(ctx, &call{bucketName: bucket, key: options.BlobSourceKey}, id, object.Range{Length: size})
		if err != nil || d.PutChunk(ctx, bucket, entry.Key, id, data) != nil {
			return WriteResult{}, unknownErr
		}
	}
	result, err := d.WriteWithToken(ctx, bucket, token, entry, nil)
	if err != nil && wire.GetCode(err) != wire.CodeConflict {
		return WriteResult{}, unknownErr
	}
	return result, err
}
