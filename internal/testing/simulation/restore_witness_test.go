package simulation

import (
	"testing"
	"time"
)

// R11: c is down from before the backups of a and b until after their restore, so only nodes outside the bucket are witnesses.
func TestNodesOutsideBucketProveTwoRestoredDisks(t *testing.T) {
	for name, isRestored := range map[string]bool{"restore": true, "power cut": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				s.crashMachines("c")
				time.Sleep(checkpointDelay)
				a, b := s.getMachine("a"), s.getMachine("b")
				first, second := a.takeSnapshot(), b.takeSnapshot()
				acknowledged := s.putOn("a", "b")
				time.Sleep(checkpointDelay)
				a.cutPower()
				if b.cutPower(); isRestored {
					a.restoreDisk(first)
					b.restoreDisk(second)
				}
				s.startMachines("c", "a", "b")
				if time.Sleep(observationTime); isRestored {
					s.requireReadRefused()
				} else {
					s.requireRead(acknowledged)
				}
			})
		})
	}
}
