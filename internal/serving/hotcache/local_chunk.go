package hotcache

import (
	"math/rand/v2"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// localSampleInterval is the mean number of local chunk reads per recorded miss. Filling the cache costs several reads
// from the page cache, so only a chunk that is read very often repays it.
const localSampleInterval = 64

// ChunkReader reads verified bytes from this node's disk. *replica.Replica implements it.
type ChunkReader interface {
	ReadChunkInto(buffer []byte, chunk object.ChunkID, selected object.Range) ([]byte, error)
}

// ReadLocalChunk is local.ReadChunkInto, except that it keeps the most popular chunks in memory, where they need no
// copy and no further verification.
func (c *Cache) ReadLocalChunk(local ChunkReader, partitionID routing.PartitionID, chunk object.ChunkID, selected object.Range, buffer []byte) ([]byte, error) {
	id := itemKey{partitionID: partitionID, chunk: chunk}
	if cached, isFound := c.items.GetIfPresent(id); isFound {
		return selected.Slice(cached.Body), nil
	}
	if rand.N(localSampleInterval) != 0 || !c.recordMiss(id) {
		return local.ReadChunkInto(buffer, chunk, selected)
	}
	whole, err := local.ReadChunkInto(nil, chunk, object.Range{})
	if err != nil {
		return nil, err
	}
	c.items.Set(id, &dispatch.Object{Body: whole})
	return selected.Slice(whole), nil
}
