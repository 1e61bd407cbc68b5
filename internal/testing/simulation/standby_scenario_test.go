package simulation

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	originSecretKey = "secret key of the origin"
	// siteDelay is half the round trip between the clusters.
	siteDelay = 40 * time.Millisecond
)

// runTwoClusters is runInBubble for an origin and a standby's cluster, which simulate passes to setClusters before it starts a
// machine. The operations on both main buckets must form one linearizable history, so a test reads a standby only once that is current.
func runTwoClusters(t *testing.T, simulate func(t *testing.T, setClusters func(origin, standby *cluster))) {
	var second *cluster
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		defer func() {
			second.stopMachines()
			second.monitor.mutex.Lock()
			defer second.monitor.mutex.Unlock()
			first, moved := &second.origin.monitor.history, &second.monitor.history
			second.origin.monitor.mutex.Lock()
			defer second.origin.monitor.mutex.Unlock()
			moveItems(&moved.Operations, &first.Operations, func(operation history.Operation) bool { return operation.Bucket == mainBucket })
			moveItems(&moved.Listings, &first.Listings, func(listing history.Listing) bool { return listing.Bucket == mainBucket })
			moveItems(&second.monitor.versionOperations, &second.origin.monitor.versionOperations, func(history.VersionOperation) bool { return true })
		}()
		simulate(t, func(origin, standby *cluster) {
			setCluster(origin)
			second, standby.origin, standby.contents = standby, origin, origin.contents
			standby.clientCount.Store(1000)
			origin.network.getPathDelay = func(m *message) time.Duration {
				if matchStandby()(m) {
					return siteDelay
				}
				return 0
			}
		})
	})
	require.NoError(t, second.checkPromises(), "in the standby's cluster")
	require.NotContains(t, second.trace.String(), originSecretKey)
	if t.Failed() {
		t.Run("standby", func(t *testing.T) { saveTrace(t, second) })
	}
}

func moveItems[Item any](from, to *[]Item, isSelected func(Item) bool) {
	*to = append(*to, slices.DeleteFunc(slices.Clone(*from), func(item Item) bool { return !isSelected(item) })...)
	*from = slices.DeleteFunc(*from, isSelected)
}

// matchStandby selects the messages between the clusters, in the origin's network.
func matchStandby() filter {
	return func(m *message) bool {
		return strings.HasPrefix(m.from, standbyPrefix) || strings.HasPrefix(m.to, standbyPrefix)
	}
}

// matchRowExport selects the requests that read an archive row for a standby.
func matchRowExport() filter {
	return matchAll(matchRequests(wire.MethodExport), func(m *message) bool { return object.IsArchiveKey(m.decodeRequest().(*wire.ExportRequest).Key) })
}

// matchHandover selects the requests of step, or with isResponse their responses.
func matchHandover(step adminapi.HandoverStep, isResponse bool) filter {
	return func(m *message) bool {
		var request adminapi.HandoverRequest
		return m.request.Method == wire.MethodAdmin && (m.response != nil) == isResponse && json.Unmarshal(m.request.Body, &request) == nil && request.Step == step
	}
}

// matchRoleProposal selects the accept messages of the configs with role.
func matchRoleProposal(role routing.SiteRole) filter {
	return matchProposal(func(config *routing.Config) bool { return config.Settings.Site.Role == role })
}

func (c *cluster) newOperatorClient() *adminapi.Client {
	return adminapi.NewClient(&endpoint{network: c.network, name: "operator", principal: rpc.Principal{AccessKey: accessKeyID}}, c.names)
}

// replicateMainBucket makes the main bucket of c a standby of the origin's.
func (c *cluster) replicateMainBucket(t *testing.T) {
	request := adminapi.ReplicateRequest{Name: mainBucket, OriginName: mainBucket, Origin: clusterfile.File{AccessKey: accessKeyID, SecretKey: originSecretKey}}
	for _, name := range c.origin.names {
		request.Origin.Nodes = append(request.Origin.Nodes, clusterfile.Node{Address: name + portSuffix})
	}
	require.NoError(t, waitUntil(stepTimeout, func() error {
		_, err := c.newOperatorClient().ReplicateBucket(t.Context(), request)
		return err
	}))
	c.observeMachines()
}

// sitePair is a scripted interleaving on two clusters, each with the machines of runSplitScenario.
type sitePair struct {
	t               *testing.T
	origin, standby *scenario
	admin           *adminapi.Client // Of the standby's cluster.
}

// runSitePair runs script once the standby has caught up with its empty origin.
func runSitePair(t *testing.T, script func(*sitePair)) {
	runPreparedSitePair(t, func(*scenario) {}, script)
}

// runPreparedSitePair is runSitePair, and calls prepareOrigin before the replication starts.
func runPreparedSitePair(t *testing.T, prepareOrigin func(*scenario), script func(*sitePair)) {
	runTwoClusters(t, func(t *testing.T, setClusters func(origin, standby *cluster)) {
		p := &sitePair{t: t, standby: &scenario{t: t, cluster: newCluster(2, 9, node.Timing{DiscardGrace: time.Second})}}
		p.origin = startSizedScenario(t, func(origin *cluster) { setClusters(origin, p.standby.cluster) }, 12)
		prepareOrigin(p.origin)
		require.NoError(t, p.standby.createSystemBucket(systemNames))
		p.standby.replicateMainBucket(t)
		p.admin, p.standby.partitionID = p.standby.newOperatorClient(), p.standby.monitor.getNewestConfig(mainBucket).PartitionID
		p.waitForCatchUp()
		script(p)
	})
}

func (p *sitePair) waitForStandby(description string, isTrue func(*adminapi.Standby) bool) (standby *adminapi.Standby) {
	p.t.Helper()
	require.NoError(p.t, waitUntil(progressTimeout, func() (err error) {
		if standby, err = p.admin.GetStandby(p.t.Context(), mainBucket); err == nil && !isTrue(standby) {
			err = fmt.Errorf("expected that %s; the standby is %+v", description, standby)
		}
		return err
	}))
	return standby
}

func (p *sitePair) waitForCatchUp() *adminapi.Standby {
	p.t.Helper()
	now := time.Now()
	return p.waitForStandby("it catches up", func(standby *adminapi.Standby) bool { return standby.CaughtUpAt.After(now) })
}

func (p *sitePair) waitForState(state adminapi.StandbyState) *adminapi.Standby {
	p.t.Helper()
	return p.waitForStandby("it is "+string(state), func(standby *adminapi.Standby) bool { return standby.State == state })
}

func (p *sitePair) startPromotion() {
	p.t.Helper()
	_, err := p.admin.PromoteBucket(p.t.Context(), adminapi.PromoteRequest{Name: mainBucket})
	require.NoError(p.t, err)
}

// findWorker returns the machine that copies the standby.
func (p *sitePair) findWorker() (found *machine) {
	p.t.Helper()
	p.standby.waitForCheck(func() error {
		for _, found = range p.standby.machines {
			if running := found.getNode(); running != nil && len(running.Standbys.GetStatistics().LagByBucket) > 0 {
				return nil
			}
		}
		return errors.New("no node copies the standby")
	})
	return found
}

// listSpareNames returns the machines that hold neither the root of the main bucket nor the system bucket.
func (s *scenario) listSpareNames() []string {
	return slices.DeleteFunc(slices.Clone(s.names), func(name string) bool {
		return s.getConfig().FindSource(routing.NodeID(name)) != nil || slices.Contains(systemNames, name)
	})
}

func (s *scenario) getRole() routing.SiteRole { return s.getConfig().Settings.Site.Role }

func (s *scenario) putKey(key string, size int) *content {
	s.t.Helper()
	written := s.contents.createContent(key, size, false)
	require.NoError(s.t, s.newClient(dispatch.Options{}, false).writeObject(write{bucket: mainBucket, key: key, content: written}))
	return written
}

// requireContents requires that reads return the given contents.
func (s *scenario) requireContents(contents ...*content) {
	s.t.Helper()
	for _, expected := range contents {
		actual, err := s.newClient(dispatch.Options{}, false).getObject(mainBucket, expected.key, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.True(s.t, actual == expected, "key %q is not value %x", expected.key, expected.value)
	}
}

// requireWriteRefused requires that puts in both partitions of a split fail with code, and returns the last message.
func (s *scenario) requireWriteRefused(code wire.Code) string {
	var err error
	s.t.Helper()
	for _, key := range []string{lowerKey, testKey} {
		err = s.newClientVia(100 * time.Millisecond).writeObject(s.newPut(key))
		require.Equal(s.t, code, wire.GetCode(err), "the put returned %v", err)
	}
	return err.Error()
}

// requireHandedOver waits for the promotion, and requires that only the standby serves.
func (p *sitePair) requireHandedOver(contents ...*content) *adminapi.Standby {
	p.t.Helper()
	promoted := p.waitForState(adminapi.StandbyPromoted)
	p.standby.requireContents(contents...)
	require.Contains(p.t, p.origin.requireWriteRefused(wire.CodeWrongCluster), "has been handed over to bucket main at a,b,c")
	_, err := p.origin.readVia()
	require.Equal(p.t, wire.CodeWrongCluster, wire.GetCode(err))
	p.standby.requireContents(p.standby.putKey(testKey, 100))
	return promoted
}

// removeEntry deletes the row of key from the copy of the main bucket on name, without a tombstone.
func (s *scenario) removeEntry(name, key string) {
	sourceID := s.getReplica(name).GetSourceID()
	require.NoError(s.t, s.getMachine(name).getNode().Store.Update(func(transaction *storage.Transaction) error { return transaction.RemoveEntry(sourceID, key) }))
}
