package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// A run ends with writes to a partition that has two copies down. That tests the second half of promise 5, which few timelines do.
const (
	outageKeyPrefix       = spec.UploadPrefix + "outage-"
	outageWritesPerGroup  = 4
	maxOutageWriteTimeout = 3 * time.Second
	// Shard 0 writes these keys of the control bucket to make the inject phase kill the nodes, and start them.
	outageStartKey = "outage-start"
	outageEndKey   = "outage-end"
	// maxOutageDuration ends an outage that includes the control bucket.
	maxOutageDuration = 15 * time.Second
	// readBackBarrierTimeout is how long shard 0 waits for the read-backs of the other shards.
	readBackBarrierTimeout = 5 * time.Minute
)

// plannedOutage names the nodes whose inject phase waits for outageStartKey.
type plannedOutage struct {
	Bucket  int
	NodeIDs []string
}

// planOutage chooses the last bucket that the events leave alone, or else the one with the fewest nodes in events.
func (r *run) planOutage() *plannedOutage {
	r.markChangingBuckets()
	var best *plannedOutage
	bestCost := 0.0
	for _, candidate := range slices.Backward(r.catalog.buckets) {
		nodeIDs := listNewSources(candidate.findKeyPartition(outageKeyPrefix + "0"))
		cost := 2 * convertBool(candidate.isChangePlanned.Load())
		for _, nodeID := range nodeIDs {
			cost += convertBool(r.planner.isSpared[nodeID]) + convertBool(r.planner.isLeaving[nodeID])
		}
		if best == nil || cost < bestCost {
			best, bestCost = &plannedOutage{candidate.index, nodeIDs}, cost
		}
	}
	return best
}

// injectOutage kills and starts those nodes of this process that shard 0 names after the read-back.
func (r *run) injectOutage(ctx context.Context) error {
	isForeign := func(nodeID string) bool { return r.FaultNodeID != "" && nodeID != r.FaultNodeID }
	if r.outage == nil || len(slices.DeleteFunc(r.outage.NodeIDs, isForeign)) == 0 {
		return nil
	}
	r.control.pollInterval = remotePollInterval // Only three processes still poll.
	var nodeIDs []string
	if err := cmp.Or(r.sleepUntil(ctx, r.workload.Duration.Duration), r.control.waitForValue(ctx, outageStartKey, &nodeIDs, time.Now().Add(readyTimeout))); err != nil {
		return err
	}
	if nodeIDs = slices.DeleteFunc(nodeIDs, isForeign); len(nodeIDs) == 0 {
		return nil
	}
	err := r.applyNodeActions(spec.ActionKill, nodeIDs)
	endCtx, cancel := context.WithTimeout(ctx, maxOutageDuration)
	defer cancel()
	_ = r.control.waitForValue(endCtx, outageEndKey, new(bool), time.Now().Add(maxOutageDuration)) // The nodes return in any case.
	return errors.Join(err, r.applyNodeActions(actionStart, nodeIDs))
}

func (r *run) applyNodeActions(action string, nodeIDs []string) (err error) {
	for _, nodeID := range nodeIDs {
		err = errors.Join(err, r.applyNodeAction(action, nodeID))
	}
	return err
}

// testLocalOutage stops two sources of the hottest bucket.
func (r *run) testLocalOutage(ctx context.Context) error {
	if err := r.refreshConfigs(ctx); err != nil {
		return err
	}
	return r.writeDuringOutage(ctx, r.catalog.hottest, nil, func(nodeIDs []string, write func()) (bool, error) {
		if err := r.applyNodeActions(spec.ActionKill, nodeIDs); err != nil {
			return false, err
		}
		write()
		return true, r.applyNodeActions(actionStart, nodeIDs)
	})
}

// testExternalOutage lets the inject phase stop two of the planned nodes, once all shards have read their keys back.
func (r *run) testExternalOutage(ctx context.Context) error {
	if err := r.control.gatherShards(ctx, "read-back", time.Now().Add(readBackBarrierTimeout)); err != nil || r.Shard.Index > 0 {
		return err
	} else if r.outage == nil {
		return errors.New("no outage was planned")
	}
	defer r.endPhase(report.Phase{Name: report.PhaseOutage, Start: time.Now()})
	target, isRequested := r.catalog.buckets[r.outage.Bucket], false
	if err := r.refreshBucket(ctx, target); err != nil {
		return err
	}
	err := r.writeDuringOutage(ctx, target, r.outage.NodeIDs, func(nodeIDs []string, write func()) (bool, error) {
		areDown := func() bool {
			return !slices.ContainsFunc(nodeIDs, func(nodeID string) bool {
				_, isUnavailable := r.probeNode(ctx, findNode(r.nodes, nodeID).Address) // A silent node may still accept writes.
				return !isUnavailable
			})
		}
		isRequested = true
		if err := r.control.putValue(ctx, outageStartKey, nodeIDs); err != nil {
			return false, err
		}
		for deadline, downCount := time.Now().Add(maxOutageDuration), 0; downCount < minProbeFailureCount; {
			if downCount++; !areDown() {
				downCount = 0
			}
			if time.Now().After(deadline) || clock.Sleep(ctx, remotePollInterval) != nil {
				return false, fmt.Errorf("nodes %v did not refuse connections, so the fault was not injected", nodeIDs)
			}
		}
		write()
		return areDown(), r.control.putValue(ctx, outageEndKey, true)
	})
	if !isRequested {
		err = errors.Join(err, r.control.putValue(ctx, outageStartKey, []string{}))
	}
	return err
}

// writeDuringOutage writes to a partition of target with a client of each group, and reads the keys back. stopNodes calls write
// while two sources are down, and reports whether they were down throughout. If stoppable is not nil, it lists the nodes that may be chosen.
func (r *run) writeDuringOutage(ctx context.Context, target *bucket, stoppable []string, stopNodes func(nodeIDs []string, write func()) (wereDown bool, err error)) error {
	stopped := target.findKeyPartition(outageKeyPrefix + "0")
	for deadline := time.Now().Add(persistenceTimeout); stopped.configs.getNewest().IsMoving() || stopped.configs.getNewest().IsSplitting(); {
		if time.Now().After(deadline) {
			return nil // Its sources may change, so the promise stays partly tested.
		} else if err := cmp.Or(clock.Sleep(ctx, remotePollInterval), r.refreshBucket(ctx, target)); err != nil {
			return err
		}
		stopped = target.findKeyPartition(outageKeyPrefix + "0")
	}
	config := stopped.configs.getNewest()
	survivorID, nodeIDs := string(config.Sources[0].NodeID), listNewSources(stopped)
	if moved := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID string) bool { return stoppable == nil || slices.Contains(stoppable, nodeID) }); len(moved) > 1 {
		return nil // The promise stays partly tested.
	} else if len(moved) == 1 {
		survivorID = moved[0]
	}
	nodeIDs = slices.DeleteFunc(nodeIDs, func(nodeID string) bool { return nodeID == survivorID })
	survivorIndex, keyNumber := slices.IndexFunc(r.nodes, func(node clusterfile.Node) bool { return node.ID == survivorID }), 0
	var calls []request
	var names []objectName
	for groupIndex := range r.workload.Clients {
		// The ID selects the survivor as the endpoint of an S3 client.
		writer, err := r.createClient(groupIndex*len(r.nodes)+survivorIndex, &r.workload.Clients[groupIndex], 0)
		if err != nil {
			return err
		}
		defer writer.Close()
		for range outageWritesPerGroup {
			key := ""
			for ; key == "" || !config.Interval.ContainsKey(key); keyNumber++ {
				key = outageKeyPrefix + "0" + strings.TrimPrefix(strconv.Itoa(keyNumber), "0")
			}
			calls, names = append(calls, request{client: writer, bucket: target, key: key, operation: spec.Upload}), append(names, objectName{target, key})
		}
	}
	r.logf("Writing to %s with two of its copies down.", stopped)
	r.performRequests(ctx, calls) // Otherwise a client could fail for lack of a config or a connection.
	outage := history.Outage{Bucket: target.name, Keys: config.Interval}
	wereDown, err := stopNodes(nodeIDs, func() {
		outage.Start = r.getTime()
		r.performRequests(ctx, calls)
		outage.End = r.getTime()
	})
	if err != nil {
		return err
	}
	transfer, err := r.newBulkTransfer(request{operation: spec.Get, isReadBack: true})
	if err != nil {
		return err
	}
	defer closeClients(transfer.clients)
	if err := cmp.Or(transfer.processObjects(ctx, slices.Values(names)), r.refreshBucket(ctx, target)); err != nil {
		return err
	}
	// The cluster may have moved or split the partition just before the kills.
	if after := stopped.configs.getNewest(); wereDown && after.Interval == config.Interval && after.Move.RequestedAt == config.Move.RequestedAt {
		r.recordOutage(outage)
	}
	return nil
}

// performRequests performs calls concurrently. Only the history has their outcomes.
func (r *run) performRequests(ctx context.Context, calls []request) {
	ctx, cancel := context.WithTimeout(ctx, maxOutageWriteTimeout)
	defer cancel()
	var senders sync.WaitGroup
	for index := range calls {
		senders.Go(func() { _, _ = r.performRequest(ctx, &calls[index]) })
	}
	senders.Wait()
}
