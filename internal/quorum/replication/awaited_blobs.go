package replication

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// awaitedBlobs are the blobs of a transfer whose entries it has yet to import. An entry can follow its chunks in the feed
// by more than object.BlobLifetime, and fetching the chunks of one entry can take longer too. So the transfer renews
// these blobs for as long as it makes progress.
type awaitedBlobs struct {
	mutex     sync.Mutex
	ids       map[object.BlobID]struct{}
	renewalAt time.Time // The zero time is due.
}

func (p *Puller) getAwaitedBlobs(partitionID routing.PartitionID) *awaitedBlobs {
	awaited, _ := p.awaitedBlobs.LoadOrStore(partitionID, new(awaitedBlobs))
	return awaited.(*awaitedBlobs) //nolint:forcetypeassert // The map holds one type.
}

// addBlob adds a blob that has just received a full lifetime.
func (a *awaitedBlobs) addBlob(id object.BlobID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.ids) == 0 {
		a.ids, a.renewalAt = map[object.BlobID]struct{}{}, time.Now().Add(object.BlobRenewalInterval)
	}
	a.ids[id] = struct{}{}
}

// addEntries adds the blobs of items, which an earlier transfer may have imported, and so makes a renewal due.
func (a *awaitedBlobs) addEntries(items []replica.Item) {
	for _, item := range items {
		for _, extent := range item.Entry.Extents {
			a.addBlob(extent.Blob)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.renewalAt = time.Time{}
}

// listDueBlobs returns all blobs if their renewal is due, and schedules the next one.
func (a *awaitedBlobs) listDueBlobs() []object.BlobID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.ids) == 0 || time.Now().Before(a.renewalAt) {
		return nil
	}
	a.renewalAt = time.Now().Add(object.BlobRenewalInterval)
	return slices.Collect(maps.Keys(a.ids))
}

// renewIfDue also forgets the blobs that are pinned or absent.
func (a *awaitedBlobs) renewIfDue(sink Sink, configVersion uint64) error {
	due := a.listDueBlobs()
	if len(due) == 0 {
		return nil
	}
	unreferenced, err := sink.RenewBlobs(configVersion, due)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, id := range due {
		delete(a.ids, id)
	}
	for _, id := range unreferenced {
		a.ids[id] = struct{}{}
	}
	return nil
}
