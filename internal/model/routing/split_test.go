package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// newSplit returns the configs of a split at "m" from a, b, c to d, e, f, whose indexes in the view are 0 to 5.
func newSplit(t *testing.T) (pending, joint, committed *Config) {
	t.Helper()
	settled, _, _ := newMove(t)
	pending, err := settled.StartSplit("m", []Destination{newDestination("d"), newDestination("e"), newDestination("f")}, 50)
	require.NoError(t, err)
	joint = pending.EnterJointSplit()
	committed, err = joint.CommitSplit(joint.Split.Record)
	require.NoError(t, err)
	return pending, joint, committed
}

func TestJointSplitNeedsMajorityOfEachSetOnlyForChildKeys(t *testing.T) {
	pending, joint, _ := newSplit(t)
	require.Same(t, pending, pending.SelectQuorums("z"))
	require.Same(t, joint, joint.SelectQuorums("l"))
	view := joint.SelectQuorums("m")
	for voters := range view.GetAllSources() + 1 {
		require.Equal(t, (voters&0b000111).Count() >= 2 && (voters&0b111000).Count() >= 2, view.HasQuorum(voters), "%06b", voters)
	}
	require.True(t, joint.DecidesKey("l"))
	require.False(t, joint.DecidesKey("m"))
	require.Equal(t, Interval{Start: "c", End: "m"}, joint.GetIntervalFrom("c"))
	require.Equal(t, Interval{Start: "m"}, joint.GetIntervalFrom("m"))
}

func TestEverySuccessorCarriesChildUntilSettled(t *testing.T) {
	_, joint, committed := newSplit(t)
	child := committed.GetCarriedChild()
	require.Equal(t, joint.Split.Sources, child.Sources)
	require.Equal(t, committed.Version, child.Version)
	require.Equal(t, committed.PartitionID, child.GetBucketID())
	require.Same(t, committed, committed.FindOwner("l"))
	require.Same(t, child, committed.FindOwner("m"))

	moving, err := committed.StartMove("a", newDestination("d"), 0, 60)
	require.NoError(t, err)
	for _, successor := range []*Config{moving, moving.EnterJoint(70).CommitMove(moving.Move), committed.ChangeStatus(StatusDeleted)} {
		require.NoError(t, successor.Validate())
		require.Same(t, child, successor.GetCarriedChild())
	}
	_, err = committed.StartSplit("c", []Destination{newDestination("d"), newDestination("e"), newDestination("f")}, 60)
	require.ErrorIs(t, err, ErrSplitInProgress)
	require.Nil(t, committed.SettleSplit().FindOwner("m"))
}

func TestSplitRefusesInvalidInput(t *testing.T) {
	settled, moving, _ := newMove(t)
	others := []Destination{newDestination("e"), newDestination("f"), newDestination("g")}
	for _, point := range []string{"", "a\x00b", "\xff"} {
		_, err := settled.StartSplit(point, others, 1)
		require.ErrorContains(t, err, "split point")
	}
	_, err := settled.StartSplit("m", []Destination{newDestination("a"), others[0], others[1]}, 1)
	require.ErrorContains(t, err, "duplicate source on node a")
	_, err = moving.StartSplit("m", others, 1)
	require.ErrorIs(t, err, ErrMoveInProgress)
	pending, joint, _ := newSplit(t)
	_, err = pending.StartMove("a", newDestination("g"), 0, 1)
	require.ErrorIs(t, err, ErrSplitInProgress)
	_, err = joint.ChangeStatus(StatusSealed).CommitSplit(MoveRecord{})
	require.ErrorContains(t, err, "sealed")
}

func TestHiddenKeysRouteByTheirObjectKey(t *testing.T) {
	_, joint, _ := newSplit(t)
	upload := object.UploadPrefix + "n\x00o" + object.KeySeparator + "0123"
	instance := object.InstancePrefix + string(make([]byte, object.EncodedVersionLength))
	for _, interval := range []Interval{{}, {IsHashed: true}} {
		for _, key := range []string{upload, instance + "n\x00o", instance + upload} {
			require.Equal(t, interval.ComputeRoutingKey("n\x00o"), interval.ComputeRoutingKey(key), "%q", key)
		}
	}
	require.Equal(t, "78af5f94892f3950", Interval{IsHashed: true}.ComputeRoutingKey("abc"), "the hash is part of the disk format")
	require.True(t, joint.HoldsKey(object.HistoryPrefix+"01"))
	require.False(t, joint.GetChildView().HoldsKey(object.HistoryPrefix+"01"))
}

func TestChildAdoptsOnlyLaterState(t *testing.T) {
	_, _, root := newSplit(t)
	public := root.ChangeSettings(Settings{IsPublicRead: true})
	private := public.ChangeSettings(Settings{})
	adopted := root.GetCarriedChild().AdoptState(private)
	require.Equal(t, private.Version, adopted.StateVersion)
	require.Nil(t, adopted.AdoptState(public))
}

func TestRecreatedBucketIsLaterThanEveryPartitionOfItsPredecessor(t *testing.T) {
	_, _, committed := newSplit(t)
	child := *committed.GetCarriedChild()
	child.Version = 50
	recreated, err := NewConfig(10, "clips", 11, []Destination{newDestination("a"), newDestination("b"), newDestination("c")}, 1)
	require.NoError(t, err)
	require.Positive(t, CompareBuckets(recreated, &child))
	require.Zero(t, CompareBuckets(committed, &child))
}

func TestPartitionMapFindsLastStartAndLeavesEarlierMapsUnchanged(t *testing.T) {
	first := PartitionMap[int]{}.With("m", 2).With("t", 3)
	second := first.With("", 1).With("m", 4)
	require.Equal(t, []int{0, 2, 2, 3}, []int{first.Find("a"), first.Find("m"), first.Find("s"), first.Find("z")})
	require.Equal(t, []int{1, 4, 3}, second.List())
	require.Zero(t, second.Get("n"))
}
