package routing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newDestination(nodeID NodeID) Destination {
	return Destination{NodeID: nodeID, Incarnation: 7, Address: string(nodeID)}
}

// newMove returns the configs of a move from a to d that is scheduled for time 100. The indexes are a=0, b=1, c=2, d=3.
func newMove(t *testing.T) (settled, pending, joint *Config) {
	t.Helper()
	settled, err := NewConfig(9, "clips", 1, []Destination{newDestination("a"), newDestination("b"), newDestination("c")}, 1)
	require.NoError(t, err)
	pending, err = settled.StartMove("a", newDestination("d"), 100, 50)
	require.NoError(t, err)
	return settled, pending, pending.EnterJoint(120)
}

func TestEveryTwoQuorumsOfConsecutiveConfigsIntersect(t *testing.T) {
	settled, pending, joint := newMove(t)
	aborted, err := joint.AbortMove("test", 130)
	require.NoError(t, err)
	for _, pair := range [][2]*Config{{settled, pending}, {pending, joint}, {joint, joint.CommitMove(joint.Move)}, {joint, aborted}} {
		require.NoError(t, pair[1].Validate())
		require.Equal(t, pair[0].Version+1, pair[1].Version)
		for first := range pair[0].GetAllSources() + 1 {
			for second := range pair[1].GetAllSources() + 1 {
				shared := pair[0].SelectSources(func(source *Source) bool {
					return first.Contains(pair[0].FindIndex(source.NodeID)) && second.Contains(pair[1].FindIndex(source.NodeID))
				})
				require.False(t, pair[0].HasQuorum(first) && pair[1].HasQuorum(second) && shared == 0, "%s %04b and %s %04b", pair[0], first, pair[1], second)
			}
		}
	}
}

func TestJointQuorumNeedsBothMajorities(t *testing.T) {
	_, _, joint := newMove(t)
	for voters, expected := range map[Set]bool{0b0110: true, 0b1011: true, 0b0011: false, 0b1010: false, 0b1001: false} {
		require.Equal(t, expected, joint.HasQuorum(voters), "%04b", voters)
	}
}

func TestVoterAndAcceptorFollowIncarnationAndState(t *testing.T) {
	_, pending, joint := newMove(t)
	current, rebooted := Standing{Incarnation: 7}, Standing{Incarnation: 8}
	require.False(t, pending.IsVoter(3, current))
	require.True(t, joint.IsVoter(3, current))
	require.False(t, joint.IsAcceptor(3, current))
	require.False(t, joint.IsVoter(1, rebooted))
	require.False(t, joint.IsAcceptor(1, rebooted))
	require.True(t, joint.IsAcceptor(1, Standing{Incarnation: 8, IsConfirmed: true}))
	require.False(t, joint.IsAcceptor(1, Standing{Incarnation: 8, IsConfirmed: true, IsLost: true}))

	named := joint.NameIncarnations(0b0011, []Standing{current, {Incarnation: 8, IsLost: true}})
	require.Equal(t, joint.Sources[0], named.Sources[0])
	require.True(t, named.IsAcceptor(1, rebooted))
	require.False(t, named.IsVoter(1, rebooted))
	require.True(t, named.NameIncarnations(0b0010, []Standing{{}, {Incarnation: 9}}).Sources[1].IsLost, "a reboot must not clear a loss")
	require.True(t, named.EndRecovery(0b0010).IsVoter(1, rebooted))
}

func TestWindowsFollowTheScheduleUnlessStateOverridesIt(t *testing.T) {
	_, pending, joint := newMove(t)
	selectOpen := func(config *Config, now int64) Set {
		return config.SelectSources(func(source *Source) bool { return source.IsWindowOpen(now) })
	}
	require.Equal(t, Set(0b0111), selectOpen(pending, 99))
	require.Equal(t, Set(0b1110), selectOpen(pending, 100))
	require.Equal(t, Set(0b0111), selectOpen(pending.ExtendWindow(500), 499))
	require.Equal(t, Set(0b1110), selectOpen(joint, 0))
	require.Equal(t, int64(120), joint.Sources[0].WriteUntil)
	require.Equal(t, int64(100), pending.EnterJoint(60).Sources[3].WriteFrom, "a slow clock must not stamp a time before the schedule")
}

func TestCommitNeedsTheJoiningSourceAndAMajority(t *testing.T) {
	_, _, joint := newMove(t)
	require.False(t, joint.HasCaughtUp(SyncEvidence{Synced: 0b1101, Voters: 0b1100}))
	require.True(t, joint.HasCaughtUp(SyncEvidence{Synced: 0b1101, Voters: 0b1101}))
	require.False(t, joint.CanCommit(0b0111))
	require.False(t, joint.CanCommit(0b1001))
	require.True(t, joint.CanCommit(0b1010))
}

func TestRecoveryToleratesOneLostDisk(t *testing.T) {
	settled, _, _ := newMove(t)
	require.True(t, settled.HasRecovered(0, SyncEvidence{Synced: 0b111, Voters: 0b110, Lost: 0b001}))
	require.True(t, settled.HasRecovered(0, SyncEvidence{Synced: 0b111, Lost: 0b001}))
	require.False(t, settled.HasRecovered(0, SyncEvidence{Synced: 0b111, Voters: 0b100, Lost: 0b011}))
	require.False(t, settled.HasRecovered(0, SyncEvidence{Synced: 0b011, Voters: 0b010}))
}

func TestStartMoveNamesTheCauseOfARefusal(t *testing.T) {
	settled, pending, _ := newMove(t)
	_, err := pending.StartMove("b", newDestination("e"), 0, 0)
	require.ErrorIs(t, err, ErrMoveInProgress)
	_, err = settled.StartMove("x", newDestination("d"), 0, 0)
	require.ErrorContains(t, err, "no source on node x")
	_, err = settled.StartMove("a", newDestination("b"), 0, 0)
	require.ErrorContains(t, err, "already has a source on node b")
}

func TestForcedRebuildNeverAcknowledgesOnOneCopy(t *testing.T) {
	settled, _, _ := newMove(t)
	forced, err := settled.ForceRebuild(newDestination("b"), []Destination{newDestination("d"), newDestination("e")}, 5)
	require.NoError(t, err)
	require.Equal(t, settled.Sources[1].ID, forced.Sources[0].ID)
	require.False(t, forced.HasQuorum(0b001))
	require.False(t, forced.HasQuorum(0b110))
	require.True(t, forced.HasQuorum(0b011))
	_, err = forced.AbortMove("test", 6)
	require.Error(t, err)
}

func TestValidateBucketName(t *testing.T) {
	for name, isValid := range map[string]bool{"clips": true, "a.b-c": true, "ab": false, "Clips": false, "a..b": false, "10.0.0.1": false, SystemBucketName: false, "a/b": false,
		"-ab": false, "ab.": false, "a.-b": false, "a-.b": false, "a--b": true, "10.0.0.256": true, "abc\n": false, "abé": false,
		strings.Repeat("a", 63): true, strings.Repeat("a", 64): false} {
		require.Equal(t, isValid, ValidateBucketName(name) == nil, name)
	}
}
