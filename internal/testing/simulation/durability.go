package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
)

// confirmedWrite is a version that a client has written or read.
type confirmedWrite struct {
	version object.Version
	md5     *[16]byte // Nil if version is only a lower bound, as for a write that was acknowledged as overwritten.
}

// isCoveredBy reports whether value preserves w. Another value of its instance or of a later one does not, since that may lose.
func (w confirmedWrite) isCoveredBy(value *storage.Accepted) bool {
	version := value.Base.GetSuccessor()
	if w.md5 == nil {
		return !version.IsBelow(w.version)
	}
	return version == w.version && value.GetHiddenEntry().MD5 == *w.md5
}

// isLacking reports whether a source certainly lacks a write of key: it has only lower versions, or that one without all its
// chunks (R6). An accepted value counts if reads honour it (W5). Damage does not count, because the source knows of it.
func isLacking(store *storage.Store, sourceID routing.SourceID, config *routing.Config, key string, written confirmedWrite) bool {
	for _, value := range store.GetAccepted(sourceID, key) { // A commit replaces it by the entry, so it is read first.
		if hidden := value.GetHiddenEntry(); written.isCoveredBy(value) && consensus.CommitsLazily(config, key, value.Base.GetSuccessor()) &&
			!isEntryLacking(store, sourceID, hidden.Key, hidden.Version) {
			return false
		}
	}
	return isEntryLacking(store, sourceID, key, written.version)
}

func isEntryLacking(store *storage.Store, sourceID routing.SourceID, key string, version object.Version) bool {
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

// confirmVersion records that a client's write or read, which began at start, has returned written under a config of
// name. Its version or a higher one must be durable on two copies now, and in every quorum from now on.
func (m *monitor) confirmVersion(name string, configVersion uint64, key string, written confirmedWrite, start time.Time) {
	configs := m.findServingConfigs(name, configVersion, key, start)
	if len(configs) == 0 {
		m.reportViolation("%s/%s was served under config version %d, which no node has installed for that key in a live bucket", name, key, configVersion)
	}
	if len(configs) != 1 {
		return
	}
	bucketID := configs[0].GetBucketID()
	if served := configs[0]; served.IsSplitting() && served.GetChildView().Interval.ContainsKey(key) {
		m.countEvent("key of the child served during a " + served.GetSplitStep().String() + " split")
	}
	m.mutex.Lock()
	confirmed := m.buckets[bucketID].confirmed
	isNew := confirmed[key].version.IsBelow(written.version)
	if isNew {
		confirmed[key] = written
	}
	m.mutex.Unlock()
	if !isNew {
		return
	}
	holderCount := 0
	for _, host := range m.cluster.machines {
		if host.isHolder(bucketID, key, written) || host.stoppedAt.Load() >= start.UnixNano() { // A process that has stopped since may have held it.
			holderCount++
		}
	}
	if holderCount < 2 && m.getNewestByID(bucketID).Status != routing.StatusDeleted {
		m.reportViolation("%s/%s was acknowledged at version %v, which is durable on %d copies", name, key, written.version, holderCount)
	}
	m.checkQuorumsHold(bucketID, key, written)
}

// isHolder reports whether the running node may have a write of key in any partition of a bucket.
func (m *machine) isHolder(bucketID routing.PartitionID, key string, written confirmedWrite) bool {
	running := m.getNode()
	return running != nil && slices.ContainsFunc(running.Replicas.ListReplicas(), func(local *replica.Replica) bool {
		return local.GetConfig().GetBucketID() == bucketID && !isLacking(running.Store, local.GetSourceID(), local.GetConfig(), key, written)
	})
}

// checkQuorums applies checkQuorumsHold to every confirmed version in the interval of config.
func (m *monitor) checkQuorums(config *routing.Config) {
	m.mutex.Lock()
	confirmed := maps.Clone(m.buckets[config.GetBucketID()].confirmed)
	m.mutex.Unlock()
	for key, written := range confirmed {
		if config.Interval.ContainsKey(key) {
			m.checkQuorumsHold(config.GetBucketID(), key, written)
		}
	}
}

// checkQuorumsHold reports a violation if the running voters that lack a confirmed version form a quorum of the newest
// config that covers key. That finds a lost write even if no client reads from that quorum.
func (m *monitor) checkQuorumsHold(bucketID routing.PartitionID, key string, written confirmedWrite) {
	owner := m.findOwner(bucketID, key)
	config := owner.SelectQuorums(owner.Interval.ComputeRoutingKey(key))
	lacking := m.cluster.selectVoters(config, func(running *node.Node, source *routing.Source) bool {
		return isLacking(running.Store, source.ID, config, key, written)
	})
	if config.HasQuorum(lacking) && m.findOwner(bucketID, key) == owner {
		m.reportViolation("a quorum of %v (source indexes %b) lacks the acknowledged version %v of key %q", config, lacking, written.version, key)
	}
}

// selectVoters returns the running voters of config that satisfy predicate.
func (c *cluster) selectVoters(config *routing.Config, predicate func(*node.Node, *routing.Source) bool) routing.Set {
	return config.SelectSources(func(source *routing.Source) bool {
		host := c.getMachine(string(source.NodeID))
		running := host.getNode()
		return running != nil && !host.isAwaitingProof() && running.Replicas.IsVoter(config) && predicate(running, source)
	})
}
