// Package simulation runs production nodes and clients inside testing/synctest, on a simulated network, simulated disks
// and skewed clocks. Its tests are seeded random fault schedules and scripted interleavings; docs/internals/testing.md
// describes the fault model and what is checked. Nothing imports it.
package simulation

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/history"
)

const (
	accessKeyID = "simulation"
	// guestKeyID has no rights, so it may read public buckets only.
	guestKeyID = "guest"
	// commandTimeout bounds one command of an operator.
	commandTimeout = 5 * time.Second
	// progressTimeout is the time in which a healed cluster must settle. It is the bound of the fifth promise.
	progressTimeout = time.Minute
)

var errNodeStopped = errors.New("the node is not running")

// cluster is a set of machines. It must be created and closed inside one synctest bubble.
type cluster struct {
	random         random
	trace          *trace
	network        *network
	monitor        *monitor
	contents       *contentTable
	timing         node.Timing
	names          []string
	seeds          []string
	machines       []*machine
	machinesByName map[string]*machine
	processes      sync.WaitGroup
	isClosed       atomic.Bool
	// origin is the other cluster that the nodes can reach as clients, or nil. It is set before they start.
	origin *cluster
	// importSource is what every import reads. It is set before one starts.
	importSource s3import.Source
	// areBucketsHashed applies to the buckets that are created from then on.
	areBucketsHashed bool
	// isUnfinalized keeps the cluster at version.MinCluster, as after an upgrade. It is set before createSystemBucket.
	isUnfinalized bool

	clientCount atomic.Uint32
	// setUpWriteCount counts the batches that a test has stored without a message. The watchdog takes them for progress.
	setUpWriteCount atomic.Uint64
}

// newCluster returns a cluster of stopped machines with empty disks, called a, b, c and so on.
func newCluster(seed uint64, machineCount int, timing node.Timing) *cluster {
	c := &cluster{random: newRandom(seed), trace: new(trace), contents: new(contentTable), timing: timing, machinesByName: map[string]*machine{}}
	c.network, c.monitor = newNetwork(c.random.deriveStream(), c.trace), newMonitor(c)
	for index := range machineCount {
		name := string(rune('a' + index))
		c.addMachine(name, name)
	}
	c.seeds = c.names
	return c
}

// addMachine must not be called once a machine has started.
func (c *cluster) addMachine(name, zone string) *machine {
	added := &machine{name: name, address: name, zone: zone, scrubInterval: defaultScrubInterval, cluster: c, random: c.random.deriveStream(),
		filesystem: vfs.NewCrashableMem(), mark: &storage.MemoryMark{}}
	c.names, c.machines, c.machinesByName[name] = append(c.names, name), append(c.machines, added), added
	return added
}

func (c *cluster) getMachine(name string) *machine { return c.machinesByName[name] }

func (c *cluster) listDestinations(names []string) (destinations []routing.Destination) {
	for _, name := range names {
		destinations = append(destinations, c.getMachine(name).getDestination())
	}
	return destinations
}

// createSystemBucket starts every machine, and creates the system bucket on systemNames and the clients' access key.
func (c *cluster) createSystemBucket(systemNames []string) error {
	c.removeFaults()
	err := waitUntil(time.Second, c.checkRunning)
	if err != nil {
		return err
	}
	err = c.runCommand(systemNames[0], func(ctx context.Context, first *node.Node) error {
		if err := first.Directory.CreateSystemBucket(ctx, c.listDestinations(systemNames)); err != nil {
			return err
		}
		if !c.isUnfinalized {
			if err := first.Directory.RaiseClusterVersion(ctx, version.GetClusterRange().Max); err != nil {
				return err
			}
		}
		return storeAccessKey(ctx, first, &directory.AccessKey{ID: accessKeyID, Rights: map[string]directory.Right{directory.AllBuckets: directory.RightAdmin}})
	})
	for _, name := range c.names {
		if err == nil {
			err = c.runCommand(name, func(ctx context.Context, joining *node.Node) error {
				return errors.Join(joining.Directory.JoinCluster(ctx, systemNames[0]), joining.Directory.Refresh(ctx))
			})
		}
	}
	return err
}

func storeAccessKey(ctx context.Context, running *node.Node, key *directory.AccessKey) error {
	return running.Directory.AccessKeys.Update(ctx, key.ID, func(*directory.AccessKey) (*directory.AccessKey, error) { return key, nil })
}

// runCommand calls command on the node of one machine. The result is an error if the process crashes meanwhile.
func (c *cluster) runCommand(name string, command func(context.Context, *node.Node) error) error {
	host := c.getMachine(name)
	running := host.getNode()
	if running == nil {
		return errNodeStopped
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	if err := command(ctx, running); host.getNode() == running {
		return err
	}
	return errNodeStopped
}

// runConfigCommand is runCommand for a command that returns a chosen config.
func (c *cluster) runConfigCommand(name string, command func(context.Context, *node.Node) (*routing.Config, error)) (config *routing.Config, err error) {
	err = c.runCommand(name, func(ctx context.Context, running *node.Node) (err error) {
		config, err = command(ctx, running)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.monitor.observeConfig(config)
	return config, nil
}

// createBucket creates bucket with sources on sourceNames, through the node on via.
func (c *cluster) createBucket(via, bucket string, sourceNames []string) (*routing.Config, error) {
	return c.runConfigCommand(via, func(ctx context.Context, running *node.Node) (*routing.Config, error) {
		return running.Directory.CreateBucketOnce(ctx, directory.Creation{Name: bucket, RequestID: routing.DrawID[uint64](),
			Destinations: c.listDestinations(sourceNames), IsHashed: c.areBucketsHashed})
	})
}

// proposeConfig has the result of plan chosen, through the node on via. plan receives that node's time.
func (c *cluster) proposeConfig(via string, partitionID routing.PartitionID, plan func(current *routing.Config, now int64) (*routing.Config, error)) (*routing.Config, error) {
	return c.runConfigCommand(via, func(ctx context.Context, running *node.Node) (*routing.Config, error) {
		return running.Reconfigurer.Propose(ctx, partitionID, func(current *routing.Config) (*routing.Config, error) {
			return plan(current, c.getMachine(via).getTime().UnixNano())
		})
	})
}

// startMove starts a move whose window opens after delay.
func (c *cluster) startMove(via string, partitionID routing.PartitionID, from, to string, delay time.Duration) (*routing.Config, error) {
	return c.proposeConfig(via, partitionID, func(current *routing.Config, now int64) (*routing.Config, error) {
		return current.StartMove(routing.NodeID(from), c.getMachine(to).getDestination(), now+int64(delay), now)
	})
}

func (c *cluster) abortMove(via string, partitionID routing.PartitionID) (*routing.Config, error) {
	return c.proposeConfig(via, partitionID, func(current *routing.Config, now int64) (*routing.Config, error) {
		return current.AbortMove("aborted by the operator", now)
	})
}

// startSplit starts to move the routing keys from point on to a child with sources on childNames.
func (c *cluster) startSplit(via string, partitionID routing.PartitionID, point string, childNames []string) (*routing.Config, error) {
	return c.proposeConfig(via, partitionID, func(current *routing.Config, now int64) (*routing.Config, error) {
		return current.StartSplit(point, c.listDestinations(childNames), now)
	})
}

func (c *cluster) abortSplit(via string, partitionID routing.PartitionID) (*routing.Config, error) {
	return c.proposeConfig(via, partitionID, func(current *routing.Config, now int64) (*routing.Config, error) {
		return current.AbortSplit("aborted by the operator", now)
	})
}

func (c *cluster) deleteBucket(via string, partitionID routing.PartitionID) error {
	return c.runCommand(via, func(ctx context.Context, running *node.Node) error {
		return running.Reconfigurer.DeleteBucket(ctx, partitionID, nil)
	})
}

func (c *cluster) confirmDisk(name string) error {
	c.trace.addEvent("operator: confirms the disk of %s", name)
	return c.runCommand(name, func(_ context.Context, running *node.Node) error { return running.Replicas.ConfirmDisk() })
}

// removeFaults heals the network, the disks and the clocks, and starts every stopped machine.
func (c *cluster) removeFaults() {
	c.trace.addEvent("fault: all faults end")
	c.network.removeFaults()
	for _, host := range c.machines {
		host.removeFaults()
	}
}

// close stops every node, and returns once every timer of the simulation has fired.
func (c *cluster) close() {
	c.stopMachines()
	time.Sleep(time.Hour)
}

func (c *cluster) stopMachines() {
	c.isClosed.Store(true)
	for _, host := range c.machines {
		host.crashProcess()
	}
	c.processes.Wait()
}

// checkPromises returns the violations that the monitor has seen, and those in the clients' history. It must be called
// after close and outside the bubble, where the checker's timeout works.
func (c *cluster) checkPromises() error {
	var failures []error
	for _, violation := range c.monitor.violations {
		failures = append(failures, errors.New(violation))
	}
	return errors.Join(append(failures, history.Check(&c.monitor.history, history.Options{}).GetError(), history.CheckVersions(c.monitor.versionOperations))...)
}

// waitUntil is clock.WaitUntil for a check that does not block.
func waitUntil(timeout time.Duration, check func() error) error {
	return clock.WaitUntil(context.Background(), timeout, 250*time.Millisecond, func(context.Context) error { return check() })
}

// forceRecover runs a forced recovery on the node called via.
func (c *cluster) forceRecover(via string, partitionID routing.PartitionID, survivor string, destinations []string, destroyed ...routing.NodeID) (*routing.Config, error) {
	return c.runConfigCommand(via, func(ctx context.Context, running *node.Node) (*routing.Config, error) {
		plan := reconfig.Forcing{Survivor: c.getMachine(survivor).getDestination(), Destinations: c.listDestinations(destinations), Destroyed: destroyed}
		if partitionID == routing.SystemBucketID {
			var err error
			if plan.ClusterID, err = c.inviteMachines(running.Directory.GetSystemConfig(), destroyed); err != nil {
				return nil, err
			}
		}
		return running.Reconfigurer.ForceRecover(ctx, partitionID, plan)
	})
}

func (c *cluster) listStoppedNodes() (nodeIDs []routing.NodeID) {
	for _, host := range c.machines {
		if host.getNode() == nil {
			nodeIDs = append(nodeIDs, host.getNodeID())
		}
	}
	return nodeIDs
}
