package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The entry of a chunked write reaches only a, where a chunk is then damaged. The other copies of that chunk have expired.
func TestEntryOfDamagedSoleChunkIsRolledBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, partial := s.putOn("a", "b", "c"), s.newPut(testKey)
		partial.isChunked = true
		s.writeTimestampedOn(partial, "a")
		s.getMachine("a").crashProcess()
		time.Sleep(object.BlobLifetime + time.Minute)
		require.Zero(s.t, s.sumUnreferencedBytes("b", "c"))
		s.corruptBody("a", partial.content.splitBody()[0])
		s.healCluster()
		s.requireHolder("a", written)
	})
}

func TestDamagedObjectDoesNotStallForcedRecovery(t *testing.T) {
	for name, isChunked := range map[string]bool{"inline": false, "chunked": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				put := s.newPut(testKey)
				put.isChunked = isChunked
				s.writeOn(put, "a", "b", "c")
				// The scrubber starts at a random time, and c must not repair the body while b still has it.
				repairs := s.network.rejectMessages(matchRequests(wire.MethodBackfill, wire.MethodBackfillChunk), matchSender("c"), matchBucket(s.partitionID))
				s.corruptBody("c", put.content.splitBody()[0])
				s.loseTwoDisks(false)
				repairs.releaseMessages()
				require.NoError(s.t, s.forceRecovery("c", "d", "e"))
				s.waitForSources("cde")
				s.requireReadRefused()
				stored, err := s.getMachine("d").getNode().Store.GetEntry(s.getReplica("d").GetSourceID(), testKey)
				require.NoError(s.t, err)
				require.True(s.t, stored.IsDamaged)
				s.requireRead(s.putOn("c", "d", "e"))
				s.healCluster()
			})
		})
	}
}

// a and b are restored and rebooted. c lacks the last write, but has read their feeds since the backups.
func TestTwoRestoredDisksBlockBucket(t *testing.T) {
	for name, isWiped := range map[string]bool{"both restored": false, "one wiped": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				a, b := s.getMachine("a"), s.getMachine("b")
				first, second := a.takeSnapshot(), b.takeSnapshot()
				s.putOn("a", "b", "c")
				require.NoError(s.t, s.syncCopy("c", "a"))
				require.NoError(s.t, s.syncCopy("c", "b"))
				isolation := s.isolateMachines("c")
				s.putOn("a", "b")
				a.restoreDisk(first)
				if b.restoreDisk(second); isWiped {
					b.wipeDisk()
				}
				a.cutPower()
				b.cutPower()
				isolation.releaseMessages()
				s.startMachines("a", "b")
				time.Sleep(observationTime)
				s.requireReadRefused()
			})
		})
	}
}
