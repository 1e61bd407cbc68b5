package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The sweeper has listed five versions, of which the rule expires the oldest two, and the first round of its delete is held.
func TestWritesAfterListingSpareOnlyVersionsThatAreNoLongerDue(t *testing.T) {
	for name, test := range map[string]struct {
		removedIndex, expiredCount int // A client deletes the version with removedIndex, unless that is negative.
	}{"new version": {-1, 2}, "delete of the successor": {1, 0}, "delete of a kept version": {3, 1}} {
		t.Run(name, func(t *testing.T) {
			runVersionScenario(t, func(s *scenario) {
				var ids []object.Version
				for range 5 {
					ids = append(ids, s.addVersion(s.newPut(testKey)))
				}
				s.setRules(lifecycle.Rule{NoncurrentDays: 1, KeptNoncurrentCount: 2})
				s.advanceClocks(2 * lifecycle.Day)
				reads := s.network.holdMessages(matchRequests(wire.MethodVersions), matchSender("a"), func(m *message) bool {
					return slices.ContainsFunc(m.decodeRequest().(*wire.VersionsRequest).Queries, func(query wire.VersionQuery) bool { return query.IsForToken })
				})
				waitForSweep := startCall(func() error { return s.sweepOn("a") })
				s.waitForCapture(reads)
				if test.removedIndex < 0 {
					ids = append(ids, s.addVersion(s.newPut(testKey), "b"))
				} else {
					require.NoError(s.t, s.newVersionClient("b").removeVersion(testKey, ids[test.removedIndex]))
					ids = slices.Delete(ids, test.removedIndex, test.removedIndex+1)
				}
				s.expectExpiry(ids[:test.expiredCount]...)
				reads.releaseMessages()
				require.NoError(s.t, waitForSweep())
				ids = ids[test.expiredCount:]
				slices.Reverse(ids)
				s.requireVersions(ids...)
			})
		})
	}
}
