package replica

import (
	"context"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxImportedSlots bounds the sets of one node to 64 MiB, or 6.7 million hashes. Further entries are looked up.
	maxImportedSlots = 8 << 20
	minImportedSlots = 256
	loadPageRows     = 4096
)

var importedHashSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// importedSet holds 64-bit hashes of each key and version that a pending or lost source has stored. It is filled from the feeds of
// two or three sources, and would otherwise look up each repeated row in the index. A pending source has one hash per entry. A collision,
// with a chance of one in a million for 3 million entries, would skip a row, which verification then fetches (R9).
// A lost source is not verified, so it has two: as many bits as a fingerprint.
type importedSet struct {
	mutex     sync.Mutex
	sourceID  routing.SourceID // 0 unless the source is pending or lost.
	slots     []uint64         // Open addressing; 0 marks a free slot.
	usedCount int
	seeds     []maphash.Seed // One for each hash of an entry.
	isLoaded  bool           // LoadImportedSet has added the entries that the source held before.
}

func hashImported(seed maphash.Seed, key string, version object.Version) uint64 {
	return max(maphash.Comparable(seed, struct {
		key     string
		version object.Version
	}{key, version}), 1)
}

// findImportedSlot returns the slot that holds hash, or the free one in which it belongs.
func findImportedSlot(slots []uint64, hash uint64) *uint64 {
	index, _ := bits.Mul64(hash, uint64(len(slots)))
	for slots[index] != 0 && slots[index] != hash {
		index = (index + 1) & uint64(len(slots)-1)
	}
	return &slots[index]
}

// setSource empties the set unless it belongs to sourceID already. 0 disables it.
func (s *importedSet) setSource(sourceID routing.SourceID, hashCount int, budget *semaphore.Weighted) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sourceID != sourceID || len(s.seeds) != hashCount {
		budget.Release(int64(len(s.slots)))
		s.sourceID, s.slots, s.usedCount, s.seeds, s.isLoaded = sourceID, nil, 0, importedHashSeeds[:hashCount], false
	}
}

// addItems records that sourceID durably holds items, or higher versions.
func (s *importedSet) addItems(sourceID routing.SourceID, items []Item, budget *semaphore.Weighted) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, item := range items {
		if !s.addVersion(sourceID, item.Entry.Key, item.Entry.Version, budget) {
			return
		}
	}
}

// addRows is addItems for a page of a scan. It reports whether the scan should continue.
func (s *importedSet) addRows(sourceID routing.SourceID, rows []wire.Row, isTruncated bool, budget *semaphore.Weighted) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFull := slices.ContainsFunc(rows, func(row wire.Row) bool {
		return !row.IsDamaged && !s.addVersion(sourceID, row.Key, row.Version, budget)
	})
	s.isLoaded = isFull || !isTruncated
	return !s.isLoaded
}

// addVersion requires the mutex.
func (s *importedSet) addVersion(sourceID routing.SourceID, key string, version object.Version, budget *semaphore.Weighted) (isAdded bool) {
	if s.sourceID != sourceID || s.usedCount >= len(s.slots)*4/5 && !s.growSlots(budget) {
		return false
	}
	for _, seed := range s.seeds {
		hash := hashImported(seed, key, version)
		if slot := findImportedSlot(s.slots, hash); *slot == 0 {
			*slot = hash
			s.usedCount++
		}
	}
	return true
}

func (s *importedSet) getUnloadedSource() routing.SourceID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isLoaded {
		return 0
	}
	return s.sourceID
}

func (s *importedSet) growSlots(budget *semaphore.Weighted) (isGrown bool) {
	slotCount := max(2*len(s.slots), minImportedSlots)
	if !budget.TryAcquire(int64(slotCount - len(s.slots))) {
		return false
	}
	grown := make([]uint64, slotCount)
	for _, hash := range s.slots {
		if hash != 0 {
			*findImportedSlot(grown, hash) = hash
		}
	}
	s.slots = grown
	return true
}

func (s *importedSet) hasVersion(key string, version object.Version) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedCount > 0 && !slices.ContainsFunc(s.seeds, func(seed maphash.Seed) bool { return *findImportedSlot(s.slots, hashImported(seed, key, version)) == 0 })
}

// trackImports enables the importedSet if this node's source is pending or lost under config, and otherwise frees it.
func (r *Replica) trackImports(config *routing.Config) {
	switch source, budget := config.FindSource(r.registry.nodeID), r.registry.importedSlots; {
	case source != nil && source.IsLost:
		r.imported.setSource(source.ID, len(importedHashSeeds), budget)
	case source != nil && source.State == routing.StatePending:
		r.imported.setSource(source.ID, 1, budget)
	default:
		r.imported.setSource(0, 0, budget)
	}
}

// LoadImportedSet adds the entries that a pending or lost source has held since before the start of the process. A scan in key
// order reads a row many times faster than IsLacking looks one up in feed order.
func (r *Replica) LoadImportedSet(ctx context.Context) error {
	sourceID := r.imported.getUnloadedSource()
	options := storage.ScanOptions{Limit: loadPageRows, IncludeTombstones: true, IncludeHidden: true, IsBackground: true}
	for sourceID != 0 && ctx.Err() == nil {
		rows, isTruncated, err := r.registry.store.Scan(sourceID, options)
		if err != nil || !r.imported.addRows(sourceID, rows, isTruncated, r.registry.importedSlots) {
			return err
		}
		options.StartAfter = rows[len(rows)-1].Key
	}
	return ctx.Err()
}
