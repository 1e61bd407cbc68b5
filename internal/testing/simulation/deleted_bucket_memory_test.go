package simulation

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestDeletedBucketsLeaveMemory(t *testing.T) {
	runScenario(t, func(s *scenario) {
		countBefore := len(s.getMachine("a").getNode().Replicas.ListReplicas())
		var firstConfigs []*routing.Config
		for index := range 3 {
			config, err := s.createBucket("e", fmt.Sprint("deleted-", index), []string{"a", "b", "c"})
			require.NoError(s.t, err)
			require.NoError(s.t, s.deleteBucket("e", config.PartitionID))
			firstConfigs = append(firstConfigs, config)
		}
		time.Sleep(time.Minute) // Longer than DiscardGrace.
		for range 2 {
			running := s.getMachine("a").getNode()
			require.NoError(s.t, running.Replicas.Install(firstConfigs...))
			require.Len(s.t, running.Replicas.ListReplicas(), countBefore)
			for _, first := range firstConfigs {
				running.Directory.AdvanceConfig(first)
				require.Equal(s.t, routing.StatusDeleted, running.Replicas.GetReplica(first.PartitionID).GetConfig().Status)
				require.Equal(s.t, routing.StatusDeleted, running.Directory.GetConfig(first.PartitionID).Status)
				require.Equal(s.t, routing.StatusDeleted, running.Directory.GetConfigByName(first.Name).Status)
			}
			s.crashMachines("a")
			s.startMachines("a")
		}
	})
}

func TestGatewayEvictsDeletedBucketWithoutRevertingToIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first, err := s.createBucket("e", "reused", []string{"a", "b", "c"})
		require.NoError(s.t, err)
		gateway, cached := s.getMachine("d").getNode(), new(*first)
		gateway.Dispatcher.AdvanceConfig(cached)
		reference := weak.Make(cached)
		require.NoError(s.t, s.deleteBucket("e", first.PartitionID))
		time.Sleep(30 * time.Second)
		runtime.GC()
		require.Nil(s.t, reference.Value(), "the dispatcher holds the config")
		require.Equal(s.t, routing.StatusDeleted, gateway.Dispatcher.GetNewestState(first).Status)
		_, err = gateway.Dispatcher.GetState(s.t.Context(), first.Name)
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err))

		time.Sleep(15 * time.Second) // It is evicted again.
		second, err := s.createBucket("d", first.Name, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		require.Equal(s.t, second.PartitionID, gateway.Dispatcher.GetNewestState(first).PartitionID)
		require.Contains(s.t, gateway.Directory.ListShardConfigs(wire.GetNameShard(first.Name)), second)
	})
}
