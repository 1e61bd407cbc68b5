package replica

import (
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// pushCounts counts the chunks that coordinators have sent to a source.
type pushCounts struct{ started, finished atomic.Uint64 }

func (r *Replica) applyPushedChunk(request *wire.ReplicateChunkRequest, body []byte, checksums *object.BlockChecksums) error {
	r.pushedChunks.started.Add(1)
	defer r.pushedChunks.finished.Add(1)
	return r.applyChunk(request.ConfigVersion, request.Chunk, request.Checksum, body, checksums, 0, storage.ClassBody)
}

// CountPushedChunks returns how many chunks from coordinators this source has started to store, and how many of those
// it has finished.
func (r *Replica) CountPushedChunks() (startedCount, finishedCount uint64) {
	finishedCount = r.pushedChunks.finished.Load()
	return r.pushedChunks.started.Load(), finishedCount
}
