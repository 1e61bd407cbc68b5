package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// faultInjector draws the faults of one seed.
type faultInjector struct {
	*run
	random          random
	faults          []func(*machine)
	snapshots       map[*machine][]*vfs.MemFS
	memorySnapshots map[*machine][]*memorySnapshot

	mutex     sync.Mutex
	isStopped bool
}

func newFaultInjector(r *run) *faultInjector {
	f := &faultInjector{run: r, random: r.random.deriveStream(), snapshots: map[*machine][]*vfs.MemFS{}, memorySnapshots: map[*machine][]*memorySnapshot{}}
	for _, host := range f.machines {
		f.snapshots[host] = []*vfs.MemFS{host.takeSnapshot()}
	}
	switch category := r.profile.category; {
	case r.profile.isBoundExceeded:
		f.faults = append(drawActions(f.random, .5, f.crashProcess, f.rebootMachine, f.cutLink, f.partitionNetwork, f.blockWrites), f.wipeAnyDisk)
	case category == categoryMixed:
		f.faults = drawActions(f.random, .35, f.crashProcess, f.rebootMachine, f.cutAllPower, f.pauseProcess, f.partitionNetwork, f.partitionNetwork,
			f.cutLink, f.blockWrites, f.jumpClock, f.wipeDisk, f.restoreDisk, f.restoreDisk, f.corruptDisk, f.slowDisk, f.fillDisk, f.failSync)
	case category == categoryRecovery:
		f.faults = append(drawActions(f.random, .6, f.wipeDisk, f.restoreDisk, f.restoreDisk, f.corruptDisk),
			drawActions(f.random, .5, f.rebootMachine, f.cutAllPower, f.cutLink, f.partitionNetwork, f.blockWrites)...)
	case category == categoryFullVoters:
		f.faults = append(drawActions(f.random, .3, f.pauseProcess, f.cutLink, f.crashProcess, f.rebootMachine), f.fillDisk, f.fillDisk, f.fillDisk, f.fillDisk)
	case category == categoryForced:
		f.faults = drawActions(f.random, .5, f.cutLink, f.blockWrites, f.blockConfigs, f.pauseProcess, f.crashProcess)
	case category == categorySplits:
		f.faults = drawActions(f.random, .4, f.cutLink, f.blockWrites, f.partitionNetwork, f.pauseProcess, f.crashProcess, f.rebootMachine, f.wipeDisk, f.restoreDisk,
			f.blockConfigs, f.blockConfigs)
	default:
		f.faults = drawActions(f.random, .4, f.cutLink, f.cutLink, f.blockWrites, f.partitionNetwork, f.crashProcess, f.rebootMachine, f.restoreDisk)
	}
	if !r.profile.isBoundExceeded && r.profile.category != categoryFullVoters && r.profile.category != categoryForced && r.random.deriveStream().drawEvent(.3) {
		f.faults = append(f.faults, f.rollBackMemory, f.rollBackMemory)
	}
	return f
}

// injectFaults injects a fault at intervals until deadline.
func (f *faultInjector) injectFaults(deadline time.Time) {
	f.network.faults.Store(&f.profile.links)
	if f.profile.isAntiEntropyBlocked {
		f.network.dropMessages(matchRequests(wire.MethodAnnounce))
	}
	if f.profile.isDirectoryWriteFaulty {
		f.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID), func(*message) bool { return f.network.random.drawEvent(.8) })
	}
	for sleepUntil(deadline, f.random.drawUniform(f.profile.faultInterval*4/3)) {
		f.injectFault(f.pickPartition(f.random, pickValue(f.random, mainBucket, mainBucket, routing.SystemBucketName)))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStopped = true
}

// injectFaultAfter sometimes injects a fault right after config has been chosen.
func (f *faultInjector) injectFaultAfter(config *routing.Config) {
	if f.random.drawEvent(f.profile.configFaultRate) {
		time.Sleep(f.random.drawHeavyTailed(50 * time.Millisecond))
		f.injectFault(config)
	}
}

func (f *faultInjector) injectFault(config *routing.Config) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStopped {
		return
	}
	if host := f.pickMachine(config); f.random.drawEvent(.5) {
		f.snapshots[host] = append(f.snapshots[host], host.takeSnapshot())
	}
	pickValue(f.random, f.faults...)(f.pickMachine(config))
}

// pickMachine prefers the sources of config and of its child.
func (f *faultInjector) pickMachine(config *routing.Config) *machine {
	sources := cmp.Or(config.GetChildView(), config).Sources
	if child := config.GetCarriedChild(); child != nil {
		sources = slices.Concat(sources, child.Sources)
	}
	if len(sources) > 0 && f.random.drawEvent(.8) {
		return f.getMachine(pickValue(f.random, sources...).Address)
	}
	return pickValue(f.random, f.machines...)
}

func (f *faultInjector) drawDuration() time.Duration {
	return f.random.drawUniform(f.profile.maxFaultDuration >> pickValue(f.random, 0, 0, 2, 6))
}

func (f *faultInjector) scheduleUndo(name string, undo func()) {
	f.monitor.countEvent("fault: " + name)
	time.AfterFunc(f.drawDuration(), undo)
}

func (f *faultInjector) crashProcess(host *machine) {
	host.crashProcess()
	f.scheduleUndo("crash", host.startProcess)
}

func (f *faultInjector) rebootMachine(host *machine) {
	host.cutPower()
	f.scheduleUndo("reboot", host.startProcess)
}

func (f *faultInjector) cutAllPower(*machine) {
	if !f.random.drawEvent(.3) {
		return
	}
	f.monitor.countEvent("fault: power cut of all machines")
	for _, host := range f.machines {
		host.cutPower()
		time.AfterFunc(f.drawDuration()/4, host.startProcess)
	}
}

func (f *faultInjector) pauseProcess(host *machine) {
	f.monitor.countEvent("fault: pause")
	host.pauseProcess(f.drawDuration())
}

// partitionNetwork cuts host, and perhaps other machines and clients, off from the rest, in one direction or both.
func (f *faultInjector) partitionNetwork(host *machine) {
	side, shareRate := []string{host.name}, pickValue(f.random, 0, .4)
	for _, name := range slices.Concat(f.names, []string{"client1", "client2"}) {
		if f.random.drawEvent(shareRate) {
			side = append(side, name)
		}
	}
	filters, direction := []filter{matchCrossing(side...)}, pickValue(f.random, "full", "full", "outbound", "inbound")
	switch direction {
	case "outbound":
		filters = append(filters, matchSender(side...))
	case "inbound":
		filters = append(filters, matchReceiver(side...))
	}
	f.trace.addEvent("fault: %s partition of %v", direction, side)
	f.scheduleUndo(direction+" partition", pickValue(f.random, f.network.dropMessages, f.network.holdMessages, f.network.rejectMessages)(filters...).releaseMessages)
}

// cutLink separates host from one other machine, while both still reach the rest.
func (f *faultInjector) cutLink(host *machine) {
	other := pickValue(f.random, f.names...)
	f.trace.addEvent("fault: the link between %s and %s is cut", host.name, other)
	f.scheduleUndo("cut link", f.network.rejectMessages(matchSender(host.name, other), matchReceiver(host.name, other)).releaseMessages)
}

// blockWrites leaves host out of writes only, so that they rest on exactly two copies.
func (f *faultInjector) blockWrites(host *machine) {
	f.trace.addEvent("fault: writes to %s are blocked", host.name)
	f.scheduleUndo("blocked writes", pickValue(f.random, f.network.dropMessages, f.network.holdMessages, f.network.rejectMessages)(matchReceiver(host.name),
		matchRequests(wire.MethodReplicate, wire.MethodReplicateChunk, wire.MethodReplicateTombstones, wire.MethodInstancePaxos, wire.MethodPut)).releaseMessages)
}

// blockConfigs keeps pushed configs and the directory's feed from host, so that it misses steps of a split.
func (f *faultInjector) blockConfigs(host *machine) {
	f.trace.addEvent("fault: configs to %s are blocked", host.name)
	isPush := matchAll(matchRequests(wire.MethodExchangeConfig), matchReceiver(host.name))
	isPull := matchAll(matchRequests(wire.MethodFeed), matchSender(host.name), matchBucket(routing.SystemBucketID))
	f.scheduleUndo("blocked configs", pickValue(f.random, f.network.holdMessages, f.network.rejectMessages)(func(m *message) bool { return isPush(m) || isPull(m) }).releaseMessages)
}

func (f *faultInjector) jumpClock(host *machine) {
	offset := f.drawClockOffset(f.random)
	f.trace.addEvent("fault: the clock of %s is off by %v", host.name, offset)
	f.monitor.countEvent("fault: clock jump")
	f.hasClockJumped.Store(true)
	host.clockOffset.Store(int64(offset))
}

func (f *faultInjector) wipeDisk(host *machine) { f.replaceDisk(host, "wipe", host.wipeDisk) }

// wipeAnyDisk ignores the fault bound.
func (f *faultInjector) wipeAnyDisk(host *machine) {
	if host.wipeDisk(); f.random.drawEvent(.5) {
		host.cutPower()
	}
	f.scheduleUndo("wipe", host.startProcess)
}

func (f *faultInjector) restoreDisk(host *machine) {
	snapshots := f.snapshots[host]
	snapshot := pickValue(f.random, pickValue(f.random, snapshots...), snapshots[len(snapshots)-1])
	restore := pickValue(f.random, host.restoreDisk, host.restoreFiles)
	f.replaceDisk(host, "restore", func() { restore(snapshot) })
}

// rollBackMemory resumes host from an earlier snapshot, or else takes one.
func (f *faultInjector) rollBackMemory(host *machine) {
	covered := slices.DeleteFunc(slices.Clone(f.memorySnapshots[host]), func(snapshot *memorySnapshot) bool { return !f.isCovered(snapshot) })
	if len(covered) == 0 {
		if snapshot := host.takeMemorySnapshot(); snapshot != nil {
			f.memorySnapshots[host] = append(f.memorySnapshots[host], snapshot)
		}
	} else if f.diskBound.permitLoss(host, func() { host.restoreMemory(pickValue(f.random, covered...)) }) {
		f.monitor.countEvent("fault: memory rollback")
		// The heartbeats' connections are broken too. Otherwise the first heartbeat would stop the node before any request.
		brokenConnections := f.network.dropMessages(matchHeartbeats(), matchCrossing(host.name))
		time.AfterFunc(f.random.drawUniform(4*time.Second), brokenConnections.releaseMessages)
		host.resumeProcess()
	}
}

// replaceDisk may also reboot the machine, after which a restored disk cannot be told from an intact one.
func (f *faultInjector) replaceDisk(host *machine, name string, replace func()) {
	if !f.diskBound.permitLoss(host, replace) {
		return
	}
	if f.random.drawEvent(.5) {
		host.cutPower()
	}
	f.scheduleUndo(name, host.startProcess)
}

// corruptDisk flips bits in the bodies, the log's metadata, the index or one copy of the identity.
func (f *faultInjector) corruptDisk(host *machine) {
	if !f.diskBound.permitLoss(host, func() { host.hasBitRot.Store(true) }) {
		return
	}
	filesystem := host.getFilesystem()
	paths := slices.DeleteFunc(listFiles(filesystem, pickValue(f.random, dataDirectory, dataDirectory+"/log")),
		func(path string) bool { return strings.HasSuffix(path, "IDENTITY.copy") })
	for range min(len(paths), 1) * pickValue(f.random, 1, 4) {
		path := pickValue(f.random, pickValue(f.random, paths...), paths[len(paths)-1]) // The last is the newest segment.
		offset, err := flipBit(filesystem, path, f.drawOffset)
		if err == nil { // Compaction may have deleted the file.
			f.trace.addEvent("fault: bit rot on %s at offset %d of %s", host.name, offset, path)
			f.monitor.countEvent("fault: bit rot")
		}
	}
	if f.random.drawEvent(.5) { // A restart empties the caches that would hide the damage.
		f.crashProcess(host)
	}
}

// drawOffset prefers the end of a file, where a log holds the entries that are still current. It skips trailing zeros.
func (f *faultInjector) drawOffset(content []byte) int {
	length := len(bytes.TrimRight(content, "\x00"))
	return length - 1 - f.random.IntN(max(min(length, pickValue(f.random, length, 2000)), 1))
}

func (f *faultInjector) slowDisk(host *machine) {
	latency := pickValue(f.random, 10*time.Millisecond, 100*time.Millisecond, time.Second)
	f.trace.addEvent("fault: fsync on %s takes %v", host.name, latency)
	host.diskFaults.extraLatency.Store(int64(latency))
	f.scheduleUndo("slow disk", func() { host.diskFaults.extraLatency.Store(0) })
}

func (f *faultInjector) fillDisk(host *machine) {
	f.trace.addEvent("fault: the disk of %s is nearly full", host.name)
	host.diskFaults.isFull.Store(true)
	f.scheduleUndo("full disk", func() { host.diskFaults.isFull.Store(false) })
}

func (f *faultInjector) failSync(host *machine) {
	f.trace.addEvent("fault: the next fsync on %s fails", host.name)
	f.monitor.countEvent("fault: failed fsync")
	host.hasFailedSync.Store(true)
	host.diskFaults.shouldFailSync.Store(true)
}
