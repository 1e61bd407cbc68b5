package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Export returns the entry of request.Key and its inline body, for a standby (R22). The entry may be a tombstone, or have the zero version.
func (d *Dispatcher) Export(ctx context.Context, bucket string, request wire.ExportRequest) (*Object, error) {
	found := &Object{Bucket: bucket}
	c := &call{method: wire.MethodExport, class: classRead, bucketName: bucket, key: request.Key, message: &request, request: &request,
		deadline: d.computeDeadline(ctx), decodeReply: found.createDecoder(&wire.GetRequest{Key: request.Key, IsHeadOnly: request.IsHeadOnly})}
	_, err := d.executeCall(ctx, c)
	return found, err
}

// ListRows returns one page of the archive rows of request.Key, for a standby (R22).
func (d *Dispatcher) ListRows(ctx context.Context, bucket string, request wire.ListRowsRequest) (*wire.ListReply, error) {
	page := new(wire.ListReply)
	c := &call{method: wire.MethodListRows, class: classList, bucketName: bucket, key: request.Key, message: &request, request: &request,
		deadline: d.computeDeadline(ctx), extraHedgeDelay: time.Duration(request.Limit) * listDelayPerItem, decodeReply: createDecoder(page)}
	_, err := d.executeCall(ctx, c)
	return page, err
}

// Import stores an origin's entry, whose chunks are stored already, in a standby (R22). It may be repeated after any error.
// Only a peer may call it.
func (d *Dispatcher) Import(ctx context.Context, bucket string, request wire.ImportRequest, inline []byte) error {
	c := &call{method: wire.MethodImport, class: classPut, bucketName: bucket, key: request.Entry.Key, message: &request, request: &request,
		body: inline, deadline: d.computeDeadline(ctx), extraHedgeDelay: computePutDelay(&request.Entry, inline)}
	_, err := d.executeCall(ctx, c)
	return err
}

// GetWholeChunk reads the chunk of key that has size bytes. It is for a copy with many chunks in flight, which wait for each other on
// the link. Hedges would only lengthen that queue, so the first follows after half of the timeout.
func (d *Dispatcher) GetWholeChunk(ctx context.Context, bucket, key string, chunk object.ChunkID, size int64) (ChunkData, error) {
	data, err := d.fetchChunk(ctx, &call{bucketName: bucket, key: key, extraHedgeDelay: d.options.Timeout / 2}, chunk, object.Range{Length: size})
	if err == nil && int64(len(data.Bytes)) != size {
		err = wire.NewError(wire.CodeInternal, "chunk %s has %d bytes, expected %d", chunk, len(data.Bytes), size)
	}
	return data, err
}

// computePutDelay returns the extension of the hedge delay for the write of entry.
func computePutDelay(entry *object.Entry, inline []byte) time.Duration {
	return time.Duration(len(inline))*putDelayPerByte + time.Duration(entry.Size/object.ChunkSize)*putDelayPerChunk
}
