package simulation

import (
	"context"
	"testing"
	"time"
)

// R19: the nodes that are named as destroyed are only cut off, and keep a quorum of the system bucket. Their failing
// requests to h keep it unreachable, so they poll only each other, and no poll of the directory fails.
func TestExcludedVotersExitOnceTheNetworkHeals(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		excludedNames, memberNames := []string{"f", "g"}, []string{"a", "b", "c", "d", "e", "h"}
		isolation := s.network.rejectMessages(matchCrossing(excludedNames...))
		time.Sleep(observationTime)
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h", "f", "g") })
		s.waitForOneCluster(memberNames...)
		for _, name := range excludedNames {
			running := s.getMachine(name).getNode()
			go func() {
				for ; s.t.Context().Err() == nil && s.getMachine(name).getNode() == running; time.Sleep(10 * time.Millisecond) {
					ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
					_, _ = running.Directory.Nodes.Read(ctx, "h")
					cancel()
				}
			}()
		}
		time.Sleep(observationTime)
		isolation.releaseMessages()
		for _, name := range excludedNames {
			s.waitForCondition(name+" has exited", func() bool { return s.getMachine(name).getNode() == nil })
		}
		s.waitForOneCluster(memberNames...)
	})
}
