package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
)

// Only a has the tombstone, and c has never seen the key.
func TestListingDoesNotExposeTombstoneWithoutQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		options dispatch.ListOptions
		// hasSyncedTombstones makes the end of the feed shorter than the tombstones in the listed range.
		hasSyncedTombstones bool
	}{
		"key":               {},
		"common prefix":     {options: dispatch.ListOptions{Delimiter: testKey[1:2]}},
		"synced tombstones": {hasSyncedTombstones: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				countItemsVia := func(coordinator, isolated string) int {
					defer s.isolateMachines(isolated).releaseMessages()
					items, err := s.newClientVia(3*time.Second, coordinator).listObjects(mainBucket, test.options)
					require.NoError(s.t, err)
					return len(items)
				}
				if test.hasSyncedTombstones {
					s.addFillerRows("a", "b", "c")
					require.NoError(s.t, s.syncCopy("c", "a"))
				}
				s.putOn("a", "b")
				isolation := s.isolateMachines("c")
				s.writeOn(write{bucket: mainBucket, key: testKey}, "a")
				isolation.releaseMessages()
				require.Zero(s.t, countItemsVia("a", "b"))
				require.Zero(s.t, countItemsVia("b", "a"), "the key returned without a write")
			})
		})
	}
}
