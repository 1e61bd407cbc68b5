package simulation

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// disasterRun is a seed that takes the quorum of the main bucket while clients write, and lets operators race to force its recovery.
// Such a run may lose writes, so it has no history. Each key is written once, and the run tracks the keys that must remain.
type disasterRun struct {
	*scenario
	random            random
	areSurvivorsNamed bool
	keyCount          atomic.Int64

	mutex       sync.Mutex
	destroyed   []routing.NodeID // They stay down until all commands have ended.
	damaged     []routing.NodeID // The destroyed ones, and those with an emptied or restored disk.
	disasterAt  time.Time
	earlierKeys []string                    // Acknowledged, and begun before disasterAt.
	laterKeys   []string                    // Acknowledged, and begun after it.
	heldKeys    map[routing.NodeID][]string // Of earlierKeys, by source at disasterAt.
}

func simulateDisasterSeed(t *testing.T, seed uint64, setCluster func(*cluster)) {
	stream := newRandom(^seed)
	timing := node.Timing{DiscardGrace: pickValue(stream, time.Millisecond, time.Second), AbortTimeout: pickValue(stream, time.Second, 5*time.Second)}
	f := &disasterRun{scenario: &scenario{t: t, cluster: newCluster(seed, 10, timing)}, random: stream, areSurvivorsNamed: stream.drawEvent(.6)}
	setCluster(f.cluster)
	require.NoError(t, f.createSystemBucket(systemNames))
	config, err := f.createBucket("e", mainBucket, []string{"a", "b", "c"})
	require.NoError(t, err)
	f.partitionID = config.PartitionID
	f.waitForRegistration()

	f.runFaultPhase()
	f.network.removeFaults()
	require.NoError(t, waitUntil(progressTimeout, f.restoreQuorum), "no progress of forced recoveries")
	for _, nodeID := range f.destroyed {
		// Otherwise it returns with its data. One that restoreQuorum has started empty may be a source of the recovered bucket.
		if host := f.getMachine(string(nodeID)); stream.drawEvent(.5) && host.getNode() == nil {
			host.wipeDisk()
		}
	}
	f.removeFaults()
	require.NoError(t, waitUntil(progressTimeout, f.checkSettled))
	require.NoError(t, f.checkSingleForcedSuccessor(f.destroyed))
	f.requireKeptKeys()
}

func (f *disasterRun) runFaultPhase() {
	r := f.random
	f.network.faults.Store(&linkFaults{delayRate: pickValue(r, 0, .01), duplicateRate: pickValue(r, 0, .05), resetRate: 1,
		methodLossRates: map[rpc.Method]float64{wire.MethodReplicate: .15, wire.MethodInstancePaxos: .15, wire.MethodCommit: .5,
			wire.MethodExchangeConfig: pickValue(r, 0, .2), wire.MethodConfigPaxos: pickValue(r, 0, .05)},
		methodDelayRates: map[rpc.Method]float64{wire.MethodExchangeConfig: pickValue(r, 0, .3, .8), wire.MethodConfigPaxos: pickValue(r, 0, .3),
			wire.MethodBackfill: pickValue(r, 0, .8)}})
	f.network.dropMessages(matchRequests(wire.MethodAnnounce))
	for _, host := range f.machines {
		host.clockOffset.Store(int64(r.drawUniform(pickValue(r, time.Millisecond, time.Minute))))
	}
	deadline := time.Now().Add(10 * time.Second)
	var actors sync.WaitGroup
	repeatAction := func(interval time.Duration, action func(random)) {
		stream := r.deriveStream()
		actors.Go(func() {
			for sleepUntil(deadline, stream.drawUniform(interval)) {
				action(stream)
			}
		})
	}
	for range 2 {
		writer := f.newClient(dispatch.Options{Timeout: time.Second}, false)
		repeatAction(300*time.Millisecond, func(stream random) { f.writeNewKey(stream, writer) })
	}
	time.Sleep(time.Second)
	backups := map[string]*vfs.MemFS{}
	for _, host := range f.machines {
		backups[host.name] = host.takeSnapshot()
	}
	time.Sleep(time.Second)
	actors.Go(func() { f.startTransfer(r) })
	time.Sleep(r.drawHeavyTailed(200 * time.Millisecond))
	f.takeQuorum(backups)
	for range pickValue(r, 1, 2) {
		repeatAction(pickValue(r, 300*time.Millisecond, 2*time.Second), f.issueCommands)
	}
	for _, action := range drawActions(r, .4, f.restartNode, f.cutLink, f.confirmIntactDisk) {
		repeatAction(3*time.Second, action)
	}
	if r.drawEvent(.3) {
		actors.Go(func() { f.destroySurvivor(deadline) })
	}
	actors.Wait()
	time.Sleep(time.Second) // The restarts end.
}

func (f *disasterRun) writeNewKey(r random, writer *client) {
	key, startedAt := fmt.Sprintf("%s/%d", pickValue(r, "a", "z"), f.keyCount.Add(1)), time.Now()
	entry := dispatch.DescribeInlineBody([]byte(key))
	entry.Key = key
	if _, err := writer.dispatcher.Write(context.Background(), mainBucket, &entry, []byte(key), dispatch.WriteOptions{}); err != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.disasterAt.IsZero() && startedAt.After(f.disasterAt) {
		f.laterKeys = append(f.laterKeys, key)
	} else {
		f.earlierKeys = append(f.earlierKeys, key)
	}
}

// startTransfer may start a move or a split, which the disaster then interrupts.
func (f *disasterRun) startTransfer(r random) {
	switch pickValue(r, "", "move", "split") { // The run is valid whether or not the command succeeds.
	case "move":
		_, _ = f.startMove("e", f.partitionID, pickValue(r, "a", "b", "c"), "d", 0)
	case "split":
		_, _ = f.startSplit("e", f.partitionID, "m", []string{"d", "i", "j"})
	}
}

// takeQuorum destroys or empties one of the first sources, and destroys, empties, restores or restarts another.
func (f *disasterRun) takeQuorum(backups map[string]*vfs.MemFS) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.disasterAt, f.heldKeys = time.Now(), map[routing.NodeID][]string{}
	names := []string{"a", "b", "c"}
	for _, name := range names {
		store, sourceID := f.getMachine(name).getNode().Store, f.getReplica(name).GetSourceID()
		f.heldKeys[routing.NodeID(name)] = slices.DeleteFunc(slices.Clone(f.earlierKeys), func(key string) bool {
			isAccepted := len(store.GetAccepted(sourceID, key)) > 0 // A commit replaces the value by the entry, so it is read first.
			stored, err := store.GetEntry(sourceID, key)
			return err != nil || !stored.IsLive() && !isAccepted
		})
	}
	f.random.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
	for index, fault := range []string{pickValue(f.random, "destroy", "destroy", "destroy", "wipe"), pickValue(f.random, "destroy", "wipe", "restore", "restart", "restart", "restart")} {
		host := f.getMachine(names[index])
		f.trace.addEvent("fault: %s %s", fault, host.name)
		switch host.crashProcess(); fault {
		case "destroy":
			f.destroyed = append(f.destroyed, host.getNodeID())
		case "wipe":
			host.wipeDisk()
		case "restore":
			host.restoreDisk(backups[host.name])
		}
		if fault != "restart" {
			f.damaged = append(f.damaged, host.getNodeID())
		}
		if fault != "destroy" {
			host.startProcess()
		}
	}
}

// destroySurvivor destroys the survivor of the first forced config soon after it has installed that.
func (f *disasterRun) destroySurvivor(deadline time.Time) {
	for sleepUntil(deadline, f.random.drawUniform(4*time.Millisecond)) {
		if config := f.monitor.getNewestByID(f.partitionID); config.IsRebuilding() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.destroyed, f.damaged = append(f.destroyed, config.Move.From), append(f.damaged, config.Move.From)
			f.crashMachines(string(config.Move.From))
			f.monitor.countEvent("survivor destroyed during its rebuild")
			return
		}
	}
}

func (f *disasterRun) restartNode(r random) {
	host := pickValue(r, f.machines...)
	host.crashProcess()
	time.Sleep(r.drawUniform(300 * time.Millisecond))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.destroyed, host.getNodeID()) {
		host.startProcess()
	}
}

func (f *disasterRun) cutLink(r random) {
	first, second := pickValue(r, "a", "b", "c"), pickValue(r, f.names...)
	defer f.network.rejectMessages(matchSender(first, second), matchReceiver(first, second)).releaseMessages()
	time.Sleep(r.drawUniform(2 * time.Second))
}

func (f *disasterRun) confirmIntactDisk(r random) {
	name := pickValue(r, "a", "b", "c")
	f.mutex.Lock()
	isDamaged := slices.Contains(f.damaged, routing.NodeID(name))
	f.mutex.Unlock()
	if !isDamaged {
		_ = f.confirmDisk(name) // The node may be restarting.
	}
}

// issueCommands starts three commands at once, each with another survivor if the run names them.
func (f *disasterRun) issueCommands(r random) {
	var commands sync.WaitGroup
	for _, survivor := range []routing.NodeID{"a", "b", "c"} {
		if !f.areSurvivorsNamed {
			survivor = ""
		}
		via := pickValue(r, f.names...)
		commands.Go(func() { _ = f.forceRecoverVia(via, survivor) }) // Most commands are refused.
	}
	commands.Wait()
}

func (f *disasterRun) forceRecoverVia(via string, survivor routing.NodeID) error {
	f.mutex.Lock()
	request := adminapi.ForceRecoverRequest{Name: mainBucket, Survivor: survivor, Destroyed: slices.Clone(f.destroyed), IsConfirmed: true}
	f.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	reply, err := adminapi.NewClient(f.newKeyTransport(accessKeyID), []string{via}).ForceRecover(ctx, request)
	f.trace.addEvent("operator: %s through %s: %+v, %v", request.FormatCommand(), via, reply, err)
	switch code := wire.GetCode(err); {
	case err == nil:
		f.monitor.countEvent("recovery forced")
	case code == wire.CodeAlreadyExists:
		f.monitor.countEvent("forced recovery lost to a concurrent one")
	case code == wire.CodePreconditionFailed && strings.Contains(err.Error(), "do not answer"):
		f.monitor.countEvent("forced recovery refused for a silent node")
	}
	return err
}

// restoreQuorum forces a recovery, and returns nil once that is refused because every partition has a quorum.
func (f *disasterRun) restoreQuorum() error {
	err := f.forceRecoverVia("e", "")
	if err == nil {
		return fmt.Errorf("bucket %s had no quorum", mainBucket)
	} else if strings.Contains(err.Error(), "has a quorum") {
		return nil
	} else if strings.Contains(err.Error(), "holds no reachable copy") { // The runbook for a partition without copies. No node knows the promises, so the clock orders the recoveries.
		for _, host := range f.machines {
			host.clockOffset.Store(int64(2 * time.Minute))
		}
		for _, nodeID := range f.destroyed {
			if host := f.getMachine(string(nodeID)); host.getNode() == nil {
				host.wipeDisk()
				host.startProcess()
			}
		}
	}
	return err
}

// listForcedConfigs returns the first config of each epoch that a forced recovery has begun.
func (m *monitor) listForcedConfigs() []*routing.Config {
	type epochKey struct {
		partitionID routing.PartitionID
		epoch       uint64
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	first := map[epochKey]*routing.Config{}
	for _, config := range m.configs {
		if key := (epochKey{config.PartitionID, config.Epoch}); config.IsRebuilding() && (first[key] == nil || config.Version < first[key].Version) {
			first[key] = config
		}
	}
	return slices.Collect(maps.Values(first))
}

// checkSingleForcedSuccessor returns an error if one config has two forced successors whose survivors are not in destroyed.
func (c *cluster) checkSingleForcedSuccessor(destroyed []routing.NodeID) error {
	const epochVersionGap = 1_000_000
	type baseKey struct {
		partitionID routing.PartitionID
		sequence    uint64 // The version without the jumps of forced recoveries.
	}
	c.observeMachines()
	successors := map[baseKey]*routing.Config{}
	for _, config := range c.monitor.listForcedConfigs() {
		if slices.Contains(destroyed, config.Move.From) {
			continue
		}
		key := baseKey{config.PartitionID, config.Version - (config.Epoch-1)*epochVersionGap}
		if other := successors[key]; other != nil {
			return fmt.Errorf("the partition has forked into %v and %v", other, config)
		}
		successors[key] = config
	}
	return nil
}

// findFirstEpochSuccessor returns the node to which a move has taken the source on nodeID before any forced recovery, or nodeID.
func (m *monitor) findFirstEpochSuccessor(partitionID routing.PartitionID, nodeID routing.NodeID) routing.NodeID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, config := range m.configs {
		if config.PartitionID == partitionID && !config.WasForced() && config.FindSource(nodeID) == nil {
			return config.Move.To
		}
	}
	return nodeID
}

// requireKeptKeys requires each key that an intact source held at the disaster, and each that was acknowledged since.
func (f *disasterRun) requireKeptKeys() {
	expectedKeys := slices.Clone(f.laterKeys)
	events := f.trace.String()
	if slices.ContainsFunc(f.monitor.listForcedConfigs(), func(config *routing.Config) bool { // The command's reply, which says so too, may be lost.
		return regexp.MustCompile(`its survivor has failed to copy".* survivor=` + string(config.Move.From) + " ").MatchString(events)
	}) {
		f.monitor.countEvent("disaster run that may have given up writes")
		return
	}
	for _, nodeID := range slices.Sorted(maps.Keys(f.heldKeys)) {
		if !slices.Contains(f.damaged, f.monitor.findFirstEpochSuccessor(f.partitionID, nodeID)) {
			expectedKeys = append(expectedKeys, f.heldKeys[nodeID]...)
		}
	}
	reader := f.newClient(dispatch.Options{}, false)
	for _, key := range expectedKeys {
		found, err := reader.dispatcher.Get(f.t.Context(), mainBucket, key, dispatch.GetOptions{})
		require.NoError(f.t, err, "key %s, with damaged nodes %v", key, f.damaged)
		require.Equal(f.t, key, string(found.Body))
	}
	f.monitor.countEvent("disaster run with all keys checked")
}

func TestFixedSeedsWithDisasters(t *testing.T) {
	runFixedSeeds(t, 40, runOptions{disasterRate: 1},
		"recovery forced", "forced recovery lost to a concurrent one", "forced recovery refused for a silent node",
		"survivor destroyed during its rebuild", "disaster run with all keys checked")
}
