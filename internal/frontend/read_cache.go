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

// ListUpstreams implements dispatch.ReadCache.
func (c readCache) ListUpstreams(bucketID routing.BucketID) (addresses []string, isAssigned bool) {
	return c.frontend.balancer.ListUpstreams(bucketID)
}

// isHot reports whether this node knows of cache nodes of the bucket, from a poll or from a hint.
func (f *Frontend) isHot(config *routing.Config) bool {
	return f.balancer.IsHot(config.BucketID) || f.options.Dispatcher.HasCacheNodes(config)
}

// ReadLocalChunk implements dispatch.LocalReader. Chunks are immutable, so any intact copy will do.
func (c readCache) ReadLocalChunk(bucketID routing.BucketID, chunk object.ChunkID, selected object.Range, buffer []byte) []byte {
	local := c.frontend.options.Replicas.GetReplica(bucketID)
	if local == nil || !local.HasData() {
		return nil
	}
	body, err := c.Cache.ReadLocalChunk(local, bucketID, chunk, selected, buffer)
	if err != nil {
		return nil // The caller asks the sources.
	}
	c.frontend.balancer.RecordRead(bucketID, len(body))
	return body
}
