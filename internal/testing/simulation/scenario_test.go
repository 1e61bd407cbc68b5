package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	testKey = "key"
	// stepTimeout bounds the wait for a step that must happen.
	stepTimeout = 15 * time.Second
	// commitTime covers the requests that an acknowledgement does not wait for, and the fsync of the entries.
	commitTime = 50 * time.Millisecond
	// observationTime is how long a scenario watches for a step that must not happen.
	observationTime = 5 * time.Second
)

var systemNames = []string{"f", "g", "h"}

// scenario is one scripted interleaving. The main bucket starts on a, b and c; d and e are spare; the system bucket is on
// f, g and h. Anti-entropy is blocked until healCluster, so that a copy holds only what the script sends to it. Besides
// the script's own assertions, every invariant and promise is checked.
type scenario struct {
	*cluster
	t           *testing.T
	partitionID routing.PartitionID
}

func runScenario(t *testing.T, script func(*scenario)) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) { script(startScenario(t, setCluster)) })
}

// runUnfinalizedScenario is runScenario with the formats of the previous release.
func runUnfinalizedScenario(t *testing.T, script func(*scenario)) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		script(startScenario(t, func(c *cluster) {
			c.isUnfinalized = true
			setCluster(c)
		}))
	})
}

// startScenario passes the cluster to setCluster, whose owner closes it.
func startScenario(t *testing.T, setCluster func(*cluster)) *scenario {
	return startSizedScenario(t, setCluster, 8)
}

func startSizedScenario(t *testing.T, setCluster func(*cluster), machineCount int) *scenario {
	s := &scenario{t: t, cluster: newCluster(1, machineCount, node.Timing{DiscardGrace: time.Second})}
	setCluster(s.cluster)
	s.removeFaults()
	s.waitForCheck(s.checkRunning)
	require.NoError(t, s.createSystemBucket(systemNames))
	config, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
	require.NoError(t, err)
	s.partitionID = config.PartitionID
	s.waitForCheck(s.checkSettled)
	s.waitForCheck(s.checkSessionsOpen)
	s.network.dropMessages(matchRequests(wire.MethodAnnounce))
	s.connectMachines("a", "b", "c")
	return s
}

// connectMachines opens the connections that announcements keep between the sources of a bucket. A new connection waits for
// a proof (R18), which takes seconds if a heartbeat happens to fall into an isolation.
func (s *scenario) connectMachines(names ...string) {
	var pings sync.WaitGroup
	for _, sender := range names {
		for _, receiver := range names {
			if sender != receiver {
				pings.Add(1)
				s.getMachine(sender).process.Load().endpoint.Send(s.getMachine(receiver).address, rpc.Request{Method: wire.MethodPing, Timeout: stepTimeout},
					func(_ rpc.Response, err error) {
						assert.NoError(s.t, err)
						pings.Done()
					})
			}
		}
	}
	pings.Wait()
}

func (s *scenario) waitForCheck(check func() error) {
	s.t.Helper()
	require.NoError(s.t, waitUntil(stepTimeout, check))
}

func (s *scenario) waitForCondition(description string, isTrue func() bool) {
	s.t.Helper()
	s.waitForCheck(func() error {
		if isTrue() {
			return nil
		}
		return fmt.Errorf("expected that %s; the newest config is %v%s", description, s.getConfig(), s.describeProgress(s.getConfig()))
	})
}

// waitForCapture also waits for the other messages of the same broadcast.
func (s *scenario) waitForCapture(expected *interceptor) {
	s.t.Helper()
	s.waitForCondition("a message is intercepted", expected.hasCaptured)
	time.Sleep(2 * baseLatency)
}

// healCluster ends all faults, and requires that the cluster settles.
func (s *scenario) healCluster() {
	s.t.Helper()
	s.removeFaults()
	s.waitForCheck(s.checkSettled)
}

// getConfig returns the newest config of the main bucket.
func (s *scenario) getConfig() *routing.Config {
	s.observeMachines()
	return s.monitor.getNewestByID(s.partitionID)
}

func (s *scenario) getReplica(name string) *replica.Replica {
	return s.getMachine(name).getNode().Replicas.GetReplica(s.partitionID)
}

func (s *scenario) startMachines(names ...string) { s.launchMachines((*machine).startProcess, names) }

// resumeMachines continues stopped nodes as if they had been paused, so that they vote without a recovery.
func (s *scenario) resumeMachines(names ...string) { s.launchMachines((*machine).resumeProcess, names) }

func (s *scenario) launchMachines(launch func(*machine), names []string) {
	for _, name := range names {
		launch(s.getMachine(name))
	}
	s.waitForCondition("the nodes run", func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return s.getMachine(name).getNode() == nil })
	})
}

func (s *scenario) waitForVoter(name string) {
	s.t.Helper()
	s.waitForCheck(func() error { return s.getMachine(name).checkVoter(s.getConfig()) })
}

// isolateMachines cuts names off from the other machines, but not from clients.
func (s *scenario) isolateMachines(names ...string) *interceptor {
	return s.network.rejectMessages(matchCrossing(names...), matchSender(s.names...), matchReceiver(s.names...))
}

// blockSyncs rejects the requests by which puller copies the main bucket from sources.
func (s *scenario) blockSyncs(puller string, sources ...string) *interceptor {
	return s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodVerify), matchSender(puller), matchReceiver(sources...), matchBucket(s.partitionID))
}

func (s *scenario) blockDirectoryWrites() *interceptor {
	return s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID))
}

// blockDirectoryFeed keeps names from learning of configs through their copies of the directory.
func (s *scenario) blockDirectoryFeed(names ...string) *interceptor {
	return s.network.rejectMessages(matchRequests(wire.MethodFeed), matchSender(names...), matchBucket(routing.SystemBucketID))
}

// matchFirst selects only the first message that passes the filters before it.
func matchFirst() filter {
	var firstID atomic.Uint64
	return func(m *message) bool { return firstID.CompareAndSwap(0, m.id) }
}

// matchProposal selects the accept messages of the configs that satisfy isMatch.
func matchProposal(isMatch func(*routing.Config) bool) filter {
	return matchAll(matchRequests(wire.MethodConfigPaxos), func(m *message) bool {
		return m.isAccept() && isMatch(m.decodeRequest().(*wire.ConfigPaxosRequest).Value)
	})
}

// newClientVia returns a client that reaches only coordinators, or every node if there are none.
func (s *scenario) newClientVia(timeout time.Duration, coordinators ...string) *client {
	created := s.newClient(dispatch.Options{Timeout: timeout}, true)
	if len(coordinators) > 0 {
		created.dispatcher.AdvanceConfig(s.getReplica(coordinators[0]).GetConfig())
		s.network.rejectMessages(matchSender(created.name), func(m *message) bool { return !slices.Contains(coordinators, m.to) })
	}
	return created
}

func (s *scenario) newPut(key string) write {
	return write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 100, false)}
}

// writeOn lets the write reach only holders, the first of which coordinates it. With one holder its outcome is unknown,
// and its value is only accepted.
func (s *scenario) writeOn(w write, holders ...string) *content {
	s.t.Helper()
	block := s.network.dropMessages(matchValues(), matchBucket(s.partitionID), func(m *message) bool { return !slices.Contains(holders, m.to) })
	defer block.releaseMessages()
	if err := s.newClientVia(200*time.Millisecond, holders[0]).writeObject(w); len(holders) == 1 {
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(err), "write to one copy: %v", err)
	} else {
		require.NoError(s.t, err)
	}
	time.Sleep(commitTime)
	return w.content
}

// writeCommittedOn lets every reachable source accept the write, and only committer, its coordinator, learn that it is chosen.
func (s *scenario) writeCommittedOn(w write, committer string) *content {
	s.t.Helper()
	defer s.network.dropMessages(matchRequests(wire.MethodCommit), matchSender(committer)).releaseMessages()
	require.NoError(s.t, s.newClientVia(200*time.Millisecond, committer).writeObject(w))
	time.Sleep(commitTime)
	return w.content
}

func (s *scenario) putOn(holders ...string) *content {
	s.t.Helper()
	return s.writeOn(s.newPut(testKey), holders...)
}

// readVia reads testKey through coordinators, or through any node if there are none.
func (s *scenario) readVia(coordinators ...string) (*content, error) {
	return s.newClientVia(time.Second, coordinators...).getObject(mainBucket, testKey, dispatch.GetOptions{})
}

// requireRead requires that a read returns expected, which is nil for an absent key.
func (s *scenario) requireRead(expected *content, coordinators ...string) {
	s.t.Helper()
	actual, err := s.readVia(coordinators...)
	require.NoError(s.t, err)
	require.True(s.t, actual == expected, "the read returned %+v, expected %+v", actual, expected)
}

func (s *scenario) requireReadRefused(coordinators ...string) {
	s.t.Helper()
	actual, err := s.readVia(coordinators...)
	require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "the read returned %+v and %v", actual, err)
}

// requireHolder requires that the copy on name holds exactly expected.
func (s *scenario) requireHolder(name string, expected *content) {
	s.t.Helper()
	stored, err := s.getMachine(name).getNode().Store.GetEntry(s.getReplica(name).GetSourceID(), expected.key)
	require.NoError(s.t, err)
	require.Equal(s.t, expected.md5, stored.MD5, "the entry on node %s", name)
}

func (s *scenario) beginMove(from, to string) *routing.Config {
	s.t.Helper()
	config, err := s.startMove("e", s.partitionID, from, to, 0)
	require.NoError(s.t, err)
	return config
}

// waitForSources waits for a config that is not moving, and whose sources are on the machines in names, in order.
func (s *scenario) waitForSources(names string) {
	s.t.Helper()
	s.waitForCondition("the sources are "+names, func() bool { return formatSources(s.getConfig()) == names && !s.getConfig().IsMoving() })
}

func formatSources(config *routing.Config) string {
	var names strings.Builder
	for _, source := range config.Sources {
		names.WriteString(source.Address)
	}
	return names.String()
}

// proposeLabel proposes a config that differs from its predecessor only by label.
func (s *scenario) proposeLabel(via, label string) (*routing.Config, error) {
	return s.proposeConfig(via, s.partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
		successor := current.CreateSuccessor()
		successor.Settings.CORS = label
		return successor, nil
	})
}

// addFillerRows stores more tombstones on names than one page of a feed holds.
func (s *scenario) addFillerRows(names ...string) {
	items := make([]replica.Item, 3200)
	for index := range items {
		items[index].Entry = &object.Entry{Key: fmt.Sprintf("filler/%04d", index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
	}
	for _, name := range names {
		require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, items...))
	}
}

// syncCopy makes puller apply the feed of source (R8).
func (s *scenario) syncCopy(puller, source string) error {
	return s.runCommand(puller, func(ctx context.Context, running *node.Node) error {
		config := s.getReplica(puller).GetConfig()
		_, err := running.Puller.Sync(ctx, s.getReplica(puller), config, config.FindIndex(routing.NodeID(source)))
		return err
	})
}

// startCall runs call in the background, and returns a function that waits for its result.
func startCall(call func() error) (wait func() error) {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return func() error {
		select {
		case err := <-result:
			return err
		case <-time.After(stepTimeout):
			return errors.New("the call has not returned")
		}
	}
}

// listStoppedSources returns the stopped nodes among the sources of the partition's newest config.
func (s *scenario) listStoppedSources(partitionID routing.PartitionID) []routing.NodeID {
	config := s.monitor.getNewestByID(partitionID)
	return slices.DeleteFunc(s.listStoppedNodes(), func(nodeID routing.NodeID) bool {
		return config.FindSource(nodeID) == nil
	})
}
