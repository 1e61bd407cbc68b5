package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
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

// The standby has the row of the second version, but not the head that admits it.
func TestVersionDeletedAfterForcedPromotionStaysDeleted(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.setOriginVersioning(routing.VersioningEnabled)
		first := p.addVersion(100)
		p.waitForCatchUp()
		outage := p.origin.network.rejectMessages(matchStandby())
		p.rejectChunkCopies(uncopiedSize)
		second := p.addVersion(100)
		p.addVersion(uncopiedSize)
		outage.releaseMessages()
		time.Sleep(time.Minute)
		caughtUpAt := p.forcePromotion()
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
