package simulation

import (
	"fmt"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/storage"
)

// memorySnapshot is a whole machine at one instant.
type memorySnapshot struct {
	disk     *vfs.MemFS
	mark     *storage.MemoryMark
	sessions continuity.State
	promises *consensus.PromiseTable
}

// takeMemorySnapshot returns nil unless the node runs. The node continues, with new connections.
func (m *machine) takeMemorySnapshot() *memorySnapshot {
	if m.getNode() == nil || m.isRolledBack.Load() {
		return nil
	}
	m.cluster.trace.addEvent("fault: %s takes a snapshot with its memory", m.name)
	m.mutex.Lock()
	m.stopLocked()
	snapshot := &memorySnapshot{m.filesystem.CrashClone(vfs.CrashCloneCfg{}), m.mark.Clone(), m.sessions, m.promises.Load()}
	m.mutex.Unlock()
	m.resumeProcess()
	return snapshot
}

// restoreMemory stops the process. resumeProcess then continues snapshot.
func (m *machine) restoreMemory(snapshot *memorySnapshot) {
	m.restoreDisk(snapshot.disk)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster.trace.addEvent("fault: the memory of %s is rolled back", m.name)
	m.mark, m.sessions = snapshot.mark.Clone(), snapshot.sessions
	m.promises.Store(snapshot.promises)
	m.isRolledBack.Store(true)
}

// isAwaitingProof reports whether the node has been rolled back and has had no peer connection since. It is in no quorum (R18).
func (m *machine) isAwaitingProof() bool {
	running := m.process.Load()
	return running != nil && m.isRolledBack.Load() && !running.endpoint.hasPeerConnection.Load()
}

func (m *machine) getSessions() continuity.State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if running := m.process.Load(); running != nil {
		return running.endpoint.continuity.GetState()
	}
	return m.sessions
}

// isCovered reports whether the fault model covers a rollback to snapshot now: none of its sessions is intact.
func (c *cluster) isCovered(snapshot *memorySnapshot) bool {
	for partnerID, session := range snapshot.sessions.Sessions {
		remembered, isOpen := c.getMachine(string(partnerID)).getSessions().PartnerSessions[session.ID]
		if session.IsTrusted && isOpen && remembered.HighestNumber <= session.AcknowledgedNumber+1 {
			return false
		}
	}
	return snapshot.sessions.HasOpenedSession
}

// checkSessionsOpen returns an error until each node has as many trusted sessions as in a cluster that has run for a while.
func (c *cluster) checkSessionsOpen() error {
	const partnerCount = 8
	for _, host := range c.machines {
		sessions := host.getSessions().Sessions
		maps.DeleteFunc(sessions, func(_ routing.NodeID, session continuity.Session) bool { return !session.IsTrusted })
		if expected := min(len(c.machines)-1, partnerCount); len(sessions) < expected {
			return fmt.Errorf("node %s has %d trusted sessions, expected %d", host.name, len(sessions), expected)
		}
	}
	return nil
}
