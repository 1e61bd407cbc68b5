package replica

import (
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// packBatchSize bounds the time for which PackDeletedReplicas holds the append lock.
const packBatchSize = 1024

// deletedTable holds the configs of the replicas that PackDeletedReplicas has released. An entry of Registry.replicas overrides it.
type deletedTable struct {
	mutex   sync.RWMutex
	configs map[routing.PartitionID]routing.PackedConfig
}

// isPackable reports whether the partition is deleted, and its config is all that remains of it on this node. s may be nil.
func (s *state) isPackable() bool {
	return s != nil && s.Config.Status == routing.StatusDeleted && s.SourceID == 0 && len(s.ReplacedIDs) == 0
}

func (t *deletedTable) addConfig(config *routing.Config) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.configs == nil {
		t.configs = map[routing.PartitionID]routing.PackedConfig{}
	}
	t.configs[config.PartitionID], _ = config.Pack()
}

// loadReplica returns the partition's replica, whose first config may not be durable yet, or nil. That of a packed
// partition is new in each call, and follows no later install.
func (r *Registry) loadReplica(partitionID routing.PartitionID) *Replica {
	if replica := r.replicas.Load(partitionID); replica != nil {
		return replica
	}
	r.deleted.mutex.RLock()
	config := r.deleted.configs[partitionID].Unpack()
	r.deleted.mutex.RUnlock()
	if config == nil {
		return nil
	}
	replica := &Replica{registry: r, partitionID: partitionID, pending: &state{Config: config}}
	replica.durable.Store(replica.pending)
	return replica
}

// PackDeletedReplicas reduces the replicas of deleted and discarded partitions to their packed configs, and returns their
// IDs. ListReplicas then omits them, but GetReplica and Install behave as before (R10).
func (r *Registry) PackDeletedReplicas() (packedIDs []routing.PartitionID, err error) {
	packable := slices.DeleteFunc(r.ListReplicas(), func(replica *Replica) bool { return !replica.durable.Load().isPackable() })
	for batch := range slices.Chunk(packable, packBatchSize) {
		err := r.store.Update(func(*storage.Transaction) error {
			for _, replica := range batch {
				if replica.pending == replica.durable.Load() && replica.pending.isPackable() && r.replicas.Load(replica.partitionID) == replica {
					r.deleted.addConfig(replica.pending.Config) // In this order, loadReplica always finds one of the two.
					r.replicas.Store(replica.partitionID, nil)
					packedIDs = append(packedIDs, replica.partitionID)
				}
			}
			return nil
		})
		if err != nil {
			return packedIDs, err
		}
	}
	return packedIDs, nil
}

// VisitPackedConfigs calls visit with the config of each replica that ListReplicas omits. visit must not use the Registry.
func (r *Registry) VisitPackedConfigs(visit func(*routing.Config)) {
	r.deleted.mutex.RLock()
	defer r.deleted.mutex.RUnlock()
	for _, packed := range r.deleted.configs {
		visit(packed.Unpack())
	}
}
