package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/changes"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R20: one page lists under half of the accepted values, so it omits the second value of most keys, whose first has just been committed.
func TestWatchVersionsDoNotFallBesideManyAcceptedValues(t *testing.T) {
	const keyCount, fillerCount = 32, 600
	runScenario(t, func(s *scenario) {
		s.isolateMachines("c")
		s.network.dropMessages(matchRequests(wire.MethodCommit))
		var positions []wire.Cursor
		latest := map[string]object.Version{}
		runRound := func() {
			require.NoError(s.t, s.runCommand("a", func(ctx context.Context, running *node.Node) error {
				config := s.getConfig()
				reply, err := changes.RunRound(ctx, running.Reconfigurer.Coordinator, config, &wire.WatchRequest{Epoch: config.Epoch, Positions: positions})
				if err != nil {
					return err
				}
				for _, change := range reply.Changes {
					if change.Version.IsBelow(latest[change.Key]) {
						return fmt.Errorf("key %q has fallen from version %v to %v", change.Key, latest[change.Key], change.Version)
					}
					latest[change.Key] = change.Version
				}
				positions = reply.Positions
				return nil
			}))
		}
		var notices []wire.CommitNotice
		for index := range keyCount {
			accept := s.newAccept(fmt.Sprint("key/", index))
			notices = append(notices, wire.CommitNotice{Fence: accept.Fence, Key: accept.Key, Version: accept.Value.Version, WriterID: accept.Value.WriterID})
			for range 2 {
				for _, name := range []string{"a", "b"} {
					_, _, err := s.getReplica(name).VoteOnInstance(accept, nil)
					require.NoError(s.t, err)
				}
				accept.Base, accept.Value.Version, accept.Value.WriterID = accept.Value.Version, accept.Value.Version.GetSuccessor(), 3
			}
		}
		runRound()
		require.Equal(s.t, notices[0].Version.GetSuccessor(), latest[notices[0].Key])

		var fillers []replica.Item
		for index := range fillerCount {
			accept := s.newAccept(fmt.Sprintf("%01000d", index))
			accept.Value.Key, accept.Value.Version = object.FormatInstanceKey(accept.Key, accept.Base), consensus.EncodeBallot(accept.Ballot)
			fillers = append(fillers, replica.Item{Entry: accept.Value})
		}
		for _, name := range []string{"a", "b"} {
			require.NoError(s.t, s.getMachine(name).getNode().Replicas.CommitValues(notices))
			require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, fillers...))
		}
		time.Sleep(commitTime)
		runRound()
	})
}
