package replica

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ServeTombstones handles wire.MethodReplicateTombstones in one transaction.
func ServeTombstones(_ context.Context, call FencedCall, request *wire.ReplicateTombstonesRequest) (FencedReply, []byte, error) {
	items := make([]Item, len(request.Tombstones))
	for index := range items {
		entry := &request.Tombstones[index]
		if !entry.IsTombstone {
			return nil, nil, wire.NewError(wire.CodeInvalid, "the entry of key %q is not a tombstone", entry.Key)
		}
		if err := entry.ValidateSizes(nil); err != nil {
			return nil, nil, wire.WrapInvalid(err)
		}
		items[index].Entry = entry
	}
	class := getPushClass(&wire.ReplicateRequest{Fence: request.Fence, MayUseReserve: request.MayUseReserve})
	return new(wire.Vote), nil, call.Replica.applyItems(request.ConfigVersion, wire.Cursor{}, items,
		func(*routing.Config, string) storage.WriteClass { return class })
}
