package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R2: a proposer that has forgotten its round has Y chosen while its earlier accept messages for X are still in flight.
// Nobody else learns of Y, so the next proposer must find it in the acceptors.
func TestDelayedAcceptCannotReplaceChosenConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		delayed := s.network.holdMessages(matchProposal(func(config *routing.Config) bool { return config.Settings.CORS == "X" }))
		go s.proposeLabel("d", "X") //nolint:errcheck // The proposer crashes.
		s.waitForCapture(delayed)
		s.getMachine("d").crashProcess()
		s.startMachines("d")

		s.blockDirectoryWrites()
		s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig), matchSender("d"))
		chosen, err := s.proposeLabel("d", "Y")
		require.NoError(s.t, err)
		s.getMachine("d").crashProcess()
		delayed.releaseMessages()
		time.Sleep(100 * time.Millisecond)

		next, err := s.proposeLabel("e", "Z")
		require.NoError(s.t, err)
		require.Equal(s.t, chosen.Version+1, next.Version)
	})
}

// R2: the proposer has a config chosen, and loses its disk before anyone else has learned of it.
func TestAcceptorsFinishProposalOfLostProposer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockDirectoryWrites()
		s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig), matchSender("d"))
		chosen, err := s.proposeLabel("d", "Y")
		require.NoError(s.t, err)
		s.getMachine("d").crashProcess()

		time.Sleep(20 * time.Second)
		require.Equal(s.t, chosen, s.getReplica("a").GetConfig())
	})
}

// R2: both operators pass the prepare phase's start before either proposal is accepted.
func TestRacingMovesGetOneSuccessor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		proposals := s.network.holdMessages(matchRequests(wire.MethodConfigPaxos))
		time.AfterFunc(100*time.Millisecond, proposals.releaseMessages)
		startMove := func(from, to string) func() error {
			return startCall(func() error {
				_, err := s.startMove(to, s.partitionID, from, to, time.Hour)
				return err
			})
		}
		waitForFirst, waitForSecond := startMove("a", "d"), startMove("b", "e")
		first, second := waitForFirst(), waitForSecond()
		if first != nil {
			first, second = second, first
		}
		require.NoError(s.t, first)
		require.ErrorIs(s.t, second, routing.ErrMoveInProgress)
	})
}

// R13: the emptiness check has passed, and a write arrives before the deletion is chosen.
func TestSealRefusesWriteBeforeDeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deletion := s.network.holdMessages(matchProposal(func(config *routing.Config) bool { return config.Status == routing.StatusDeleted }))
		waitForDeletion := startCall(func() error { return s.deleteBucket("e", s.partitionID) })
		s.waitForCapture(deletion)
		err := s.newClientVia(200 * time.Millisecond).writeObject(s.newPut(testKey))
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		deletion.releaseMessages()
		require.NoError(s.t, waitForDeletion())

		created, err := s.createBucket("d", mainBucket, []string{"a", "b", "d"})
		require.NoError(s.t, err)
		require.Equal(s.t, s.getConfig().Version+1, created.Version)
		s.healCluster()
	})
}

// R13: a write is acknowledged between the first emptiness check and the seal.
func TestWriteBeforeSealReopensBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		seal := s.network.holdMessages(matchProposal(func(config *routing.Config) bool { return config.Status != routing.StatusOpen }))
		waitForDeletion := startCall(func() error { return s.deleteBucket("e", s.partitionID) })
		s.waitForCapture(seal)
		written := s.putOn("a", "b")
		seal.releaseMessages()
		require.Equal(s.t, wire.CodeNotEmpty, wire.GetCode(waitForDeletion()))
		s.requireRead(written)
	})
}

// R13: two nodes create one name at once.
func TestRacingCreationsHaveOneWinner(t *testing.T) {
	runScenario(t, func(s *scenario) {
		create := func(via string) func() error {
			return startCall(func() error {
				_, err := s.createBucket(via, scratchBucket, []string{"a", "b", via})
				return err
			})
		}
		waitForFirst, waitForSecond := create("d"), create("e")
		require.ElementsMatch(s.t, []wire.Code{wire.CodeOK, wire.CodeAlreadyExists}, []wire.Code{wire.GetCode(waitForFirst()), wire.GetCode(waitForSecond())})
		s.healCluster()
	})
}

func TestDataPathWorksWhileSystemBucketIsDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.Sleep(time.Second) // Every node's copy of the directory reaches its disk.
		verification := s.network.rejectMessages(matchRequests(wire.MethodVerify))
		s.beginMove("a", "d")
		s.waitForCapture(verification) // The move has switched.
		for _, name := range append([]string{"a"}, systemNames...) {
			s.getMachine(name).crashProcess()
		}
		s.startMachines("a")
		s.waitForVoter("a")
		written := s.putOn("b", "a", "d")
		verification.releaseMessages()
		s.waitForSources("bcd")
		s.requireRead(written)
		s.beginMove("b", "e")
		time.Sleep(observationTime)
		require.Equal(s.t, routing.StatePending, s.getConfig().FindSource("e").State)
		s.requireHolder("e", written)
		s.requireRead(s.putOn("b", "c"))
		s.healCluster()
		s.waitForSources("cde")
	})
}
