package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// putOverReserve writes more bytes on holders than the reserve of another source takes.
func (s *scenario) putOverReserve(holders ...string) (written []*content) {
	for index := range 3 {
		key := fmt.Sprint(holders, index)
		written = append(written, s.writeOn(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 64<<10, false)}, holders...))
	}
	return written
}

// syncBallast lets the ballast of a and b grow with their stores, and makes it durable as a filesystem's journal would.
func (s *scenario) syncBallast() {
	time.Sleep(2 * time.Second)
	for _, name := range []string{"a", "b"} {
		for _, path := range []string{dataDirectory, dataDirectory + "/ballast"} {
			require.NoError(s.t, seglog.SyncDirectory(s.getMachine(name).getFilesystem(), path))
		}
	}
}

// rebootWithFullDisks cuts the power of the main bucket's machines, and leaves a and b only their ballast.
func (s *scenario) rebootWithFullDisks() {
	for _, name := range []string{"a", "b", "c"} {
		s.getMachine(name).diskFaults.isReserveUsed.Store(name != "c")
		s.getMachine(name).cutPower()
	}
	s.startMachines("a", "b", "c")
}

func (s *scenario) freeReserves() {
	s.getMachine("a").diskFaults.isReserveUsed.Store(false)
	s.getMachine("b").diskFaults.isReserveUsed.Store(false)
}

func TestFullSourcesRecoverWithoutWritesThatTheirPeersHold(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.freeReserves()
		expected := s.putOn("a", "b", "c")
		missed := append(s.putOverReserve("a", "c"), s.putOverReserve("b", "c")...)
		s.syncBallast()
		s.rebootWithFullDisks()
		s.waitForVoter("a")
		s.waitForVoter("b")
		s.requireRead(expected)
		s.freeReserves()
		s.healCluster()
		for _, written := range missed {
			s.requireHolder("a", written)
			s.requireHolder("b", written)
		}
	})
}

// After the restore of a, only c holds the write. It follows rows in the feed of c for which a and b have no space.
func TestFullSourcesRecoverWriteThatOnePeerHolds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.freeReserves()
		s.putOverReserve("a", "c")
		s.putOverReserve("b", "c")
		s.syncBallast()
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints)) // A source whose restore is proven needs space for every row.
		backup := s.getMachine("a").takeSnapshot()
		expected := s.putOn("a", "c")
		s.getMachine("a").restoreDisk(backup)
		s.rebootWithFullDisks()
		s.waitForVoter("a")
		s.waitForVoter("b")
		s.isolateMachines("c")
		s.freeReserves() // The read writes back to a source that has skipped the entry.
		time.Sleep(2 * time.Second)
		s.requireRead(expected, "a", "b")
	})
}

func TestFullSourcesRecoverWithoutSpaceForRepairs(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.freeReserves()
		expected, damaged := s.putOn("a", "b", "c"), s.putOverReserve("a", "b", "c")
		s.syncBallast()
		for _, name := range []string{"a", "b"} {
			s.getMachine(name).crashProcess()
			for _, written := range damaged {
				s.flipBodyBit(name, written.body)
			}
		}
		s.rebootWithFullDisks()
		s.waitForVoter("a")
		s.waitForVoter("b")
		s.requireRead(expected)
	})
}

func TestNodeStartsWithoutSpaceToRecordDamage(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.freeReserves()
		host, written := s.getMachine("a"), s.putOn("a", "b", "c")
		s.putOverReserve("a", "b", "c")
		host.cutPower()
		s.flipBodyBit("a", written.body)
		require.NoError(s.t, host.getFilesystem().RemoveAll(dataDirectory+"/ballast"))
		host.diskFaults.isReserveUsed.Store(true)
		s.startMachines("a")
		s.requireRead(written)
	})
}
