package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// configObserver holds the configs that the copies have reported, for the check of promise 4.
type configObserver struct {
	mutex    sync.Mutex
	configs  map[wire.Fence]*routing.Config
	childIDs []routing.PartitionID // Of all splits, aborted ones included, in the order of their discovery.
}

// drawChildID prefers the children of the latest splits. It returns 0 if there is none.
func (o *configObserver) drawChildID() routing.PartitionID {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.childIDs) == 0 {
		return 0
	}
	return o.childIDs[len(o.childIDs)-1-rand.N(min(len(o.childIDs), pickRandom([]int{4, 4, len(o.childIDs)})))]
}

// inspectCopy returns and records the config that a node has installed, or nil.
func (c *testCluster) inspectCopy(ctx context.Context, nodeID string, partitionID routing.PartitionID) *wire.InspectReply {
	reply, err := dispatch.Inspect(ctx, c.pool, c.getNode(nodeID).Address, wire.InspectRequest{PartitionID: partitionID})
	if err != nil {
		return nil
	}
	c.recordConfig(nodeID, reply.Config.GetChosen())
	return reply
}

func (c *testCluster) recordConfig(nodeID string, config *routing.Config) {
	if child := config.GetCarriedChild(); child != nil {
		c.recordConfig(nodeID, child)
	}
	c.observer.mutex.Lock()
	defer c.observer.mutex.Unlock()
	known := c.observer.configs[wire.NewFence(config)]
	c.observer.configs[wire.NewFence(config)] = config
	if config.Split != nil && !slices.Contains(c.observer.childIDs, config.Split.ChildID) {
		c.observer.childIDs = append(c.observer.childIDs, config.Split.ChildID)
	}
	switch {
	case known != nil && !known.IsEqual(config):
		c.addViolation("%s reports %+v, and another copy reported %+v", nodeID, *config, *known)
	case config.Move.GapCount > 0 || config.Split != nil && config.Split.Record.GapCount > 0:
		c.addViolation("the verification of %s found entries that the feed had not delivered: %+v %+v", config, config.Move, config.Split)
	}
}

// watchCopies polls one node's copies of the partitions that getPartitionID returns. A node with a new incarnation may
// have an old disk.
func (c *testCluster) watchCopies(l *load, nodeID string, getPartitionID func() routing.PartitionID) {
	replies := map[routing.PartitionID]*wire.InspectReply{}
	l.addLoop(40*time.Millisecond, func() {
		partitionID := getPartitionID()
		if partitionID == 0 {
			return
		}
		if reply, previous := c.inspectCopy(l.ctx, nodeID, partitionID), replies[partitionID]; reply != nil {
			if previous != nil && reply.Standing.Incarnation == previous.Standing.Incarnation && reply.Config.Version < previous.Config.Version {
				c.addViolation("%s went back from %s to %s", nodeID, &previous.Config, &reply.Config)
			}
			replies[partitionID] = reply
		}
	})
}

// checkOwners checks that a key has one owner: a config that covers the start of another partition precedes all of its configs.
func (c *testCluster) checkOwners() {
	firstConfigs := map[routing.PartitionID]*routing.Config{}
	for _, config := range c.observer.configs {
		if first := firstConfigs[config.PartitionID]; first == nil || config.Version < first.Version {
			firstConfigs[config.PartitionID] = config
		}
	}
	for _, config := range c.observer.configs {
		for _, first := range firstConfigs {
			if first.PartitionID != config.PartitionID && first.GetBucketID() == config.GetBucketID() &&
				config.Interval.Contains(first.Interval.Start) && config.Version >= first.Version {
				c.addViolation("both %s and %s cover %q", config, first, first.Interval.Start)
			}
		}
	}
}

// countTransfers counts the moves and splits whose end some copy has reported.
func (c *testCluster) countTransfers() {
	isCounted := map[routing.MoveRecord]bool{}
	for _, config := range c.observer.configs {
		if move := config.Move; move.EndedAt != 0 && !isCounted[move] {
			isCounted[move] = true
			c.countEvent(fmt.Sprint("move ", adminapi.NewMove(config).State))
		}
		if split := config.Split; split != nil && !config.IsSplitting() && !isCounted[split.Record] {
			isCounted[split.Record] = true
			c.countEvent(fmt.Sprint("split ", adminapi.NewSplit(config).State))
		}
	}
}
