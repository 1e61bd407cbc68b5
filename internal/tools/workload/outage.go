package workload

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

const (
	outageWritesPerGroup  = 4
	maxOutageWriteTimeout = 3 * time.Second
)

// findOutages returns the intervals in which faults left target without a quorum. It records those in which that is
// certain, so that the checker can require that writes were refused.
func (r *run) findOutages(target *partition, exposures []exposure) []interval {
	var outages []interval
	for index, first := range exposures {
		for _, second := range exposures[:index] {
			a, b := r.events[first.eventIndex], r.events[second.eventIndex]
			if !a.IsFault() || !b.IsFault() || a.node == b.node {
				continue
			}
			nodeIDs := []routing.NodeID{routing.NodeID(a.node), routing.NodeID(b.node)}
			overlap := first.intersect(second.interval)
			if overlap.start = max(overlap.start, r.findDependenceStart(target, nodeIDs)); overlap.start >= overlap.end {
				continue
			}
			outages = append(outages, overlap)
			outage := history.Outage{Bucket: target.bucket.name, Keys: target.getKeys(), Start: max(a.DownFrom, b.DownFrom), End: min(a.DownUpTo, b.DownUpTo)}
			if outage.Start < outage.End && isOutageCertain(target, nodeIDs, outage) {
				r.recordOutage(outage)
			}
		}
	}
	return outages
}

func (r *run) recordOutage(outage history.Outage) {
	r.recorder.addRecord(func(batch *history.History) { batch.Outages = append(batch.Outages, outage) })
}

func hasQuorumWithout(config *routing.Config, nodeIDs []routing.NodeID) bool {
	return config.HasQuorum(config.SelectSources(func(source *routing.Source) bool { return !slices.Contains(nodeIDs, source.NodeID) }))
}

// findDependenceStart returns the offset from which every quorum of target needed one of nodeIDs, or math.MaxInt64. A
// pending source is in no quorum, and the two ends of a move replace each other.
func (r *run) findDependenceStart(target *partition, nodeIDs []routing.NodeID) time.Duration {
	for index, seen := range r.listLoadConfigs(target) {
		config := seen.SelectQuorums(target.start)
		if hasQuorumWithout(config, nodeIDs) {
			continue
		} else if index == 0 {
			return math.MinInt64
		}
		start := int64(0)
		for _, nodeID := range nodeIDs {
			if source := config.FindSource(nodeID); source != nil {
				start = max(start, source.WriteFrom)
			}
		}
		return r.convertInterval(start, 0).start
	}
	return math.MaxInt64
}

// isOutageCertain reports whether target had no quorum without nodeIDs under a config from before outage, and no later
// move or split can have changed that.
func isOutageCertain(target *partition, nodeIDs []routing.NodeID, outage history.Outage) bool {
	var before *routing.Config
	for _, seen := range target.configs.listConfigs() {
		if seen.seenAt <= outage.Start {
			before = seen.Config
		}
	}
	if before == nil || hasQuorumWithout(before, nodeIDs) || before.PartitionID != target.configs.getNewest().PartitionID {
		return false
	}
	firstIndex := slices.IndexFunc(target.Moves, func(move *adminapi.Move) bool { return move.IsSameMove(adminapi.NewMove(before)) })
	if firstIndex < 0 || !before.IsMoving() {
		firstIndex++
	}
	return !slices.ContainsFunc(target.Moves[firstIndex:], func(move *adminapi.Move) bool {
		return (slices.Contains(nodeIDs, move.From) || slices.Contains(nodeIDs, move.To)) && move.RequestedAt.UnixNano() < outage.End
	})
}

// writeDuringOutage tests the second half of promise 5, which few timelines do. It kills two sources of a partition
// of the hottest bucket, writes to it with a client of each group, restarts the sources, and reads the keys back.
func (r *run) writeDuringOutage(ctx context.Context) error {
	if err := r.refreshConfigs(ctx); err != nil {
		return err
	}
	const keyPrefix = spec.UploadPrefix + "outage-"
	target, keyNumber := r.catalog.hottest, 0
	stopped := target.findKeyPartition(keyPrefix + "0")
	for deadline := time.Now().Add(persistenceTimeout); stopped.configs.getNewest().IsMoving() || stopped.configs.getNewest().IsSplitting(); {
		if time.Now().After(deadline) {
			return nil // Its sources may change, so the promise stays partly tested.
		} else if err := cmp.Or(clock.Sleep(ctx, remotePollInterval), r.refreshBucket(ctx, target)); err != nil {
			return err
		}
		stopped = target.findKeyPartition(keyPrefix + "0")
	}
	config := stopped.configs.getNewest()
	survivorIndex := slices.IndexFunc(r.nodes, func(node clusterfile.Node) bool { return node.ID == string(config.Sources[0].NodeID) })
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
				key = keyPrefix + "0" + strings.TrimPrefix(strconv.Itoa(keyNumber), "0")
			}
			calls, names = append(calls, request{client: writer, bucket: target, key: key, operation: spec.Upload}), append(names, objectName{target, key})
		}
	}
	applyToOthers := func(action string) error {
		return errors.Join(r.applyNodeAction(action, string(config.Sources[1].NodeID)), r.applyNodeAction(action, string(config.Sources[2].NodeID)))
	}
	r.logf("Writing to %s with two of its copies down.", stopped)
	r.performRequests(ctx, calls) // Otherwise a client could fail for lack of a config or a connection.
	if err := applyToOthers(spec.ActionKill); err != nil {
		return err
	}
	start := r.getTime()
	r.performRequests(ctx, calls)
	outage := history.Outage{Bucket: target.name, Keys: config.Interval, Start: start, End: r.getTime()}
	if err := applyToOthers(actionStart); err != nil {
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
	if after := stopped.configs.getNewest(); after.Interval == config.Interval && after.Move.RequestedAt == config.Move.RequestedAt {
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
