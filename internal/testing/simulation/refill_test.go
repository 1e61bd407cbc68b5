package simulation

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// addTombstones stores count tombstones under prefix on names.
func (s *scenario) addTombstones(prefix string, count int, names ...string) {
	items := make([]replica.Item, count)
	for index := range items {
		items[index].Entry = &object.Entry{Key: fmt.Sprintf("%s/%05d", prefix, index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
	}
	for _, name := range names {
		require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, items...))
	}
	s.setUpWriteCount.Add(1)
}

// countFeedRows counts the rows of the main bucket's feed that source sends, until the next removal of all faults.
func (s *scenario) countFeedRows(source string) *atomic.Int64 {
	rowCount := new(atomic.Int64)
	s.network.dropMessages(matchSender(source), matchBucket(s.partitionID), func(m *message) bool {
		var page wire.FeedReply
		if m.response != nil && m.request.Method == wire.MethodFeed {
			if _, err := wire.DecodeResponse(*m.response, &page); err == nil {
				rowCount.Add(int64(len(page.Rows)))
			}
		}
		return false
	})
	return rowCount
}

// The peers of a copy that is filled do not read its rows back, during the fill or afterwards. They still get the write
// that only it holds, which also keeps the fingerprints apart, as writes in flight do.
func TestPeersDoNotCompareTheRowsOfAFilledCopy(t *testing.T) {
	const rowCount = 10_000
	for filled, startFill := range map[string]func(*scenario){
		"a": func(s *scenario) {
			s.getMachine("a").wipeDisk()
			s.startMachines("a")
			s.waitForRecovering("a")
		},
		"d": func(s *scenario) { s.beginMove("a", "d") },
	} {
		t.Run(filled, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.addTombstones("old", rowCount, "a", "b", "c")
				s.healCluster()
				time.Sleep(observationTime)
				sentCount, fill := s.countFeedRows(filled), s.blockSyncs(filled, "a", "b", "c")
				startFill(s)
				end := s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchBucket(s.partitionID))
				fill.releaseMessages()
				s.waitForCapture(end)
				s.addTombstones("only", 1, filled)
				time.Sleep(observationTime)
				end.releaseMessages()
				s.waitForCheck(s.checkSettled)
				s.waitForCondition("b matches the filled copy", func() bool {
					return s.getReplica(filled).GetSummary().Fingerprint == s.getReplica("b").GetSummary().Fingerprint
				})
				require.Less(t, sentCount.Load(), int64(rowCount/100))
			})
		})
	}
}

// a imports rows that only b holds. c must get them from a's feed unless it has synced from b since b stored them.
func TestFeedOmitsOnlyRowsThatThePullerHasSynced(t *testing.T) {
	for name, prepare := range map[string]func(*scenario){
		"older cursor": func(*scenario) {},
		"cursor of a page that is not the end": func(s *scenario) {
			s.addFillerRows("b")
			s.network.rejectMessages(matchRequests(wire.MethodFeed), matchSender("c"), matchReceiver("b"), matchBucket(s.partitionID),
				func(m *message) bool { return m.decodeRequest().(*wire.FeedRequest).Cursor.Sequence > 3000 })
			require.NoError(s.t, s.syncCopy("a", "b"))
			// The overwrite moves one of the rows that a has imported behind the filler rows.
			overwrite := &object.Entry{Key: "new/00000", Version: object.Version{Timestamp: 2}, IsTombstone: true}
			require.NoError(s.t, s.getReplica("b").Apply(s.getConfig().Version, replica.Item{Entry: overwrite}))
			require.Error(s.t, s.syncCopy("c", "b"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.addTombstones("old", 100, "b")
				require.NoError(t, s.syncCopy("c", "b"))
				s.addTombstones("new", 100, "b")
				require.NoError(t, s.syncCopy("a", "b"))
				prepare(s)
				require.NoError(t, s.syncCopy("c", "a"))
				require.Equal(t, s.getReplica("a").GetSummary().Fingerprint, s.getReplica("c").GetSummary().Fingerprint)
			})
		})
	}
}

// A write is on a and b. b stays down, so a cannot finish its recovery after a reboot, and c must get the write from it.
func TestPeerPullsFromRebootedCopyThatIsRecovering(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		s.blockSyncs("a", "b")
		s.getMachine("a").cutPower()
		s.startMachines("a")
		s.waitForRecovering("a")
		s.getMachine("b").crashProcess()
		s.network.removeFaults()
		time.Sleep(observationTime)
		require.True(t, s.getConfig().FindSource("a").IsRecovering)
		s.requireHolder("c", written)
	})
}
