package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A source coordinates its own chunks, however busy it is. Another coordinator would cost up to three more transfers,
// and would wait for the same disks (journal/designs/large-objects.md).
const (
	costLocalChunk       = -100 * time.Millisecond
	localChunkHedgeDelay = time.Second
)

func (o *operation) isLocalChunkWrite(target *server) bool {
	return o.call.class == classPutChunk && target.address == o.dispatcher.options.LocalAddress
}

// LocalReader is an optional interface of a ReadCache. It reads the node's own copies without encoding a request.
type LocalReader interface {
	// GetLocal is the common case of Get on a source. It returns nil twice if the read must be sent as a request.
	GetLocal(ctx context.Context, config *routing.Config, key string, selected object.Range) (*Object, error)
	// ReadLocalChunk returns the selected range of this node's own copy of a chunk, or nil. It uses buffer if it can.
	ReadLocalChunk(partitionID routing.PartitionID, chunk object.ChunkID, selected object.Range, buffer []byte) []byte
}

// findLocalReader returns the node's LocalReader and the newest config of the partition of key, or nils.
func (d *Dispatcher) findLocalReader(bucket, key string) (LocalReader, *routing.Config) {
	cache := d.readCache.Load()
	if cache == nil {
		return nil, nil
	}
	local, isLocal := (*cache).(LocalReader)
	if newest := d.findKeyRoute(bucket, key); isLocal && newest != nil {
		return local, newest.config
	}
	return nil, nil
}

// getPreferringLocal reads key from the node's own copy if a peer confirms that, and otherwise sends a request.
func (d *Dispatcher) getPreferringLocal(ctx context.Context, bucket, key string, options GetOptions) (*Object, error) {
	if local, config := d.findLocalReader(bucket, key); local != nil && !options.IsHeadOnly && requester.Authorize(ctx, config) == nil {
		deadline := d.computeDeadline(ctx)
		if found, err := local.GetLocal(ctx, config, key, options.Range); found != nil || err != nil {
			return found, err
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	return d.getObject(ctx, &call{bucketName: bucket}, key, options)
}

// ReadLocalBody returns the first bytes, at most len(buffer), of the range from offset to end of found's chunked body,
// or nil if this node does not hold them. Unlike OpenBody it needs no allocation and no copy.
func (d *Dispatcher) ReadLocalBody(found *Object, offset, end int64, buffer []byte) []byte {
	extents, remaining := found.Entry.Extents, end-offset
	for len(extents) > 0 && offset >= extents[0].Size {
		offset, extents = offset-extents[0].Size, extents[1:]
	}
	local, config := d.findLocalReader(found.Bucket, found.Entry.Key)
	if local == nil || len(extents) == 0 {
		return nil
	}
	// A piece that ends at a multiple of the buffer size keeps the later ones aligned with the checksummed blocks.
	id, selected := locateChunk(&extents[0], offset, min(remaining, int64(len(buffer))-offset%int64(len(buffer))))
	if body := local.ReadLocalChunk(config.PartitionID, id, selected, buffer); int64(len(body)) == selected.Length {
		return body
	}
	return nil
}
