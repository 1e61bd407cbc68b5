package simulation

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
)

// monitor checks the safety invariants while the cluster runs, and collects the history that is checked afterwards.
// It sees each node's installed configs before any message leaves that node.
type monitor struct {
	cluster *cluster

	mutex             sync.Mutex
	onConfig          func(*routing.Config) // Called on a new goroutine for each new config. May be nil.
	versionOperations []history.VersionOperation
	violations        []string
	counters          map[string]int
	history           history.History
	buckets           map[routing.PartitionID]*bucketRecord // By bucket ID.
	configs           map[configKey]*routing.Config
	newest            map[routing.PartitionID]*routing.Config
	installed         map[copyKey]installedConfig
}

// configKey has a name rather than an ID for a root, because a re-created name continues its version numbers (R13).
type configKey struct {
	name    string
	childID routing.PartitionID // 0 for a root.
	version uint64
}

func newConfigKey(config *routing.Config) configKey {
	if config.IsRoot() && config.FirstVersion > 0 { // Disk format 1 has reused lost names with their version numbers.
		return configKey{config.Name, 0, config.Version}
	}
	return configKey{config.Name, config.PartitionID, config.Version}
}

type copyKey struct {
	machine     *machine
	partitionID routing.PartitionID
}

type installedConfig struct {
	config         *routing.Config
	incarnation    routing.Incarnation
	diskGeneration int64
}

func newMonitor(c *cluster) *monitor {
	return &monitor{cluster: c, counters: map[string]int{}, configs: map[configKey]*routing.Config{},
		newest: map[routing.PartitionID]*routing.Config{}, installed: map[copyKey]installedConfig{},
		buckets: map[routing.PartitionID]*bucketRecord{}}
}

func (m *monitor) reportViolation(format string, arguments ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reportLocked(format, arguments...)
}

func (m *monitor) reportLocked(format string, arguments ...any) {
	const maxViolationCount = 5
	if violation := fmt.Sprintf(format, arguments...); len(m.violations) < maxViolationCount && !slices.Contains(m.violations, violation) {
		m.violations = append(m.violations, violation)
		m.cluster.trace.addEvent("VIOLATION: %s", violation)
	}
}

// countEvent counts what a run has exercised.
func (m *monitor) countEvent(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counters[name]++
}

func (m *monitor) setConfigCallback(onConfig func(*routing.Config)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.onConfig = onConfig
}

func (m *monitor) updateHistory(update func(*history.History)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.history)
}

// observeProcess records the configs that a process has installed. What a process does after its crash never happened.
func (m *monitor) observeProcess(host *machine, running *process) {
	observed := running.node.Load()
	if observed == nil || host.isRolledBack.Load() { // Nothing that such a process installs reaches a peer.
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, local := range observed.Replicas.ListReplicas() {
		current := installedConfig{local.GetConfig(), observed.Replicas.GetIncarnation(), host.diskGeneration.Load()}
		key := copyKey{host, current.config.PartitionID}
		if previous := m.installed[key]; previous != current && host.process.Load() == running {
			m.checkVersionOrder(host, previous, current)
			m.installed[key] = current
			m.recordConfig(current.config.GetChosen())
			if current.config.IsView() { // The node's replica of the parent reports the chosen config.
				continue
			}
			m.cluster.trace.addEvent("config: %s has installed %v", host.name, current.config)
			now := time.Now().UnixNano()
			m.history.ConfigReports = append(m.history.ConfigReports, history.ConfigReport{NodeID: host.getNodeID(), Address: running.endpoint.address,
				Incarnation: current.incarnation, Start: now, End: now, Config: *current.config})
		}
	}
}

// checkRestart checks that a process that has just started has forgotten no bucket.
func (m *monitor) checkRestart(host *machine, running *process) {
	if host.isRolledBack.Load() {
		return
	}
	m.observeProcess(host, running)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	started, generation := running.node.Load(), host.diskGeneration.Load()
	for key, previous := range m.installed {
		if key.machine == host && started != nil && started.Replicas.GetReplica(key.partitionID) == nil && host.process.Load() == running {
			m.checkVersionOrder(host, previous, installedConfig{nil, started.Replicas.GetIncarnation(), generation})
			delete(m.installed, key)
		}
	}
}

// checkVersionOrder lets a version fall only on a disk that has lost data, and only under a new incarnation.
func (m *monitor) checkVersionOrder(host *machine, previous, current installedConfig) {
	isDiskIntact := previous.diskGeneration == current.diskGeneration && !host.hasBitRot.Load()
	if current.config.GetVersion() < previous.config.GetVersion() && (isDiskIntact || previous.incarnation == current.incarnation) {
		m.reportLocked("the config version of node %s fell from %v to %v", host.name, previous.config, current.config)
	}
}

// observeConfig records a config that a client or an operator has received.
func (m *monitor) observeConfig(config *routing.Config) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recordConfig(config)
}

func (m *monitor) recordConfig(config *routing.Config) {
	key := newConfigKey(config)
	if first := m.configs[key]; first != nil {
		if !first.IsEqual(config) {
			m.reportLocked("one version has two configs: %v and %v", first, config)
		}
		return
	}
	if child := config.GetCarriedChild(); child != nil {
		m.recordConfig(child)
	}
	m.configs[key] = config
	m.cluster.trace.addEvent("config: chosen %v, ID %d, state version %d", config, uint64(config.PartitionID), config.StateVersion)
	m.addToBucket(config)
	if previous := m.newest[config.PartitionID]; previous.GetVersion() < config.Version {
		m.newest[config.PartitionID] = config
		for _, name := range append(describeSplitEvents(previous, config), describeTransition(previous, config)) {
			m.counters[name]++
		}
		onConfig := m.onConfig
		go func() {
			if m.checkQuorums(config); onConfig != nil {
				onConfig(config)
			}
		}()
	}
}

func describeTransition(previous, next *routing.Config) string {
	switch {
	case previous == nil && next.IsRoot():
		return "bucket created"
	case previous == nil:
		return "child created"
	case previous.Status != next.Status && !next.IsRoot():
		return "child status changed to " + next.Status.String()
	case previous.Status != next.Status:
		return "bucket status changed to " + next.Status.String()
	case previous.IsMoving() && !next.IsMoving() && next.Move.AbortReason != "":
		return "move aborted"
	case previous.IsMoving() && !next.IsMoving() && next.PartitionID == routing.SystemBucketID:
		return "move of the system bucket committed"
	case previous.IsMoving() && !next.IsMoving():
		return "move committed"
	case next.SelectSources(isRecovering).Count() < previous.SelectSources(isRecovering).Count():
		return "recovery ended"
	}
	return "other config chosen"
}

func (m *monitor) getNewestByID(partitionID routing.PartitionID) *routing.Config {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.newest[partitionID]
}

// listNewestConfigs returns the newest config of each partition, deleted ones included, in ascending version order.
func (m *monitor) listNewestConfigs() []*routing.Config {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.SortedFunc(maps.Values(m.newest), func(first, second *routing.Config) int { return int(first.Version) - int(second.Version) })
}

// getNewestConfig returns the newest config of a root with that name, or nil.
func (m *monitor) getNewestConfig(name string) (newest *routing.Config) {
	for _, config := range m.listNewestConfigs() {
		if config.Name == name && config.IsRoot() {
			newest = config
		}
	}
	return newest
}
