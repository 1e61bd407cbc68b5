package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommitsInheritUnreadSources(t *testing.T) {
	for _, isUnread := range []bool{false, true} {
		config := &Config{PartitionID: 2, JointVersion: 1, Split: &Split{Step: SplitJoint, Point: "m", ChildID: 3, Sources: make([]Source, CopyCount)},
			Sources: []Source{{State: StateLeaving, IsUnread: isUnread}, {State: StateActive}, {State: StateActive}, {State: StateJoining}}}
		split, err := config.CommitSplit(MoveRecord{})
		require.NoError(t, err)
		for _, committed := range []*Config{config.CommitMove(MoveRecord{}), split.GetCarriedChild()} {
			require.Equal(t, isUnread, committed.SelectUnread() == committed.GetAllSources(), committed.String())
		}
		require.False(t, config.Split.Sources[0].IsUnread, "a proposed config is immutable")
	}
}
