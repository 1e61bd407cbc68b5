package simulation

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	// supervisorDelay is how long a machine waits before it restarts a node that has failed.
	supervisorDelay      = 100 * time.Millisecond
	defaultScrubInterval = 6 * time.Second
)

// machine is a disk, a clock, a high-water mark and at most one running process. Its name is the node's ID and its first
// address.
type machine struct {
	name, zone    string
	scrubInterval time.Duration
	cluster       *cluster
	sampleCPU     func() cpuusage.Sample // May be nil.
	random        random
	clockOffset   atomic.Int64
	skippedTime   atomic.Int64 // Unlike clockOffset, it is added to the monotonic clock too.
	diskFaults    diskFaults
	process       atomic.Pointer[process] // Nil while stopped.
	incarnation   atomic.Uint64           // Of the last process that has started.
	stoppedAt     atomic.Int64            // When the last process stopped, in Unix nanoseconds.
	// diskGeneration rises whenever the disk may have lost durable data.
	diskGeneration atomic.Int64
	hasBitRot      atomic.Bool
	hasFailedSync  atomic.Bool
	isDestroyed    atomic.Bool // An operator has named it as destroyed.
	// isRolledBack is set from the restore of a memory snapshot until the node has left that incarnation.
	isRolledBack atomic.Bool
	promises     atomic.Pointer[consensus.PromiseTable] // Those of the memory that resumeProcess continues.

	mutex      sync.Mutex
	filesystem *vfs.MemFS
	mark       *storage.MemoryMark
	address    string
	sessions   continuity.State // The memory of the last process that has stopped.
}

// process is one run of a node. After a crash it shuts down unobserved, on a filesystem that nothing else refers to.
type process struct {
	endpoint *endpoint
	node     atomic.Pointer[node.Node] // Nil until the store is open.
	stopped  chan struct{}
}

func (m *machine) getTime() time.Time {
	return time.Now().Add(time.Duration(m.clockOffset.Load() + m.skippedTime.Load()))
}

func (m *machine) getUptime() time.Duration {
	return time.Duration(time.Now().UnixNano() + m.skippedTime.Load())
}

func (m *machine) getNodeID() routing.NodeID { return routing.NodeID(m.name) }

// getNode returns the running node, or nil.
func (m *machine) getNode() *node.Node {
	if running := m.process.Load(); running != nil {
		return running.node.Load()
	}
	return nil
}

func (m *machine) getDestination() routing.Destination {
	return routing.Destination{NodeID: m.getNodeID(), Incarnation: routing.Incarnation(m.incarnation.Load()), Address: m.getAddress(), Zone: m.zone}
}

func (m *machine) getAddress() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.address
}

// changeAddress stops the process, and gives the next one address.
func (m *machine) changeAddress(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster.trace.addEvent("fault: %s moves to the address %s", m.name, address)
	m.stopLocked()
	m.address = address
}

// startProcess starts the node in the background, unless it is running.
func (m *machine) startProcess() { m.launchProcess(false) }

// resumeProcess is startProcess for a machine that has kept its memory: the node continues its incarnation.
func (m *machine) resumeProcess() { m.launchProcess(true) }

func (m *machine) launchProcess(isResumed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c := m.cluster
	if m.process.Load() != nil || c.isClosed.Load() {
		return
	}
	if !isResumed {
		m.sessions = continuity.State{}
		m.isRolledBack.Store(false)
	}
	started := &process{stopped: make(chan struct{})}
	started.endpoint = &endpoint{network: c.network, name: m.name, address: m.address, principal: rpc.Principal{IsPeer: true},
		beforeSend: func() { c.monitor.observeProcess(m, started) }, continuity: continuity.NewMonitor(m.sessions)}
	options := node.Options{ID: m.getNodeID(), Address: m.address, Zone: m.zone, Seeds: c.seeds, Transport: started.endpoint,
		Clock: m.getTime, Timing: c.timing, Continuity: started.endpoint.continuity, HeartbeatTransport: started.endpoint, ConnectToCluster: c.createConnector(started.endpoint),
		IsPeerConnected: started.endpoint.isPeerConnected, ConnectToS3: c.connectToS3, SampleCPU: m.sampleCPU, GetUptime: m.getUptime,
		Logger: slog.New(slog.NewTextHandler(nodeLog{c}, nil)).With("node", m.name),
		Store: storage.Options{FS: &disk{m.filesystem, &m.diskFaults, m.random, started.stopped}, Directory: dataDirectory,
			Mark: m.mark, IsSimulation: true, SimulatesResume: isResumed, ScrubInterval: m.scrubInterval, CapacityBytes: m.diskFaults.capacityBytes.Load()}}
	m.process.Store(started)
	c.trace.addEvent("fault: %s starts", m.name)
	c.processes.Go(func() {
		if err := m.runProcess(started, options); err != nil {
			m.handleFailure(started, err)
		}
	})
}

func (m *machine) runProcess(running *process, options node.Options) error {
	started, err := node.Start(options)
	if err != nil {
		return err
	}
	defer started.Close()
	if options.Store.SimulatesResume {
		started.Replicas.Promises.Merge(m.promises.Load())
	}
	m.mutex.Lock()
	if m.process.Load() == running {
		m.incarnation.Store(uint64(started.Replicas.GetIncarnation()))
		running.node.Store(started)
		running.endpoint.startListening(started.Handler())
	}
	m.mutex.Unlock()
	m.cluster.monitor.checkRestart(m, running)
	select {
	case <-running.stopped:
	case err := <-started.Failed():
		m.handleFailure(running, err)
	}
	return nil
}

// handleFailure acts as the service manager of a node that has failed by itself.
func (m *machine) handleFailure(failed *process, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process.Load() != failed {
		return
	}
	m.cluster.trace.addEvent("fault: %s fails: %v", m.name, err)
	defer failed.endpoint.resetCalls()
	if errors.Is(err, continuity.ErrRolledBack) {
		if m.cluster.monitor.countEvent("rollback detected"); !m.isRolledBack.Load() {
			m.cluster.monitor.reportViolation("node %s reported a rollback that has not happened: %v", m.name, err)
		}
		m.diskGeneration.Add(1)
	} else if errors.Is(err, node.ErrExcluded) && m.isDestroyed.Load() {
		m.stopLocked()
		return
	} else if errors.Is(err, continuity.ErrBroken) {
		m.cluster.monitor.countEvent("restart without a heartbeat partner")
	} else if !m.hasBitRot.Load() && !m.hasFailedSync.Load() {
		m.cluster.monitor.reportViolation("node %s failed without a disk fault: %v", m.name, err)
	}
	m.stopLocked()
	time.AfterFunc(supervisorDelay, m.startProcess)
}

// crashProcess stops the process at once and keeps the mark. None, some or all of the unsynced blocks reach the disk.
func (m *machine) crashProcess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster.trace.addEvent("fault: %s crashes", m.name)
	m.stopLocked()
}

// cutPower is crashProcess with the loss of the mark, as in a reboot.
func (m *machine) cutPower() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster.trace.addEvent("fault: %s loses power", m.name)
	m.stopLocked()
	m.mark = &storage.MemoryMark{}
}

// stopLocked silences the process before it copies the disk, so every message that has left the process is covered by
// the copy. It copies the mark first, so the mark is never ahead of the disk.
func (m *machine) stopLocked() {
	running := m.process.Swap(nil)
	if running == nil {
		return
	}
	m.stoppedAt.Store(time.Now().UnixNano())
	running.endpoint.isClosed.Store(true)
	m.sessions = running.endpoint.continuity.GetState()
	if stopped := running.node.Load(); stopped != nil {
		m.promises.Store(stopped.Replicas.Promises)
	}
	if !m.cluster.isClosed.Load() {
		m.mark = m.mark.Clone()
		m.filesystem = m.filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pickValue(m.random, 0, 0, 50, 100), RNG: m.random.Rand})
	}
	close(running.stopped)
}

func (m *machine) getFilesystem() *vfs.MemFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.filesystem
}

// takeSnapshot returns a crash-consistent backup of the disk.
func (m *machine) takeSnapshot() *vfs.MemFS {
	m.cluster.trace.addEvent("fault: %s takes a snapshot", m.name)
	return m.getFilesystem().CrashClone(vfs.CrashCloneCfg{})
}

// restoreDisk stops the process, and replaces the disk with a copy of snapshot. It keeps the mark.
func (m *machine) restoreDisk(snapshot *vfs.MemFS) {
	m.replaceDisk(snapshot.CrashClone(vfs.CrashCloneCfg{}), "a snapshot")
}

// wipeDisk stops the process and empties the disk. It keeps the mark.
func (m *machine) wipeDisk() { m.replaceDisk(vfs.NewCrashableMem(), "an empty one") }

func (m *machine) replaceDisk(filesystem *vfs.MemFS, description string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cluster.trace.addEvent("fault: the disk of %s is replaced by %s", m.name, description)
	m.stopLocked()
	m.diskGeneration.Add(1)
	m.filesystem = filesystem
}

// pauseProcess freezes the node's messages and fsyncs for about duration. Its timers keep running.
func (m *machine) pauseProcess(duration time.Duration) {
	m.cluster.trace.addEvent("fault: %s pauses for %v", m.name, duration)
	hold := m.cluster.network.holdMessages(matchCrossing(m.name))
	m.diskFaults.extraLatency.Store(int64(duration))
	m.diskFaults.pauseEnd.Store(time.Now().Add(duration).UnixNano())
	time.AfterFunc(duration, func() {
		m.diskFaults.extraLatency.Store(0)
		hold.releaseMessages()
	})
}

// removeFaults repairs the disk's behavior and the clock, and starts the node.
func (m *machine) removeFaults() {
	m.diskFaults.extraLatency.Store(0)
	m.diskFaults.isFull.Store(false)
	m.diskFaults.shouldFailSync.Store(false)
	m.clockOffset.Store(0)
	m.startProcess()
}
