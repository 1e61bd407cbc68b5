package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A new connection to a distant cluster takes several round trips.
func TestForcedPromotionWaitsForSlowAnswerOfOrigin(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.handOverToOtherStandby()
		answers := p.origin.network.holdMessages(matchHandover(adminapi.HandoverDescribe, true))
		time.AfterFunc(2*time.Second, answers.releaseMessages)
		_, err := p.admin.ForcePromotion(p.t.Context(), mainBucket)
		require.ErrorContains(p.t, err, "handed over to the other standby")
		require.Equal(p.t, routing.RoleStandby, p.standby.getRole())
	})
}

// The worker waits for the reply to its commit, so the abort opens the standby.
func TestAbortAfterCommitReturnsPromotedState(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		reply := p.origin.network.dropMessages(matchHandover(adminapi.HandoverCommit, true))
		p.startPromotion()
		p.origin.waitForCapture(reply)
		standby, err := p.admin.AbortPromotion(p.t.Context(), mainBucket)
		require.NoError(p.t, err)
		require.Equal(p.t, adminapi.StandbyPromoted, standby.State)
		p.requireHandedOver()
	})
}

// An import refuses the listings of a promotion's verification (R24), during which the worker copies nothing.
func TestImportOfOriginEndsPromotion(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		store := p.origin.newSimulatedStore(100, lowerKey, "last")
		listing := p.origin.network.holdMessages(matchStandby(), matchRequests(wire.MethodList))
		p.startPromotion()
		p.origin.waitForCapture(listing)
		p.origin.startImport(p.t)
		listing.releaseMessages()
		require.Contains(p.t, p.waitForState(adminapi.StandbyFollowing).PromotionError, "import that has not ended")

		_, err := p.admin.PromoteBucket(p.t.Context(), adminapi.PromoteRequest{Name: mainBucket})
		require.ErrorContains(p.t, err, "import that has not ended")
		written := p.origin.putKey(testKey, 100)
		p.waitForCatchUp()
		p.standby.requireContents(written)

		p.origin.finishImport(p.t, store)
		p.startPromotion()
		p.requireHandedOver(written, store.contents["last"])
	})
}
