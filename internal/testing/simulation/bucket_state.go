package simulation

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// stateConfirmation is an acknowledged change of a bucket's settings.
type stateConfirmation struct {
	stateVersion uint64
	confirmedAt  time.Time
}

// getConfirmedState returns the highest state version that was acknowledged before instant.
func (b *bucketRecord) getConfirmedState(instant time.Time) (stateVersion uint64) {
	for _, confirmation := range b.states {
		if confirmation.confirmedAt.Before(instant) {
			stateVersion = max(stateVersion, confirmation.stateVersion)
		}
	}
	return stateVersion
}

// confirmSettings records that the change which has set the CORS document to label was acknowledged. No config with an
// older state may have a quorum from now on (R17).
func (m *monitor) confirmSettings(label string) {
	m.cluster.observeMachines()
	olderConfigs, isFound := m.recordSettings(label)
	if !isFound {
		m.reportViolation("the settings %q were acknowledged, but no node has installed them", label)
	}
	for _, config := range olderConfigs {
		behind := m.cluster.selectVoters(config, func(running *node.Node, _ *routing.Source) bool {
			local := running.Replicas.GetReplica(config.PartitionID)
			return local == nil || local.GetConfig().Version <= config.Version
		})
		if config.HasQuorum(behind) {
			m.reportViolation("the settings %q were acknowledged while %v, with state version %d, has a quorum (source indexes %b)", label, config, config.StateVersion, behind)
		}
	}
}

func (m *monitor) recordSettings(label string) (olderConfigs []*routing.Config, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bucket := range m.buckets {
		var stateVersion uint64
		for _, config := range bucket.configs {
			if config.Settings.CORS == label && (stateVersion == 0 || config.StateVersion < stateVersion) {
				stateVersion = config.StateVersion
			}
		}
		if stateVersion != 0 {
			bucket.states = append(bucket.states, stateConfirmation{stateVersion, time.Now()})
			if slices.ContainsFunc(bucket.configs, func(config *routing.Config) bool { return !config.IsRoot() }) {
				m.counters["settings of a split bucket acknowledged"]++
			}
			return slices.DeleteFunc(slices.Clone(bucket.configs), func(config *routing.Config) bool { return config.StateVersion >= stateVersion }), true
		}
	}
	return nil, false
}

// checkSealed checks that every partition of a bucket had the seal that the root's config deleted succeeds (R17). The caller
// holds the mutex.
func (m *monitor) checkSealed(bucket *bucketRecord, deleted *routing.Config) {
	key := newConfigKey(deleted)
	key.version--
	sealed := m.configs[key]
	for _, config := range bucket.configs {
		hasSeal := func(other *routing.Config) bool {
			return other.Status == routing.StatusSealed && other.StateVersion == sealed.StateVersion &&
				other.Interval.Contains(config.Interval.Start)
		}
		if sealed != nil && !slices.ContainsFunc(bucket.configs, hasSeal) {
			m.reportLocked("%v was deleted, but no config that covers %q has its seal", sealed, config.Interval.Start)
		}
	}
}

// checkServedState checks the config under which a read that began at start was served (R17). The reply to a write
// names the config that admitted it, which may be older than the one that stored it.
func (m *monitor) checkServedState(name string, configVersion uint64, key string, start time.Time) {
	configs := m.findServingConfigs(name, configVersion, key, start)
	if len(configs) != 1 {
		return
	}
	config := configs[0]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if confirmed := m.buckets[config.GetBucketID()].getConfirmedState(start); config.StateVersion < confirmed {
		m.reportLocked("a read was served under %v with state version %d, after %d was acknowledged", config, config.StateVersion, confirmed)
	}
}

// checkPublicRead checks a read that began at start, and that the bucket called name has served to a key without rights.
// The bucket must have been public in the last state acknowledged before, or in a later one.
func (m *monitor) checkPublicRead(name string, start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bucket := range m.buckets {
		confirmed := bucket.getConfirmedState(start)
		if bucket.isLive(name, start) && slices.ContainsFunc(bucket.configs, func(config *routing.Config) bool {
			return config.StateVersion >= confirmed && config.Settings.IsPublicRead
		}) {
			m.counters["public read succeeded"]++
			return
		}
	}
	m.reportLocked("the private bucket %s served a read without rights that began at %v", name, start)
}
