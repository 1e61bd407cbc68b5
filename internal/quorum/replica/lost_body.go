package replica

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxLostChunkCount bounds the reads of one wire.LostBodyRequest.
const maxLostChunkCount = 16

func serveLostBody(_ context.Context, call FencedCall, request *wire.LostBodyRequest) (FencedReply, []byte, error) {
	reply, err := call.Replica.FindLostBody(request)
	return reply, nil, err
}

// FindLostBody reports the parts of a damaged entry that this source has read and found wrong or gone.
func (r *Replica) FindLostBody(request *wire.LostBodyRequest) (*wire.LostBodyReply, error) {
	reply, store := new(wire.LostBodyReply), r.registry.store
	return reply, r.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) error {
		stored, err := store.GetEntry(sourceID, request.Key)
		if err != nil || !stored.IsDamaged || stored.Version != request.Version {
			return err
		}
		if stored.IsInline() {
			reply.IsInlineBodyLost, err = store.IsBodyLost(sourceID, request.Key, object.ChunkID{})
			return err
		}
		for chunk := range stored.IterateChunks() {
			if isLost, err := store.IsBodyLost(sourceID, "", chunk); err != nil {
				return err
			} else if isLost {
				if reply.LostChunks = append(reply.LostChunks, chunk); len(reply.LostChunks) == maxLostChunkCount {
					break
				}
			}
		}
		return nil
	})
}

// IsBlobPinned reports whether an entry of this source refers to blob.
func (r *Replica) IsBlobPinned(blob object.BlobID) (bool, error) {
	lifetime, err := r.registry.store.GetBlobLifetime(r.GetSourceID(), blob)
	return lifetime == 0, err
}
