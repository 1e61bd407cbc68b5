package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// uncopiedSize is that of an object whose chunks the standby cannot copy.
const uncopiedSize = 400000

func (p *sitePair) addPromotedVersion() object.Version {
	id, err := versionClient{p.standby.newClientVia(time.Second), mainBucket}.addVersion(
		write{bucket: mainBucket, key: testKey, content: p.origin.contents.createContent(testKey, 100, false)})
	require.NoError(p.t, err)
	return id
}

// promoteWithUnadmittedRow forces the promotion while the standby has the row of second, but not the head that admits it.
func (p *sitePair) promoteWithUnadmittedRow() (first, second object.Version, caughtUpAt time.Time) {
	p.setOriginVersioning(routing.VersioningEnabled)
	first = p.addVersion(100)
	p.waitForCatchUp()
	outage := p.origin.network.rejectMessages(matchStandby())
	p.rejectChunkCopies(uncopiedSize)
	second = p.addVersion(100)
	p.addVersion(uncopiedSize)
	outage.releaseMessages()
	time.Sleep(time.Minute)
	return first, second, p.forcePromotion()
}

func TestVersionDeletedAfterForcedPromotionStaysDeleted(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		first, second, caughtUpAt := p.promoteWithUnadmittedRow()
		require.NoError(p.t, versionClient{p.standby.newClientVia(time.Second), mainBucket}.removeVersion(testKey, second))
		require.Equal(p.t, []object.Version{p.addPromotedVersion(), first}, p.listVersionsCopiedBy(caughtUpAt))
	})
}

// The origin has deleted the standby's current version, and the head that follows waits for a large row.
func TestCurrentVersionOfForcedPromotionSurvivesNextPut(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.setOriginVersioning(routing.VersioningEnabled)
		first := p.addVersion(100)
		p.waitForCatchUp()
		outage := p.origin.network.rejectMessages(matchStandby())
		p.rejectChunkCopies(uncopiedSize)
		p.addVersion(uncopiedSize)
		require.NoError(p.t, versionClient{p.origin.newClientVia(time.Second), mainBucket}.removeVersion(testKey, first))
		p.addVersion(100)
		outage.releaseMessages()
		time.Sleep(time.Minute + wire.MaxChangeWait)
		caughtUpAt := p.forcePromotion()
		later := p.addPromotedVersion()
		require.Equal(p.t, []object.Version{later, first}, p.listVersionsCopiedBy(caughtUpAt))
	})
}

func TestVersionThatForcedPromotionHasLostStaysLost(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		first, _, caughtUpAt := p.promoteWithUnadmittedRow()
		require.Equal(p.t, []object.Version{first}, p.listVersionsCopiedBy(caughtUpAt))
		require.Equal(p.t, []object.Version{p.addPromotedVersion(), first}, p.listVersionsCopiedBy(caughtUpAt))
	})
}

// stopCopying enables versioning, and cuts the standby off once it has copied versionCount versions, whose IDs it returns.
func (p *sitePair) stopCopying(versionCount int) (ids []object.Version) {
	p.setOriginVersioning(routing.VersioningEnabled)
	for range versionCount {
		ids = append(ids, p.addVersion(100))
	}
	p.waitForCatchUp()
	p.origin.network.dropMessages(matchStandby())
	return ids
}

// copyOriginEntry stores the origin's entry of key on the standby's sources, as an interrupted copy can.
func (p *sitePair) copyOriginEntry(key string) {
	found, err := p.origin.newClientVia(time.Second).dispatcher.Export(p.t.Context(), mainBucket, wire.ExportRequest{BucketID: p.origin.partitionID, Key: key})
	require.NoError(p.t, err)
	config := p.standby.getConfig()
	for _, source := range config.Sources {
		require.NoError(p.t, p.standby.getReplica(string(source.NodeID)).Apply(config.Version, replica.Item{Entry: &found.Entry, Body: found.Body}))
	}
}

func TestFirstVersionThatForcedPromotionHasLostStaysLost(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.stopCopying(0)
		lost := p.addVersion(100)
		p.addVersion(100)
		p.copyOriginEntry(object.FormatArchiveKey(testKey, lost))
		caughtUpAt := p.forcePromotion()
		require.Empty(p.t, p.listVersionsCopiedBy(caughtUpAt))
		older, newer := p.addPromotedVersion(), p.addPromotedVersion() // Only the second head has noncurrent versions.
		require.Equal(p.t, []object.Version{newer, older}, p.listVersionsCopiedBy(caughtUpAt))
	})
}

func TestTagsThatForcedPromotionHasLostStayLost(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		selector := wire.VersionSelector{ID: p.stopCopying(1)[0]}
		_, err := p.origin.newClientVia(time.Second).dispatcher.TagVersion(p.t.Context(), mainBucket, testKey, selector, "lost=yes", nil)
		require.NoError(p.t, err)
		p.addVersion(100)
		p.copyOriginEntry(object.FormatArchiveKey(testKey, selector.ID))
		caughtUpAt := p.forcePromotion()
		require.Equal(p.t, []object.Version{p.addPromotedVersion(), selector.ID}, p.listVersionsCopiedBy(caughtUpAt))
		found, err := p.standby.newClientVia(time.Second).dispatcher.GetVersion(p.t.Context(), mainBucket, testKey, selector, dispatch.GetOptions{})
		require.NoError(p.t, err)
		require.Empty(p.t, found.Entry.GetAttribute(object.TagsAttribute))
	})
}

// A slow put has read the first head when an interrupted copy of the third appears, and another put builds on that.
func TestSlowPutKeepsVersionsThatLateCopyHasAdmitted(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		first, second, third := p.stopCopying(1)[0], p.addVersion(100), p.addVersion(100)
		p.copyOriginEntry(object.FormatArchiveKey(testKey, second))
		caughtUpAt := p.forcePromotion()
		sources := p.standby.getConfig().Sources
		addVersionVia := func(source routing.Source) (object.Version, error) {
			return versionClient{p.standby.newClientVia(stepTimeout, string(source.NodeID)), mainBucket}.addVersion(
				write{bucket: mainBucket, key: testKey, content: p.origin.contents.createContent(testKey, 100, false)})
		}
		scan := p.standby.network.holdMessages(matchSender(string(sources[0].NodeID)), matchRequests(wire.MethodScan), matchBucket(p.standby.partitionID))
		var slow object.Version
		waitForSlowPut := startCall(func() (err error) {
			slow, err = addVersionVia(sources[0])
			return err
		})
		p.standby.waitForCapture(scan)
		p.copyOriginEntry(testKey)
		fast, err := addVersionVia(sources[1])
		require.NoError(p.t, err)
		scan.releaseMessages()
		require.NoError(p.t, waitForSlowPut())
		require.Equal(p.t, []object.Version{slow, fast, third, second, first}, p.listVersionsCopiedBy(caughtUpAt))
	})
}

func TestPutAfterHandoverScansNoRows(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.setOriginVersioning(routing.VersioningEnabled)
		p.startPromotion()
		p.waitForState(adminapi.StandbyPromoted)
		p.standby.network.rejectMessages(matchRequests(wire.MethodScan), matchBucket(p.standby.partitionID))
		p.addPromotedVersion()
	})
}

// The origin's forced recovery may have left a row above its key's head. The standby copies that row too.
func TestHandoverKeepsLostVersionOfOriginLost(t *testing.T) {
	runPreparedSitePair(t, func(origin *scenario) {
		_, err := origin.runConfigCommand("e", func(ctx context.Context, running *node.Node) (*routing.Config, error) {
			return running.Reconfigurer.Propose(ctx, origin.partitionID, func(current *routing.Config) (*routing.Config, error) {
				if current.WasForced() {
					return nil, nil
				}
				return current.RaiseEpoch(), nil
			})
		})
		require.NoError(origin.t, err)
	}, func(p *sitePair) {
		p.setOriginVersioning(routing.VersioningEnabled)
		first := p.addVersion(100)
		p.startPromotion()
		p.waitForState(adminapi.StandbyPromoted)
		found, err := p.standby.newClientVia(time.Second).dispatcher.Get(p.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(p.t, err)
		lost := found.Entry
		lost.Version = first.GetSuccessor()
		lost.Attributes = object.SetAttribute(lost.Attributes, object.VersionStateAttribute, (&object.VersionState{ID: lost.Version}).Encode())
		config := p.standby.getConfig()
		for _, source := range config.Sources {
			require.NoError(p.t, p.standby.getReplica(string(source.NodeID)).Apply(config.Version, replica.Item{Entry: object.CreateArchiveRow(&lost), Body: found.Body}))
		}
		require.Equal(p.t, []object.Version{p.addPromotedVersion(), first}, p.listVersionsCopiedBy(time.Now()))
	})
}
