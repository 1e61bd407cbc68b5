package replica

import (
	"cmp"
	"hash/maphash"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// winnerGenerationCount bounds each of the two generations of a winnerTable to 1.5 MiB, plus 3 MiB once it has been searched.
const winnerGenerationCount = 64 << 10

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

type winnerRecord struct {
	hash     instanceHash
	writerID uint64
}

// winnerGeneration indexes its records only for a search. Every write adds a record, but only a race or a retry searches.
type winnerGeneration struct {
	unindexed []winnerRecord
	indexed   map[instanceHash]uint64
}

func (g *winnerGeneration) findWinner(hash instanceHash) uint64 {
	if g.indexed == nil {
		g.indexed = map[instanceHash]uint64{}
	}
	for _, record := range g.unindexed {
		g.indexed[record.hash] = record.writerID
	}
	g.unindexed = g.unindexed[:0]
	return g.indexed[hash]
}

// winnerTable holds the writers of the entries that R7 has chosen most recently. A record is valid under every config version.
type winnerTable struct {
	mutex             sync.Mutex
	current, previous winnerGeneration
}

func (t *winnerTable) addWinner(partitionID routing.PartitionID, key string, version object.Version, writerID uint64) {
	hash := hashInstance(partitionID, key, version)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.current.unindexed)+len(t.current.indexed) >= winnerGenerationCount {
		t.current, t.previous = winnerGeneration{unindexed: t.previous.unindexed[:0]}, t.current
	}
	t.current.unindexed = append(t.current.unindexed, winnerRecord{hash, writerID})
}

// findWinner returns the writer of version of key, or 0 if the table lacks it.
func (t *winnerTable) findWinner(partitionID routing.PartitionID, key string, version object.Version) uint64 {
	hash := hashInstance(partitionID, key, version)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return cmp.Or(t.current.findWinner(hash), t.previous.findWinner(hash))
}
