package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// Another standby has been forced, and this one cannot tell its silent origin from a destroyed one.
func TestSecondStandbyOfSilentOriginIsNotForced(t *testing.T) {
	var role routing.SiteRole
	runSitePair(t, func(p *sitePair) {
		p.origin.network.dropMessages(matchStandby())
		p.handOverToOtherStandby()
		_, _ = p.admin.ForcePromotion(p.t.Context(), mainBucket) // The role shows the result.
		role = p.standby.getRole()
	})
	knownbug.ExpectFailure(t, "Two standbys that are both forced while their origin does not answer both become primary", func(t require.TestingT) {
		require.Equal(t, routing.RoleStandby, role)
	})
}
