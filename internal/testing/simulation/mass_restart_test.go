package simulation

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	massRestartNodeCount   = 48 // Its quiet start lasts 5.4 s.
	massRestartBucketCount = 96
)

// runMassRestart calls script with a settled cluster, the names of the system bucket's sources, and those of the other nodes.
func runMassRestart(t *testing.T, onDelivery func(*message), script func(c *largeCluster, systemNames, otherNames []string)) {
	var c *largeCluster
	bubble.Run(t, func(t *testing.T) {
		c = newLargeCluster(t, massRestartNodeCount)
		defer c.close()
		c.network.onDelivery = onDelivery
		c.removeFaults()
		c.initializeNodes(t.Context())
		c.runConcurrently(massRestartBucketCount, func(admin *adminapi.Client, index int) error {
			_, err := admin.CreateBucket(t.Context(), adminapi.CreateBucketRequest{Name: fmt.Sprint("bucket-", index)})
			return err
		})
		c.waitForAllNodes(time.Minute, "knows every bucket", func(running *node.Node) bool { return len(running.Directory.ListConfigs()) > massRestartBucketCount })
		time.Sleep(2 * time.Second) // Each copy of the directory reaches its disk.
		system := c.getMachine(c.names[0]).getNode().Directory.GetSystemConfig()
		var systemNames, otherNames []string
		for _, name := range c.names {
			if system.FindIndex(routing.NodeID(name)) >= 0 {
				systemNames = append(systemNames, name)
			} else {
				otherNames = append(otherNames, name)
			}
		}
		script(c, systemNames, otherNames)
		c.waitForAllNodes(time.Minute, "is ready", func(running *node.Node) bool { return running != nil && running.CheckReadiness() == nil })
		require.NoError(t, waitUntil(progressTimeout, c.checkSettled))
	})
	require.NoError(t, c.checkPromises())
}

func (c *largeCluster) applyToMachines(names []string, apply func(*machine)) {
	for _, name := range names {
		apply(c.getMachine(name))
	}
}

func TestNoBucketProposesAfterPowerCutUntilSystemBucketHasRecovered(t *testing.T) {
	for _, systemDelay := range []time.Duration{3 * time.Second, 20 * time.Second} { // The second outlasts the quiet start.
		t.Run(systemDelay.String(), func(t *testing.T) {
			var paxosMessageCount atomic.Int32
			countPaxos := func(m *message) {
				if matchRequests(wire.MethodConfigPaxos)(m) {
					paxosMessageCount.Add(1)
				}
			}
			runMassRestart(t, countPaxos, func(c *largeCluster, systemNames, otherNames []string) {
				c.applyToMachines(c.names, (*machine).cutPower)
				paxosMessageCount.Store(0)
				c.applyToMachines(otherNames, (*machine).startProcess)
				time.Sleep(systemDelay)
				require.Zero(c.t, paxosMessageCount.Load())
				c.applyToMachines(systemNames, (*machine).startProcess)
			})
			const requestsPerProposal = 2 * routing.CopyCount
			require.Less(t, paxosMessageCount.Load(), int32(4*massRestartBucketCount*requestsPerProposal), "a bucket needs two proposals")
		})
	}
}

func TestQuietStartDoesNotDelayNodeWhosePeersAreRunning(t *testing.T) {
	runMassRestart(t, func(*message) {}, func(c *largeCluster, systemNames, otherNames []string) {
		// A bucket waits if two of its sources are down.
		sharesBucketWithSystem := func(name string) bool {
			return slices.ContainsFunc(c.getMachine(name).getNode().Directory.ListConfigs(), func(config *routing.Config) bool {
				return config.FindIndex(routing.NodeID(name)) >= 0 &&
					slices.ContainsFunc(systemNames[:3], func(other string) bool { return config.FindIndex(routing.NodeID(other)) >= 0 })
			})
		}
		restarted := c.getMachine(slices.DeleteFunc(slices.Clone(otherNames), sharesBucketWithSystem)[0])
		c.applyToMachines(append(systemNames[:3:3], restarted.name), (*machine).cutPower)
		restarted.startProcess()
		require.NoError(c.t, waitUntil(3*time.Second, func() error {
			running := restarted.getNode()
			if running == nil {
				return fmt.Errorf("%s has not started", restarted.name)
			} else if count, _ := running.Reconfigurer.CountRecoveries(); count > 0 {
				return fmt.Errorf("%d sources of %s are recovering", count, restarted.name)
			}
			return nil
		}))
		c.applyToMachines(systemNames[:3], (*machine).startProcess)
	})
}
