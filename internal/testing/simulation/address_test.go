package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// restartAt stops all machines in addresses, and then starts each at its new address.
func (s *scenario) restartAt(addresses map[string]string) {
	for name, address := range addresses {
		s.getMachine(name).changeAddress(address)
	}
	for name := range addresses {
		s.startMachines(name)
	}
}

// checkAddresses returns an error unless config lists every source at its current address.
func (c *cluster) checkAddresses(config *routing.Config) error {
	for _, source := range config.Sources {
		if expected := c.getMachine(string(source.NodeID)).getAddress(); source.Address != expected {
			return fmt.Errorf("%v lists %s at %s, expected %s", config, source.NodeID, source.Address, expected)
		}
	}
	return nil
}

// requireServed requires that a client with an old config reads expected and writes, once the config has the new addresses.
func (s *scenario) requireServed(cached *client, expected *content) {
	s.t.Helper()
	s.waitForCheck(func() error { return s.checkAddresses(s.getConfig()) })
	s.waitForCheck(func() error {
		actual, err := cached.getObject(mainBucket, testKey, dispatch.GetOptions{})
		if err == nil && actual != expected {
			s.t.Errorf("the read returned %+v, expected %+v", actual, expected)
		}
		return err
	})
	require.NoError(s.t, cached.writeObject(s.newPut("later")))
}

// newCachedClient waits until every node knows all others, and returns a client that has the current config.
func (s *scenario) newCachedClient() *client {
	s.waitForCondition("all nodes have registered", func() bool {
		return !slices.ContainsFunc(s.machines, func(host *machine) bool { return len(host.getNode().Directory.Nodes.List()) < len(s.machines) })
	})
	created := s.newClient(dispatch.Options{}, true)
	created.dispatcher.AdvanceConfig(s.getConfig())
	return created
}

func TestNodesFindEachOtherAtNewAddresses(t *testing.T) {
	for name, test := range map[string]struct {
		addresses map[string]string
		seeds     []string
	}{
		"two sources":              {addresses: map[string]string{"a": "a2", "b": "b2"}},
		"all sources":              {addresses: map[string]string{"a": "a2", "b": "b2", "c": "c2"}},
		"two sources swap":         {addresses: map[string]string{"a": "b", "b": "a"}},
		"the system bucket":        {addresses: map[string]string{"f": "f2", "g": "g2", "h": "h2"}},
		"all rotate without seeds": {addresses: map[string]string{"a": "d", "b": "e", "c": "f", "d": "g", "e": "h", "f": "a", "g": "b", "h": "c"}},
		// The seed is a DNS name, which leads to whichever node has it now.
		"all": {map[string]string{"a": "a2", "b": "b2", "c": "c2", "d": "e", "e": "e2", "f": "f2", "g": "g2", "h": "h2"}, []string{"e"}},
	} {
		for _, isRebooted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, rebooted %t", name, isRebooted), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					expected, cached := s.putOn("a", "b"), s.newCachedClient()
					for name := range test.addresses {
						if isRebooted {
							s.getMachine(name).cutPower()
						}
					}
					s.seeds = test.seeds
					s.restartAt(test.addresses)
					s.requireServed(cached, expected)
					s.healCluster()
					s.waitForCheck(func() error {
						return s.runCommand("e", func(ctx context.Context, running *node.Node) error {
							return errors.Join(running.Directory.Refresh(ctx), s.checkAddresses(running.Directory.GetSystemConfig()))
						})
					})
					_, err := s.createBucket("e", "created", []string{"a", "d", "h"})
					require.NoError(t, err)
				})
			})
		}
	}
}

func TestNodeWithoutNodeRecordsFindsMovedSystemSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		feedBlock := s.blockDirectoryFeed("e")
		s.getMachine("e").wipeDisk()
		s.startMachines("e")
		s.waitForCheck(func() error {
			if s.getMachine("e").getNode().Directory.GetSystemConfig() == nil {
				return errors.New("e has no system config")
			}
			return nil
		})
		time.Sleep(time.Second) // e saves that config.
		s.getMachine("e").crashProcess()
		feedBlock.releaseMessages()
		s.seeds = nil
		s.restartAt(map[string]string{"f": "g", "g": "h", "h": "f"})
		time.Sleep(10 * time.Second) // The other nodes find those three, and stop searching.
		s.restartAt(map[string]string{"e": "e2"})
		s.waitForCheck(func() error {
			return s.runCommand("e", func(ctx context.Context, running *node.Node) error { return running.Directory.Refresh(ctx) })
		})
	})
}

func TestAddressesChangeWhileTheSystemBucketIsDown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		expected, cached := s.putOn("a", "b"), s.newCachedClient()
		for _, name := range systemNames {
			s.getMachine(name).crashProcess()
		}
		s.seeds = nil
		restartInTurn := func(suffix string) {
			for _, name := range []string{"a", "b"} {
				s.restartAt(map[string]string{name: name + suffix})
				s.waitForVoter(name)
			}
		}
		restartInTurn("2")
		s.requireServed(cached, expected)
		// The directory has recorded no claim, so the nodes forget their own.
		restartInTurn("")
		s.requireServed(cached, expected)
	})
}

// Node a coordinates a write under a config that lists b at the address of c, whose vote must not count twice.
func TestNodeAtAnotherNodesAddressRunsNoneOfItsRequests(t *testing.T) {
	runScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b")
		s.network.dropMessages(matchRequests(wire.MethodExchangeAddresses, wire.MethodConfigPaxos, wire.MethodFeed))
		s.getMachine("b").crashProcess()
		s.restartAt(map[string]string{"c": "b"})
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(s.newClientVia(time.Second, "a").writeObject(s.newPut(testKey))))
		s.requireReadRefused("a")
		config := s.getConfig()
		require.NoError(t, s.runCommand("a", func(ctx context.Context, running *node.Node) error {
			running.Reconfigurer.Caller.BroadcastConfig(ctx, config.CreateSuccessor(), config.Sources[1:2])
			return nil
		}))
		require.Equal(t, config.Version, s.getReplica("c").GetConfig().Version)
		s.restartAt(map[string]string{"b": "c"})
		s.healCluster()
		s.requireRead(expected)
	})
}

// As in Kubernetes, each node returns at a new address and without its high-water mark, and the next stops once it is ready.
func TestRollingChangeOfAddressesKeepsEveryQuorum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.newCachedClient()
		const bucketCount = 300 // More than a node recovers at once.
		for index := range bucketCount {
			_, err := s.createBucket("e", fmt.Sprint("bucket-", index), []string{"a", "b", "c"})
			require.NoError(t, err)
		}
		for _, name := range []string{"a", "f", "b", "g"} {
			host := s.getMachine(name)
			host.cutPower()
			s.restartAt(map[string]string{name: name + "2"})
			require.NoError(t, clock.WaitUntil(s.t.Context(), stepTimeout, time.Millisecond, func(context.Context) error { return host.getNode().CheckReadiness() }))
			for _, local := range host.getNode().Replicas.ListReplicas() {
				require.True(t, local.IsVoter(), "node %s is ready under %v", name, local.GetConfig())
				require.NoError(t, s.checkAddresses(local.GetConfig()))
			}
		}
		require.Len(t, s.getMachine("b").getNode().Replicas.ListReplicas(), 1+bucketCount)
	})
}

func TestWaitingBucketKeepsItsNodeUnreadyButInService(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getMachine("b").crashProcess()
		s.getMachine("a").cutPower()
		s.startMachines("a")
		time.Sleep(observationTime)
		require.ErrorContains(t, s.getMachine("a").getNode().CheckService(), "1 of the node's copies")
		s.waitForCheck(s.getMachine("a").getNode().CheckService)
		require.False(t, s.getReplica("a").IsVoter())
		require.ErrorContains(t, s.getMachine("a").getNode().CheckReadiness(), "1 of them wait")
		s.startMachines("b")
		s.waitForCheck(s.getMachine("a").getNode().CheckReadiness)
	})
}

func TestWipedNodeWithoutSeedsRejoinsThroughItsPeers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.seeds = nil
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		s.putOn("b", "c")
		s.healCluster()
		s.waitForCheck(s.getMachine("a").getNode().CheckReadiness)
	})
}

func TestStatusReportsConfigsWithOldAddresses(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.newCachedClient()
		admin := adminapi.NewClient(&endpoint{network: s.network, name: "admin", principal: rpc.Principal{IsPeer: true}}, []string{"e"})
		waitForStatus := func(health adminapi.Health, reason string) {
			s.waitForCheck(func() error {
				status, err := admin.GetStatus(s.t.Context(), adminapi.StatusRequest{})
				if err == nil && (status.Health != health || !strings.Contains(fmt.Sprint(status.Buckets), reason)) {
					return fmt.Errorf("health is %s with %+v, expected %s", status.Health, status.Buckets, health)
				}
				return err
			})
		}
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos))
		s.restartAt(map[string]string{"a": "a2", "b": "b2"})
		waitForStatus(adminapi.HealthWaiting, "b is at b2, and the config still lists it at b")
		s.removeFaults()
		waitForStatus(adminapi.HealthOK, "")
	})
}

func TestClustersThatShareASecretStayApart(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// The other cluster has the same node IDs and a newer system config.
		other := newCluster(2, 0, s.timing)
		other.network = s.network
		defer other.stopMachines()
		for _, name := range systemNames {
			other.addMachine(name, name).address = "other-" + name
		}
		other.removeFaults()
		s.waitForCheck(other.checkRunning)
		require.NoError(t, other.runCommand("f", func(ctx context.Context, first *node.Node) error {
			require.NoError(t, first.Directory.CreateSystemBucket(ctx, other.listDestinations(systemNames)))
			return first.Directory.AccessKeys.Update(ctx, "other", func(*directory.AccessKey) (*directory.AccessKey, error) { return &directory.AccessKey{}, nil })
		}))
		_, err := other.proposeConfig("f", routing.SystemBucketID, func(current *routing.Config, _ int64) (*routing.Config, error) {
			return current.CreateSuccessor(), nil
		})
		require.NoError(t, err)

		// Its node f takes over the address of this cluster's f, and nodes of both name the other cluster as their seed.
		s.getMachine("f").crashProcess()
		other.seeds, s.seeds = []string{"g"}, []string{"other-g"}
		other.getMachine("f").changeAddress("f")
		other.removeFaults()
		s.restartAt(map[string]string{"f": "other-f", "a": "a"})
		time.Sleep(observationTime)

		for own, expectedKey := range map[*cluster]string{s.cluster: accessKeyID, other: "other"} {
			for _, name := range own.names {
				require.NoError(t, own.runCommand(name, func(ctx context.Context, running *node.Node) error { return running.Directory.Refresh(ctx) }))
				known := own.getMachine(name).getNode().Directory
				require.NoError(t, own.checkAddresses(known.GetSystemConfig()))
				require.Len(t, known.Nodes.List(), len(own.names))
				require.Len(t, known.AccessKeys.List(), 1)
				_, isFound := known.AccessKeys.Get(expectedKey)
				require.True(t, isFound)
			}
		}
		s.putOn("a", "b")
	})
}
