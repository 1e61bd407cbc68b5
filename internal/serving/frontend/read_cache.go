package frontend

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/serving/hotcache"
)

// readCache is the dispatch.ReadCache of a node: the hot cache, and the node's own chunks.
type readCache struct {
	*hotcache.Cache
	frontend *Frontend
}

// ListUpstreams implements dispatch.ReadCache.
func (c readCache) ListUpstreams(partitionID routing.PartitionID) (addresses []string, isAssigned bool) {
	return c.frontend.balancer.ListUpstreams(partitionID)
}

// isHot reports whether this node knows of cache nodes of the bucket, from a poll or from a hint.
func (f *Frontend) isHot(config *routing.Config) bool {
	return f.balancer.IsHot(config.PartitionID) || f.options.Dispatcher.HasCacheNodes(config)
}

// ReadLocalChunk implements dispatch.LocalReader. Chunks are immutable, so any intact copy will do.
func (c readCache) ReadLocalChunk(partitionID routing.PartitionID, chunk object.ChunkID, selected object.Range, buffer []byte) []byte {
	local := c.frontend.options.Replicas.GetReplica(partitionID)
	if local == nil || !local.HasData() {
		return nil
	}
	body, err := c.Cache.ReadLocalChunk(local, partitionID, chunk, selected, buffer)
	if err != nil {
		return nil // The caller asks the sources.
	}
	c.frontend.balancer.RecordRead(partitionID, len(body))
	return body
}
