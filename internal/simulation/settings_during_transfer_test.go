package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/node"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

const settingsInterval = time.Second

// changeSettingsRepeatedly gives the main bucket a new config version every settingsInterval, until stop is called.
func (s *scenario) changeSettingsRepeatedly() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for count := 0; clock.Sleep(ctx, settingsInterval) == nil; count++ {
			_, _ = s.proposeLabel("f", fmt.Sprint(count)) // A step of the transfer may win the version.
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// runWithSlowRequests is runSplitScenario with a delay of 0.6 settings intervals for each message that matches isSlow.
func runWithSlowRequests(t *testing.T, isSlow filter, script func(*scenario)) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		script(startSizedScenario(t, func(c *cluster) {
			c.network.getPathDelay = func(m *message) time.Duration {
				if isSlow(m) {
					return settingsInterval * 6 / 10
				}
				return 0
			}
			setCluster(c)
		}, 9))
	})
}

// The verification has two pages, and only one fits between two versions.
func TestVerificationContinuesAcrossChangesOfSettings(t *testing.T) {
	for name, transfer := range map[string]func(*scenario){
		"move": func(s *scenario) {
			s.beginMove("a", "d")
			s.waitForSources("bcd")
			require.GreaterOrEqual(s.t, s.getConfig().Move.VerifiedCount, uint64(2*3200))
		},
		"split": func(s *scenario) { s.completeSplit("a", "dei") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithSlowRequests(t, matchRequests(wire.MethodVerify, wire.MethodScan), func(s *scenario) {
				s.addFillerRows("a", "b", "c")
				defer s.changeSettingsRepeatedly()()
				transfer(s)
			})
		})
	}
}

func TestUnreachableDestinationIsAbortedWhileSettingsChange(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodVerify, wire.MethodScan))
		s.beginMove("a", "d")
		s.waitForCondition("the move is joint", func() bool { return s.getConfig().IsJoint() })
		s.isolateMachines("d")
		defer s.changeSettingsRepeatedly()()
		time.Sleep(node.DefaultAbortTimeout)
		s.waitForSources("abc")
		require.Contains(s.t, s.getConfig().Move.AbortReason, "unreachable")
	})
}

// The syncs of the child's sources and the proposal each fit between two versions, but not together.
func TestSplitAdvancesAcrossChangesOfSettings(t *testing.T) {
	var isCommitted bool
	isSlow := matchAll(matchSender("d"), matchRequests(wire.MethodSync, wire.MethodConfigPaxos), func(m *message) bool {
		return m.request.Method == wire.MethodSync || m.isAccept()
	})
	runWithSlowRequests(t, isSlow, func(s *scenario) {
		defer s.changeSettingsRepeatedly()()
		s.beginSplit(splitPoint, "dei")
		s.waitForSplitStep(routing.SplitJoint)
		time.Sleep(stepTimeout)
		isCommitted = !s.getOwner(splitPoint).IsRoot()
	})
	knownbug.ExpectFailure(t, "A requested split can take over a minute on saturated nodes", func(t require.TestingT) { require.True(t, isCommitted) })
}
