package simulation

import (
	"maps"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// isLacking reports whether a source certainly lacks version of key: it has a lower one, or the entry without all its
// chunks (R6). Damage does not count, because the source knows of it.
func isLacking(store *storage.Store, sourceID routing.SourceID, key string, version object.Version) bool {
	stored, err := store.GetEntry(sourceID, key)
	if err != nil || stored.Version.IsBelow(version) {
		return err == nil
	}
	for chunk := range stored.IterateChunks() {
		if isHeld, err := store.HasChunk(sourceID, chunk); err == nil && !isHeld {
			current, err := store.GetEntry(sourceID, key)
			return err == nil && current.Version == stored.Version && !current.IsDamaged
		}
	}
	return false
}

// confirmVersion records that a client's write or read, which began at start, has returned version under a config of
// name. That version or a higher one must be durable on two copies now, and in every quorum from now on.
func (m *monitor) confirmVersion(name string, configVersion uint64, key string, version object.Version, start time.Time) {
	config := m.getConfig(name, configVersion)
	if config == nil {
		m.reportViolation("%s/%s was served under config version %d, which no node has installed", name, key, configVersion)
		return
	}
	m.mutex.Lock()
	if m.confirmed[config.PartitionID] == nil {
		m.confirmed[config.PartitionID] = map[string]object.Version{}
	}
	isNew := m.confirmed[config.PartitionID][key].IsBelow(version)
	if isNew {
		m.confirmed[config.PartitionID][key] = version
	}
	m.mutex.Unlock()
	if !isNew {
		return
	}
	holderCount := 0
	for _, host := range m.cluster.machines {
		isHolder := false
		if running := host.getNode(); running != nil {
			local := running.Replicas.GetReplica(config.PartitionID)
			isHolder = local != nil && !isLacking(running.Store, local.GetSourceID(), key, version)
		}
		if isHolder || host.stoppedAt.Load() >= start.UnixNano() { // A process that has stopped since may have held it.
			holderCount++
		}
	}
	if holderCount < 2 && m.getNewestByID(config.PartitionID).Status != routing.StatusDeleted {
		m.reportViolation("%s/%s was acknowledged at version %v, which is durable on %d copies", name, key, version, holderCount)
	}
	m.checkQuorumsHold(config.PartitionID, map[string]object.Version{key: version})
}

func (m *monitor) getNewestByID(partitionID routing.PartitionID) *routing.Config {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.newest[partitionID]
}

// checkQuorums applies checkQuorumsHold to every confirmed version of a bucket.
func (m *monitor) checkQuorums(partitionID routing.PartitionID) {
	m.mutex.Lock()
	confirmed := maps.Clone(m.confirmed[partitionID])
	m.mutex.Unlock()
	m.checkQuorumsHold(partitionID, confirmed)
}

// checkQuorumsHold reports a violation if the running voters that lack a confirmed version form a quorum of the newest
// config. That finds a lost write even if no client reads from that quorum.
func (m *monitor) checkQuorumsHold(partitionID routing.PartitionID, confirmed map[string]object.Version) {
	config := m.getNewestByID(partitionID)
	for key, version := range confirmed {
		var lacking routing.Set
		for index, source := range config.Sources {
			if running := m.cluster.getMachine(string(source.NodeID)).getNode(); running != nil && running.Replicas.IsVoter(config) {
				if isLacking(running.Store, source.ID, key, version) {
					lacking |= routing.NewSet(index)
				}
			}
		}
		if config.HasQuorum(lacking) && m.getNewestByID(partitionID) == config {
			m.reportViolation("a quorum of %v (source indexes %b) lacks the acknowledged version %v of key %q", config, lacking, version, key)
		}
	}
}
