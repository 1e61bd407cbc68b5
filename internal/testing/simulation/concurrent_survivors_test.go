package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func matchForcedOffer() filter {
	return matchAll(matchRequests(wire.MethodExchangeConfig), func(m *message) bool {
		return m.decodeRequest().(*wire.ExchangeConfigRequest).ForcedBallot != nil
	})
}

// leaveTwoSurvivors leaves the bucket without a quorum: a is down, and b and c run with unproven disks.
func (s *scenario) leaveTwoSurvivors() {
	s.crashMachines("a")
	s.network.rejectMessages(matchReceiver("a")) // A held offer would time out while the other call probes a.
	s.getMachine("b").cutPower()
	s.getMachine("c").cutPower()
	s.startMachines("b", "c")
	time.Sleep(observationTime)
}

// forceWithBothSurvivors runs forced recoveries with the survivors b and c, and delays their offers until both have passed
// every check. It returns the number of calls that have installed their own config on their survivor.
func (s *scenario) forceWithBothSurvivors() (installCount int) {
	var offers []*interceptor
	waitFunctions := map[string]func() error{}
	isInstalled := make([]bool, 2)
	for index, call := range []struct {
		via, survivor string
		destinations  []string
	}{{"f", "b", []string{"d", "f"}}, {"g", "c", []string{"e", "g"}}} {
		offers = append(offers, s.network.holdMessages(matchForcedOffer(), matchSender(call.via)))
		waitFunctions[call.via] = startCall(func() error {
			config, err := s.forceRecoveryVia(call.via, call.survivor, call.destinations)
			isInstalled[index] = err == nil && string(config.Move.From) == call.survivor
			return err
		})
	}
	for _, offer := range offers {
		s.waitForCapture(offer)
	}
	announcements := s.network.holdMessages(matchRequests(wire.MethodExchangeConfig), func(m *message) bool { return !matchForcedOffer()(m) })
	for _, offer := range offers {
		offer.releaseMessages()
	}
	s.waitForCapture(announcements)
	time.Sleep(100 * time.Millisecond) // Both offers arrive before either announcement.
	announcements.releaseMessages()
	for _, waitForResult := range waitFunctions {
		if err := waitForResult(); err != nil {
			require.Equal(s.t, wire.CodeAlreadyExists, wire.GetCode(err), "%v", err)
		}
	}
	for _, isTrue := range isInstalled {
		if isTrue {
			installCount++
		}
	}
	return installCount
}

// No other source may install a forced config before its survivor, because it would abandon what may be the last copy.
func TestLostOfferToSurvivorLeavesOtherCopyRecoverable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		expected := s.putOn("b", "c")
		s.leaveTwoSurvivors()
		s.network.rejectMessages(matchForcedOffer(), matchReceiver("c"))
		_, err := s.forceRecoveryVia("f", "c", []string{"d", "e"})
		require.Error(s.t, err)
		s.crashMachines("c")
		_, err = s.forceRecoveryVia("f", "b", []string{"d", "e"})
		require.NoError(s.t, err)
		s.waitForSources("bde")
		s.requireRead(expected)
	})
}

func TestConcurrentForcedRecoveriesChooseOneSurvivor(t *testing.T) {
	var installCount int
	runSplitScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.leaveTwoSurvivors()
		s.getMachine("g").clockOffset.Store(int64(2 * time.Second))
		installCount = s.forceWithBothSurvivors()
		s.healCluster()
	})
	require.Equal(t, 1, installCount)
}

// R10: until the rebuild has committed, an abandoned copy is the only one besides the survivor's.
func TestAbandonedCopyIsKeptUntilRebuildCommits(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putOn("b", "c")
		s.leaveTwoSurvivors()
		syncs := s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodVerify, wire.MethodScan), matchSender("d", "e"), matchBucket(s.partitionID))
		_, err := s.forceRecoveryVia("f", "c", []string{"d", "e"})
		require.NoError(t, err)
		time.Sleep(stepTimeout)
		require.True(t, s.getMachine("b").hasData(s.partitionID))
		syncs.releaseMessages()
		s.waitForCondition("b has discarded its copy", func() bool { return !s.getMachine("b").hasData(s.partitionID) })
	})
}
