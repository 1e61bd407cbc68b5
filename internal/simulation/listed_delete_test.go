package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/knownbug"
)

// Only a has the tombstone, and c has never seen the key. The listings bypass the history, whose check would fail.
func TestListingDoesNotExposeTombstoneWithoutQuorum(t *testing.T) {
	var firstCount, secondCount int
	runScenario(t, func(s *scenario) {
		countKeysVia := func(coordinator, isolated string) int {
			defer s.isolateMachines(isolated).releaseMessages()
			page, err := s.newClientVia(3*time.Second, coordinator).dispatcher.List(s.t.Context(), mainBucket, dispatch.ListOptions{})
			require.NoError(s.t, err)
			return len(page.Items)
		}
		s.putOn("a", "b")
		s.writeOn(write{bucket: mainBucket, key: testKey}, "a")
		firstCount = countKeysVia("a", "b")
		secondCount = countKeysVia("b", "a")
	})
	knownbug.AllowFailure(t, "A listing can omit a key whose delete has not taken effect", func(t require.TestingT) {
		require.LessOrEqual(t, secondCount, firstCount, "the key returned without a write")
	})
}
