package simulation

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var errChangeFound = errors.New("the watch has reported a change")

// readFirstChange returns the first change of a watch from the beginning. onRetry may be nil.
func (s *scenario) readFirstChange(onRetry func(error)) (found wire.Change) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), stepTimeout)
	defer cancel()
	options := watch.Options{Bucket: mainBucket, IsFromBeginning: true, OnRetry: onRetry}
	require.ErrorIs(s.t, watch.Run(ctx, s.newClientVia(time.Second).dispatcher, options, func(batch watch.Batch) error {
		if len(batch.Changes) == 0 {
			return nil
		}
		found = batch.Changes[0]
		return errChangeFound
	}), errChangeFound)
	return found
}

func TestWatchThatStartsDuringOutageRetries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putKey(testKey, 100)
		var hasRetried atomic.Bool
		s.network.rejectMessages(matchRequests(wire.MethodLookup), func(*message) bool { return !hasRetried.Load() })
		require.Equal(s.t, testKey, s.readFirstChange(func(error) { hasRetried.Store(true) }).Key)
		require.True(s.t, hasRetried.Load())
	})
}

// R21
func TestChangeNamesTheWriteThatMadeItsVersionCurrent(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		versions := s.newVersionClient()
		oldest, older, newest := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey))
		require.NoError(s.t, versions.tagVersion(testKey, newest, "scan=clean"))
		require.Equal(s.t, newest, s.readFirstChange(nil).CurrentSince)
		require.NoError(s.t, versions.removeVersion(testKey, oldest))
		require.Equal(s.t, newest, s.readFirstChange(nil).CurrentSince)

		require.NoError(s.t, versions.removeVersion(testKey, newest))
		promotion := s.readFirstChange(nil)
		require.Zero(s.t, promotion.CurrentSince)
		require.NoError(s.t, versions.tagVersion(testKey, older, "scan=clean"))
		require.Equal(s.t, promotion.Version, s.readFirstChange(nil).CurrentSince)
	})
}

func (s *scenario) recreateMainBucket() *routing.Config {
	require.NoError(s.t, s.deleteBucket("e", s.partitionID))
	recreated, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
	require.NoError(s.t, err)
	s.partitionID = recreated.PartitionID
	return recreated
}

func TestRecreationIsCountedOnlyAfterFinalization(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) { require.Zero(s.t, s.recreateMainBucket().Settings.Site.RecreationCount) })
}

func TestStandbyKeepsRecreationCountOfOrigin(t *testing.T) {
	runTwoClusters(t, func(t *testing.T, setClusters func(origin, standby *cluster)) {
		p := &sitePair{t: t, standby: &scenario{t: t, cluster: newCluster(2, 9, node.Timing{DiscardGrace: time.Second})}}
		p.origin = startSizedScenario(t, func(origin *cluster) { setClusters(origin, p.standby.cluster) }, 8)
		p.origin.recreateMainBucket()
		require.EqualValues(t, 2, p.origin.recreateMainBucket().Settings.Site.RecreationCount)
		require.NoError(t, p.standby.createSystemBucket(systemNames))
		p.standby.replicateMainBucket(t)
		p.admin, p.standby.partitionID = p.standby.newOperatorClient(), p.standby.monitor.getNewestConfig(mainBucket).PartitionID
		p.waitForCatchUp()
		p.startPromotion()
		p.waitForState(adminapi.StandbyPromoted)
		require.EqualValues(t, 2, p.standby.getConfig().Settings.Site.RecreationCount)
	})
}

// The nodes that may deliver the events cannot reach the system bucket, until one has held an event for 2 s.
func TestWebhookWaitsForSystemBucket(t *testing.T) {
	paths := make(chan string, 1000)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), "second-key") {
			paths <- request.URL.Path
		} else {
			paths <- "first"
		}
	}))
	t.Cleanup(receiver.Close)
	s := startGatewayScenario(t)
	setURL := func(path string) {
		_, err := s.newAdminVia("e").SetWebhook(t.Context(), "receiver", receiver.URL+path)
		require.NoError(t, err)
	}
	setURL("/original")
	require.NoError(t, s.getMachine("e").getNode().Webhooks.ReplaceRules(t.Context(), s.getConfig(),
		[]webhook.Rule{{ID: "all", TargetName: "receiver", Events: []string{"s3:ObjectCreated:*"}}}))
	s.putKey("first-key", 100)
	s.waitForCondition("the first event has arrived", func() bool { return len(paths) > 0 })

	outage := s.network.rejectMessages(matchSender("a", "b", "c"), matchBucket(routing.SystemBucketID))
	setURL("/replacement")
	s.putKey("second-key", 100)
	s.waitForCondition("a worker has had the event for 2 s", func() bool {
		return slices.ContainsFunc([]string{"a", "b", "c"}, func(name string) bool {
			return s.getMachine(name).getNode().Webhooks.GetStatistics().LagByTarget["receiver"] > 2*time.Second
		})
	})
	outage.releaseMessages()
	path := "first"
	s.waitForCondition("the second event has arrived", func() bool {
		for path == "first" && len(paths) > 0 {
			path = <-paths
		}
		return path != "first"
	})
	require.Equal(t, "/replacement", path)
}
