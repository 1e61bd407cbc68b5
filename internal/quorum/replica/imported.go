package replica

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxImportedSlots bounds the sets of one node to 64 MiB, or 4.4 million entries. Further entries are looked up.
	maxImportedSlots = minImportedSlots << 14
	minImportedSlots = 341
	loadPageRows     = 4096
)

var importedHashSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// importedHash has 96 bits, and is never zero. A collision would skip a row, and has a chance of 10^-16 in a full set.
type importedHash [3]uint32

// importedSet holds a hash of each key and version that a pending or lost source has stored. It is filled from the feeds of
// two or three sources, and would otherwise look up each repeated row in the index.
type importedSet struct {
	mutex     sync.Mutex
	sourceID  routing.SourceID // 0 unless the source is pending or lost.
	isLost    bool
	slots     []importedHash // Open addressing; zero marks a free slot.
	usedCount int
	isLoaded  bool // LoadImportedSet has added the entries that the source held before.
}

func hashImported(key string, version object.Version) importedHash {
	row := struct {
		key     string
		version object.Version
	}{key, version}
	first, second := maphash.Comparable(importedHashSeeds[0], row), maphash.Comparable(importedHashSeeds[1], row)
	return importedHash{uint32(first >> 32), uint32(first), max(uint32(second), 1)}
}

// findImportedSlot returns the slot that holds hash, or the free one in which it belongs.
func findImportedSlot(slots []importedHash, hash importedHash) *importedHash {
	index := int(uint64(hash[0]) * uint64(len(slots)) >> 32)
	for slots[index] != (importedHash{}) && slots[index] != hash {
		if index++; index == len(slots) {
			index = 0
		}
	}
	return &slots[index]
}

// setSource empties the set unless it belongs to sourceID already, in the same state. 0 disables it.
func (s *importedSet) setSource(sourceID routing.SourceID, isLost bool, budget *semaphore.Weighted) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sourceID != sourceID || s.isLost != isLost {
		budget.Release(int64(len(s.slots)))
		s.sourceID, s.isLost, s.slots, s.usedCount, s.isLoaded = sourceID, isLost, nil, 0, false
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
	hash := hashImported(key, version)
	if slot := findImportedSlot(s.slots, hash); *slot != hash {
		*slot = hash
		s.usedCount++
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
	grown := make([]importedHash, slotCount)
	for _, hash := range s.slots {
		if hash != (importedHash{}) {
			*findImportedSlot(grown, hash) = hash
		}
	}
	s.slots = grown
	return true
}

func (s *importedSet) hasVersion(key string, version object.Version) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedCount > 0 && *findImportedSlot(s.slots, hashImported(key, version)) != importedHash{}
}

// trackImports enables the importedSet if this node's source is pending or lost under config, and otherwise frees it.
func (r *Replica) trackImports(config *routing.Config) {
	if source := config.FindSource(r.registry.nodeID); source != nil && (source.IsLost || source.State == routing.StatePending) {
		r.imported.setSource(source.ID, source.IsLost, r.registry.importedSlots)
	} else {
		r.imported.setSource(0, false, r.registry.importedSlots)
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
