package replica

import (
	"cmp"
	"hash/maphash"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// winnerGenerationCount bounds each of the two generations of a winnerTable to about 3 MiB.
const winnerGenerationCount = 100_000

// instanceHash identifies an instance with as many bits as a fingerprint.
type instanceHash [2]uint64

var instanceHashSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashInstance(partitionID routing.PartitionID, key string, version object.Version) (hash instanceHash) {
	type instance struct {
		partitionID routing.PartitionID
		version     object.Version
		key         string
	}
	for index, seed := range instanceHashSeeds {
		hash[index] = maphash.Comparable(seed, instance{partitionID, version, key})
	}
	return hash
}

// winnerTable holds the writers of the entries that R7 has chosen most recently. A record is valid under every config version.
type winnerTable struct {
	mutex             sync.Mutex
	current, previous map[instanceHash]uint64
}

func (t *winnerTable) addWinner(partitionID routing.PartitionID, key string, version object.Version, writerID uint64) {
	hash := hashInstance(partitionID, key, version)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.current) >= winnerGenerationCount {
		t.current, t.previous = t.previous, t.current
		clear(t.current)
	}
	if t.current == nil {
		t.current = map[instanceHash]uint64{}
	}
	t.current[hash] = writerID
}

// findWinner returns the writer of version of key, or 0 if the table lacks it.
func (t *winnerTable) findWinner(partitionID routing.PartitionID, key string, version object.Version) uint64 {
	hash := hashInstance(partitionID, key, version)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return cmp.Or(t.current[hash], t.previous[hash])
}
