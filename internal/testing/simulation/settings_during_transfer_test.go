package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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
	isSlow := matchAll(matchSender("d"), matchRequests(wire.MethodSync, wire.MethodConfigPaxos), func(m *message) bool {
		return m.request.Method == wire.MethodSync || m.isAccept()
	})
	runWithSlowRequests(t, isSlow, func(s *scenario) {
		defer s.changeSettingsRepeatedly()()
		s.beginSplit(splitPoint, "dei")
		s.waitForSplitStep(routing.SplitJoint)
		s.waitForCondition("the split has committed", func() bool { return !s.getOwner(splitPoint).IsRoot() })
	})
}

// Each case delays one prerequisite of a proposal, and the proposal. No two delayed requests in sequence fit between two versions.
func TestEachStepOfTransferContinuesAcrossChangesOfSettings(t *testing.T) {
	isOfSystemBucket := matchBucket(routing.SystemBucketID)
	for prerequisite, isDelayed := range map[string]filter{
		"feed":      matchAll(matchRequests(wire.MethodFeed, wire.MethodBackfill), func(m *message) bool { return !isOfSystemBucket(m) }),
		"evidence":  matchRequests(wire.MethodSync),
		"directory": matchAll(matchSender("a", "b", "c", "d"), matchRequests(wire.MethodPut, wire.MethodReplicate), isOfSystemBucket),
	} {
		isSlow := func(m *message) bool {
			return isDelayed(m) || matchAll(matchSender("a", "b", "c", "d"), matchRequests(wire.MethodConfigPaxos), (*message).isAccept)(m)
		}
		for name, transfer := range map[string]func(*scenario){
			"move": func(s *scenario) {
				s.beginMove("a", "d")
				s.waitForSources("bcd")
			},
			"split": func(s *scenario) {
				s.beginSplit(splitPoint, "dei")
				for _, step := range []routing.SplitStep{routing.SplitPending, routing.SplitJoint, routing.SplitCommitted} {
					s.waitForCondition("the split is no longer "+step.String(), func() bool { return s.getConfig().GetSplitStep() != step })
				}
				require.Equal(s.t, "dei", formatSources(s.getOwner(testKey)))
			},
		} {
			t.Run(name+" with slow "+prerequisite, func(t *testing.T) {
				runWithSlowRequests(t, isSlow, func(s *scenario) {
					expected := s.putOn("a", "b")
					defer s.changeSettingsRepeatedly()()
					transfer(s)
					s.requireRead(expected)
				})
			})
		}
	}
}

// R9: the commit uses syncs from before a change of settings. A write under the later version is at a majority of the new set.
func TestCommitWithEarlierEvidenceKeepsLaterWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commit := s.network.holdMessages(matchProposal(func(config *routing.Config) bool { return !config.IsMoving() }))
		s.beginMove("a", "d")
		s.waitForCapture(commit)
		s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodSync), matchBucket(s.partitionID))
		_, err := s.proposeLabel("f", "later")
		require.NoError(s.t, err)
		expected := s.putOn("b", "a", "d")
		commit.releaseMessages()
		s.waitForSources("bcd")
		s.isolateMachines("a", "b")
		s.requireRead(expected, "c", "d")
	})
}

// R9: d has all evidence for one move, and next sees the joint config of another move between the same nodes.
func TestEvidenceDoesNotSurviveUnseenAbort(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commit := s.network.holdMessages(matchSender("d"), matchProposal(func(config *routing.Config) bool { return !config.IsMoving() }))
		s.beginMove("a", "d")
		s.waitForCapture(commit)
		isolation := s.isolateMachines("d")
		_, err := s.abortMove("e", s.partitionID)
		require.NoError(s.t, err)
		written := s.putOn("a", "b")
		s.beginMove("a", "d")
		_, err = s.proposeConfig("e", s.partitionID, func(current *routing.Config, now int64) (*routing.Config, error) { return current.EnterJoint(now), nil })
		require.NoError(s.t, err)
		isolation.releaseMessages()
		commit.releaseMessages()
		s.waitForSources("bcd")
		s.requireHolder("d", written)
	})
}
