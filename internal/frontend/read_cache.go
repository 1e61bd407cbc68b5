package frontend

import (
	"github.com/reelhouse/reelstore/internal/hotcache"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
)

// readCache is the dispatch.ReadCache of a node: the hot cache, and the node's own chunks.
type readCache struct {
	*hotcache.Cache
	frontend *Frontend
}

// ReadLocalChunk implements dispatch.LocalChunkReader. Chunks are immutable, so any intact copy will do.
func (c readCache) ReadLocalChunk(bucketID routing.BucketID, chunk object.ChunkID, selected object.Range, buffer []byte) []byte {
	local := c.frontend.options.Replicas.GetReplica(bucketID)
	if local == nil || !local.HasData() {
		return nil
	}
	body, err := local.ReadChunkInto(buffer, chunk, selected)
	if err != nil {
		return nil // The caller asks the sources.
	}
	c.frontend.balancer.RecordRead(bucketID, len(body))
	return body
}
