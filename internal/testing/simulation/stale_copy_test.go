package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The standby has had a head with a pending change (A3) for a long time. The next head arrives, and the origin is lost before
// the archive row that shows the change has arrived.
func TestForcedPromotionKeepsPendingChangeOfReplacedHead(t *testing.T) {
	runChange := func(name string, change func(writer versionClient, first object.Version) error, expectedCount int, expectedTags string) {
		t.Run(name, func(t *testing.T) {
			runSitePair(t, func(p *sitePair) {
				require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
				first := p.addVersion(100)
				p.addVersion(100)
				p.waitForCatchUp()
				rowKey := object.FormatArchiveKey(testKey, first)
				row, err := p.standby.newClientVia(time.Second).dispatcher.Export(p.t.Context(), mainBucket, wire.ExportRequest{BucketID: p.standby.partitionID, Key: rowKey})
				require.NoError(p.t, err)
				require.NoError(p.t, change(versionClient{p.origin.newClientVia(time.Second), mainBucket}, first))
				p.waitForCatchUp()
				p.waitForCatchUp()
				for _, source := range p.standby.getConfig().Sources { // As if the origin's coordinator had failed before it changed the row.
					p.standby.removeEntry(source.Address, rowKey)
					require.NoError(p.t, p.standby.getReplica(source.Address).Apply(p.standby.getConfig().Version, replica.Item{Entry: &row.Entry, Body: row.Body}))
				}
				rows := p.origin.network.dropMessages(matchRowExport())
				p.addVersion(100)
				p.origin.waitForCapture(rows)
				time.Sleep(time.Second)
				p.origin.network.dropMessages(matchStandby())
				_, err = p.admin.ForcePromotion(p.t.Context(), mainBucket)
				require.NoError(p.t, err)
				require.Len(p.t, p.listStandbyVersions(), expectedCount)
				found, err := p.standby.newClientVia(time.Second).dispatcher.GetVersion(p.t.Context(), mainBucket, testKey, wire.VersionSelector{ID: first}, dispatch.GetOptions{})
				if expectedTags == "" {
					require.Equal(p.t, wire.CodeNotFound, wire.GetCode(err))
					return
				}
				require.NoError(p.t, err)
				require.Equal(p.t, expectedTags, found.Entry.GetAttribute(object.TagsAttribute))
			})
		})
	}
	runChange("removal", func(writer versionClient, first object.Version) error { return writer.removeVersion(testKey, first) }, 2, "")
	runChange("tags", func(writer versionClient, first object.Version) error {
		return writer.tagVersion(testKey, first, "kept=true")
	}, 3, "kept=true")
}

// stopImportDuringFetch starts an import, and stops it while a fetch of testKey waits for the body, which takes 10 s.
func (s *scenario) stopImportDuringFetch() {
	store := s.newSimulatedStore(100, lowerKey, testKey)
	store.latency.Store(int64(10 * time.Second))
	s.startImport(s.t)
	_, _ = s.newClientVia(100*time.Millisecond).dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{}) // It times out.
	require.Positive(s.t, store.sentBytes.Load())
	_, err := s.newOperatorClient().StopImport(s.t.Context(), mainBucket)
	require.NoError(s.t, err)
}

func TestFetchOfStoppedImportStoresNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stopImportDuringFetch()
		time.Sleep(time.Minute)
		_, err := s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.Equal(s.t, wire.CodeNotFound, wire.GetCode(err))
	})
}

// An operator has named the wrong source, and starts again with another.
func TestFetchOfStoppedImportDoesNotReplaceObjectOfNextImport(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stopImportDuringFetch()
		store := s.newSimulatedStore(100, lowerKey, testKey)
		s.startImport(s.t)
		time.Sleep(time.Minute)
		s.finishImport(s.t, store)
		s.requireContents(store.contents[testKey])
	})
}

// The standby's node fences the origin during an import. Once detached, the origin must again fetch the keys that have not arrived.
func TestForcedPromotionKeepsImportOfOrigin(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		store := p.origin.newSimulatedStore(100, lowerKey, testKey, "last")
		p.origin.startImport(p.t)
		_, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		require.NoError(p.t, p.origin.newOperatorClient().DetachBucket(p.t.Context(), mainBucket))
		p.origin.requireContents(store.contents[testKey])
	})
}

// The worker of a deleted standby saves its cursor by the bucket's name, which a new standby has by then.
func TestNewStandbyIgnoresCursorOfDeletedOne(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		stale := p.findWorker()
		saves := p.standby.network.rejectMessages(matchRequests(wire.MethodToken, wire.MethodVersions), matchSender(stale.name))
		written := p.origin.putKey(testKey, 100)
		time.Sleep(time.Second)
		isolation := p.standby.network.holdMessages(matchCrossing(stale.name))
		require.NoError(p.t, p.admin.DetachBucket(p.t.Context(), mainBucket))
		_, err := p.standby.newClientVia(time.Second).dispatcher.Write(p.t.Context(), mainBucket, &object.Entry{Key: testKey, IsTombstone: true}, nil, dispatch.WriteOptions{})
		require.NoError(p.t, err)
		require.NoError(p.t, p.admin.DeleteBucket(p.t.Context(), mainBucket))
		watches := p.origin.network.dropMessages(matchStandby(), matchRequests(wire.MethodWatch))
		p.standby.replicateMainBucket(p.t)
		time.Sleep(observationTime)
		saves.releaseMessages()
		isolation.releaseMessages()
		time.Sleep(observationTime)
		p.standby.crashMachines(p.standby.names...)
		watches.releaseMessages()
		p.standby.healCluster()
		p.waitForCatchUp()
		p.standby.requireContents(written)
	})
}
