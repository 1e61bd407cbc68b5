package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/procfs"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// client is one logical client, with its own config cache, connections and retry state.
type client struct {
	driver.Driver
	id         uint32
	group      *spec.ClientGroup
	groupIndex int
	buckets    []*bucket // nil if it uses all.
}

// openEventLoop sets r.eventLoop if this shard has many clients. It spares each of their connections a goroutine, whose
// stack every garbage collection would scan.
func (r *run) openEventLoop() (err error) {
	const minClientCount = 500
	clientCount := 0
	for _, group := range r.workload.Clients {
		clientCount += group.Count
	}
	if clientCount/r.Shard.Count >= minClientCount {
		r.eventLoop, err = rpc.NewEventLoop()
	}
	return err
}

// createClients returns this shard's clients by group. Client IDs are assigned to the shards in turn.
func (r *run) createClients() ([][]*client, error) {
	groups, id := make([][]*client, len(r.workload.Clients)), 0
	for groupIndex := range groups {
		group := &r.workload.Clients[groupIndex]
		staleCount := 0
		for index := range group.Count {
			id++
			// Stale clients are spaced evenly, so that a small group has its exact share too.
			versionsBehind := 0
			if float64(staleCount)+0.5 <= float64(index+1)*group.StaleFraction {
				versionsBehind = group.VersionsBehind[staleCount%len(group.VersionsBehind)]
				staleCount++
			}
			if id%r.Shard.Count != r.Shard.Index {
				continue
			}
			created, err := r.createClient(id, group, versionsBehind)
			if err != nil {
				return groups, fmt.Errorf("create a client of group %q: %w", group.Name, err)
			}
			created.groupIndex = groupIndex
			groups[groupIndex] = append(groups[groupIndex], created)
		}
	}
	return groups, nil
}

func (r *run) createClient(id int, group *spec.ClientGroup, versionsBehind int) (created *client, err error) {
	random := rand.New(rand.NewPCG(r.workload.Seed, uint64(id)))
	created = &client{id: uint32(id), group: group}
	for range group.BucketCount {
		created.buckets = append(created.buckets, r.catalog.buckets[r.catalog.popularity.drawIndex(random)])
	}
	if group.Protocol != spec.ProtocolNative {
		created.Driver, err = driver.NewHTTP(group.Protocol, driver.HTTPOptions{Endpoints: r.Target.Endpoints, FirstEndpoint: id,
			AccessKey: r.Target.AccessKey, SecretKey: r.Target.SecretKey, Region: r.Target.Region,
			MaxConnections: group.MaxConnections, Timeout: group.AttemptTimeout.Duration,
			OnRequest: func(bucketName, key string) { r.countRequest(r.catalog.byName[bucketName], key, time.Now()) }})
		return created, err
	}
	poolOptions, isImmediate := r.poolOptions, group.Retry != spec.RetryBackoff
	poolOptions.EventLoop = r.eventLoop
	poolOptions.MaxConnections, poolOptions.IgnoresThrottles = group.MaxConnections, group.Retry == spec.RetryImmediate
	options := dispatch.Options{Seeds: r.addresses, Timeout: r.workload.Timeout.Duration, IsBackoffDisabled: isImmediate, OnAttempt: r.recordAttempt}
	if random.Float64() < group.SlowClockFraction {
		options.Clock = func() time.Time { return time.Now().Add(-group.ClockLag.Duration) }
	}
	if versionsBehind > 0 {
		options.PinConfig = func(own *routing.Config) *routing.Config {
			configs := &r.catalog.byName[own.Name].findPartition(own.Interval.Start).configs
			return configs.findStaleConfig(own, uint64(versionsBehind), r.convertOffset(0))
		}
	}
	created.Driver = driver.NewNative(poolOptions, options)
	return created, nil
}

func closeClients(groups ...[]*client) {
	for _, clients := range groups {
		for _, closed := range clients {
			closed.Close()
		}
	}
}

func (r *run) countRequest(target *bucket, key string, sentAt time.Time) {
	if start := r.loadStart.Load(); start != nil && target != nil && !sentAt.Before(*start) {
		if counts, second := target.findKeyPartition(key).requestCounts, int(sentAt.Sub(*start)/time.Second); second < len(counts) {
			counts[second].Add(1)
		}
	}
}

// recordAttempt keeps the evidence for promises 3 and 4: every config handed to a client, and each answered write
// request that is redirected or whose config changes.
func (r *run) recordAttempt(attempt dispatch.Attempt) {
	target, status := r.catalog.byName[attempt.Bucket], attempt.Status
	if !errors.Is(attempt.Err, rpc.ErrNotSent) {
		r.countRequest(target, attempt.Key, attempt.StartedAt)
	}
	if status == nil || target == nil {
		return
	}
	if status.Config != nil {
		r.recordConfig(target, status.Config)
	}
	isWrite := attempt.Method == wire.MethodToken || attempt.Method == wire.MethodPut
	if isWrite && r.loadStart.Load() != nil && (target.isChangePlanned.Load() || status.Code == wire.CodeRedirect ||
		len(r.listLoadConfigs(target.findKeyPartition(attempt.Key))) > 1) {
		record := history.Attempt{PartitionID: attempt.PartitionID, Key: attempt.Key, Address: attempt.Address, Start: r.convertTime(attempt.StartedAt),
			End: r.getTime(), NamedVersion: attempt.ConfigVersion, ReplyVersion: status.Config.GetVersion(), MayForward: attempt.IsForwarded,
			IsStored: attempt.Method == wire.MethodPut && status.Code == wire.CodeOK, IsRedirected: status.Code == wire.CodeRedirect}
		if status.Config != nil {
			record.ReplyPartitionID = status.Config.GetChosen().PartitionID
		}
		r.recorder.addRecord(func(batch *history.History) { batch.Attempts = append(batch.Attempts, record) })
	}
}

func (r *run) recordConfig(target *bucket, config *routing.Config) {
	if now := r.getTime(); target.addConfig(config.GetChosen(), now) {
		r.recorder.addConfigReport(&history.ConfigReport{Start: now, End: now, Config: *config})
	}
}

// listLoadConfigs returns the configs of target from the one that was in force at the start of the measured load on.
func (r *run) listLoadConfigs(target *partition) []seenConfig {
	return target.configs.listConfigsSince(r.convertOffset(0))
}

// checkDescriptorLimit fails if this shard's clients would need more sockets than the process may open.
func (r *run) checkDescriptorLimit() error {
	const reservedCount = 500
	if !r.hasPhase(PhaseRun) {
		return nil
	}
	socketCount, nodeCount := 0, r.workload.Cluster.NodeCount
	if r.Target.Cluster != nil {
		nodeCount = len(r.Target.Cluster.Nodes)
	}
	for _, group := range r.workload.Clients {
		perClient := 1
		if group.Protocol == spec.ProtocolNative {
			perClient = min(group.MaxConnections, nodeCount)
		}
		socketCount += perClient * group.Count
	}
	process, err := procfs.Self()
	if err != nil {
		return nil // Only Linux has /proc.
	}
	if limits, err := process.Limits(); err == nil && limits.OpenFiles > reservedCount {
		if available := limits.OpenFiles - reservedCount; uint64(socketCount/r.Shard.Count) > available {
			return fmt.Errorf("the clients need up to %d sockets, and a process may open %d files: split the run over at least %d "+
				"shards or --processes, or lower --scale or max_connections", socketCount, limits.OpenFiles, uint64(socketCount)/available+1)
		}
	}
	return nil
}
