package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	adminmonitor "github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// hungDiskRepairTimeout is many times the dead timeout of these scenarios.
const hungDiskRepairTimeout = 90 * time.Second

// restartWithShortDeadTimeout returns the name of the placer.
func (s *scenario) restartWithShortDeadTimeout() string {
	s.waitForRegistration()
	for _, host := range s.machines {
		host.crashProcess()
	}
	s.timing.DeadTimeout = 5 * time.Second
	s.startMachines(s.names...)
	s.healCluster()
	time.Sleep(3 * observationTime) // A source of the system bucket takes over.
	status, err := s.newAdminVia("e").GetStatus(s.t.Context(), adminapi.StatusRequest{})
	require.NoError(s.t, err)
	require.Contains(s.t, systemNames, string(status.ObservedBy))
	return string(status.ObservedBy)
}

// repairBesideHungDisk blocks the fsyncs of hungName, ends the node a, and returns an error unless its source is replaced.
func (s *scenario) repairBesideHungDisk(hungName string) error {
	require.NoError(s.t, s.createSecondBucket(s.t.Context(), "e", "b", "c", routing.NodeID(hungName)))
	time.Sleep(observationTime) // Every source stores the new bucket.
	hung := s.getMachine(hungName)
	hung.diskFaults.extraLatency.Store(int64(10_000 * time.Hour))
	defer func() {
		hung.diskFaults.extraLatency.Store(0)
		hung.crashProcess()
	}()
	put := s.newPut(testKey)
	put.bucket = secondBucket
	require.NoError(s.t, s.newClientVia(stepTimeout).writeObject(put))
	time.Sleep(2 * adminmonitor.LagThreshold) // The placer replaces the lagging copy on hungName.
	s.getMachine("a").crashProcess()
	return waitUntil(hungDiskRepairTimeout, func() error {
		time.Sleep(time.Second)
		if config := s.getConfig(); config.FindSource("a") != nil {
			return fmt.Errorf("the source on the dead node a is not replaced in %s", config)
		}
		return nil
	})
}

func TestPlacerWithHungDiskIsReplaced(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) { require.NoError(s.t, s.repairBesideHungDisk(s.restartWithShortDeadTimeout())) })
}

func TestRepairAvoidsNodeWithHungDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.restartWithShortDeadTimeout()
		for index := range 3 { // Leaves d as the node with the fewest sources.
			_, err := s.createBucket("e", fmt.Sprint("filler-", index), []string{"e", "f", "g"})
			require.NoError(s.t, err)
			_, err = s.createBucket("e", fmt.Sprint("other-filler-", index), []string{"b", "c", "h"})
			require.NoError(s.t, err)
		}
		require.NoError(s.t, s.repairBesideHungDisk("d"))
	})
}

func TestCommandsAvoidNodeWithHungDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *scenario) {
		s.restartWithShortDeadTimeout()
		hung := s.getMachine("a")
		hung.diskFaults.extraLatency.Store(int64(10_000 * time.Hour))
		defer func() {
			hung.diskFaults.extraLatency.Store(0)
			hung.crashProcess()
		}()
		require.NoError(s.t, hung.getNode().CheckService())
		s.putOn("b", "c", "a")
		time.Sleep(30 * time.Second)
		require.ErrorContains(s.t, hung.getNode().CheckService(), "has not ended")
		require.ErrorContains(s.t, hung.getNode().CheckReadiness(), "has not ended")
		_, err := s.newAdminVia("a").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.ErrorContains(s.t, err, "a commit to the disk of node a has not ended")
		status, err := s.newAdminVia("a", "e").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(s.t, err)
		require.NotEqualValues(s.t, "a", status.ObservedBy)
	})
}
