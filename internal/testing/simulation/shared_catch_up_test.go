package simulation

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The first child source asks e for its evidence while e's own catch-up is in progress.
func TestSlowChildSourceCatchesUpOncePerStep(t *testing.T) {
	var pageCount atomic.Int32
	isSlow := matchAll(matchRequests(wire.MethodFeed), matchSender("e"), func(m *message) bool { return !matchBucket(routing.SystemBucketID)(m) })
	runWithSlowRequests(t, isSlow, func(s *scenario) {
		s.network.dropMessages(isSlow, func(*message) bool {
			pageCount.Add(1)
			return false
		})
		joint := s.network.holdMessages(matchSplitProposal(routing.SplitJoint))
		s.beginSplit(splitPoint, "dei")
		s.waitForCapture(joint)
		require.EqualValues(s.t, 2, pageCount.Load(), "expected one feed page from each of two sources")
	})
}
