package replica

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// renewalBatchSize limits the time for which RenewBlobs holds the append lock.
const renewalBatchSize = 128

// RenewBlobs restarts the lifetimes of blobs under the fence of version. It returns those that this source holds
// unreferenced.
func (r *Replica) RenewBlobs(version uint64, blobs []object.BlobID) (unreferenced []object.BlobID, err error) {
	for batch := range slices.Chunk(blobs, renewalBatchSize) {
		err := r.updateFenced(version, 0, func(transaction *storage.Transaction, sourceID routing.SourceID) error {
			for _, blob := range batch {
				if transaction.RenewBlob(sourceID, blob) {
					unreferenced = append(unreferenced, blob)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return unreferenced, nil
}

// GetUnreferencedBytes returns the size of this source's chunks that no entry refers to.
func (r *Replica) GetUnreferencedBytes() int64 {
	return r.registry.store.GetUnreferencedBytes(r.GetSourceID())
}

func serveRenewal(_ context.Context, call FencedCall, request *wire.ReplicateRenewalRequest) (FencedReply, []byte, error) {
	return new(wire.Vote), nil, call.Replica.updateFenced(request.ConfigVersion, 0, func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		if request.Renewal.IsAbandoned {
			transaction.ReleaseBlob(sourceID, request.Renewal.Blob)
		} else {
			transaction.RenewBlob(sourceID, request.Renewal.Blob)
		}
		return nil
	})
}
