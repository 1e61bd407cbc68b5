package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The buckets of a run. Only the scratch bucket is ever deleted.
const (
	mainBucket    = "main"
	scratchBucket = "scratch"
)

// run is the simulation of one seed: set-up, a phase of faults, commands and operations, and then healing.
type run struct {
	*cluster
	profile        profile
	diskBound      *diskBound
	wakeups        chan struct{}
	newKeyCount    atomic.Int64
	hasClockJumped atomic.Bool
}

// runOptions select the kinds of run.
type runOptions struct {
	isBoundExceeded bool
	splitRate       float64 // The share of the seeds whose buckets split.
	hasFullFaults   bool    // The seeds with splits have all kinds of fault, at their full length.
	hasDrains       bool
	hasFullVoters   bool
	forcedRate      float64 // The share of the seeds with forced recoveries.
	disasterRate    float64 // The share of the seeds that lose two sources of a partition. No other option applies to those.
	watchRate       float64 // The share of the seeds in which consumers watch the main bucket.
	versionRate     float64 // The share of the seeds with versioning.
	parallelRate    float64 // The share of the seeds with parallel reads.
	hasLegacyBucket bool    // The main bucket dates from disk format 2.
}

func newRun(seed uint64, options runOptions) *run {
	streams := newRandom(seed)
	profile := drawProfile(streams.deriveStream())
	if stream := streams.deriveStream(); stream.Float64() < options.splitRate {
		profile.addSplits(stream, options.hasFullFaults)
	}
	if options.hasFullVoters {
		profile.applyFullVoters(streams.deriveStream())
	}
	profile.addMethodLosses(streams.deriveStream())
	if stream := newRandom(seed ^ math.MaxUint32); stream.Float64() < options.forcedRate {
		profile.applyForcedRecoveries(stream)
	}
	profile.isBoundExceeded, profile.hasDrains, profile.hasLegacyBucket = options.isBoundExceeded, options.hasDrains, options.hasLegacyBucket
	profile.hasConsumers = newRandom(seed^math.MaxUint16).Float64() < options.watchRate
	profile.hasVersions = newRandom(seed^math.MaxUint8).Float64() < options.versionRate
	c := newCluster(^seed, profile.machineCount, profile.timing)
	c.isUnfinalized = seed%4 == 0
	c.areBucketsHashed = profile.isHashed
	if newRandom(seed^math.MaxInt16).Float64() < options.parallelRate {
		c.network.roundTrip.Store(int64(2 * baseLatency))
	}
	c.trace.addEvent("profile: %+v", profile)
	return &run{cluster: c, profile: profile, diskBound: &diskBound{cluster: c, isPerPartition: profile.hasSplits}, wakeups: make(chan struct{})}
}

// setUpBuckets starts the cluster, and creates the access keys and buckets.
func (r *run) setUpBuckets(buckets ...string) error {
	if err := r.createSystemBucket(r.drawNames(r.random, r.profile.systemSourceCount)); err != nil {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	for _, bucket := range buckets {
		if _, err := r.createBucket(r.names[0], bucket, r.drawNames(r.random, routing.CopyCount)); err != nil {
			return fmt.Errorf("create bucket %s: %w", bucket, err)
		}
	}
	if r.profile.hasSplits {
		err := r.runCommand(r.names[0], func(ctx context.Context, running *node.Node) error {
			return storeAccessKey(ctx, running, &directory.AccessKey{ID: guestKeyID})
		})
		if err != nil {
			return fmt.Errorf("create access key %s: %w", guestKeyID, err)
		}
	}
	return nil
}

// simulateSeed returns an error if the cluster fails to start, or to make progress after healing. Violations of safety are
// left to checkPromises.
func (r *run) simulateSeed() error {
	if err := r.setUpBuckets(mainBucket, scratchBucket); err != nil {
		return err
	}
	var actors []func(deadline time.Time)
	if r.profile.hasVersions {
		versionActors, err := r.setUpVersions()
		if err != nil {
			return err
		}
		actors = append(actors, versionActors...)
	}
	if r.profile.hasLegacyBucket { // It leaves machines stopped, so no bucket can be created after it.
		actor, err := r.setUpLegacyBucket()
		if err != nil {
			return err
		}
		actors = append(actors, actor)
	}
	for range r.profile.clientCount {
		actors = append(actors, newWorkload(r).runOperations)
	}
	if r.network.roundTrip.Load() > 0 {
		stream := r.random.deriveStream()
		actors = append(actors, func(deadline time.Time) { r.runReads(stream, deadline) })
	}
	commander := newOperator(r)
	actors = append(actors, commander.issueCommands)
	if r.profile.hasDrains {
		stream := r.random.deriveStream()
		actors = append(actors, func(deadline time.Time) { r.drainNodes(stream, deadline) })
	}
	if r.profile.category == categoryForced {
		stream := r.random.deriveStream()
		actors = append(actors, func(deadline time.Time) { r.forceRecoveries(stream, deadline) })
	}
	consumers := r.startConsumers()
	defer consumers.stopAll()
	injector, deadline := newFaultInjector(r), time.Now().Add(r.profile.duration)
	r.monitor.setConfigCallback(func(config *routing.Config) {
		r.wakeClient()
		commander.reportConfig(config)
		injector.injectFaultAfter(config)
	})
	var running sync.WaitGroup
	for _, actor := range actors {
		running.Go(func() { actor(deadline) })
	}
	injector.injectFaults(deadline)
	r.removeFaults()
	healedAt := time.Now()
	running.Wait()
	if r.profile.isBoundExceeded {
		if waitUntil(maxMessageDelay, r.advanceHealing) != nil {
			r.monitor.countEvent("cluster blocked")
		}
		_ = r.checkAvailability() // The history holds whatever the reads return.
		return nil
	}
	if err := waitUntil(progressTimeout-time.Since(healedAt), r.advanceHealing); err != nil {
		return fmt.Errorf("the cluster has not settled: %w", err)
	}
	r.countOutcome()
	if err := r.checkAvailability(); err != nil {
		return err
	}
	return consumers.checkAll()
}

// countOutcome counts the run as one with splits, and as one in which a split has committed.
func (r *run) countOutcome() {
	if r.profile.hasSplits {
		r.monitor.countEvent("run with splits")
	}
	if slices.ContainsFunc(r.monitor.listNewestConfigs(), func(config *routing.Config) bool { return !config.IsRoot() }) {
		r.monitor.countEvent("run with a committed split")
	}
}

// advanceHealing aborts the moves that a wrong clock has postponed, and checks whether the cluster has settled.
func (r *run) advanceHealing() error {
	err := r.checkSettled()
	if err == nil || !r.hasClockJumped.Load() {
		return err
	}
	for _, config := range r.monitor.listNewestConfigs() {
		// A wrong clock has scheduled this move for hours from now.
		if scheduled := config.Move; config.IsMoving() && !config.IsJoint() && scheduled.ScheduledAt > scheduled.RequestedAt &&
			time.Until(time.Unix(0, scheduled.ScheduledAt)) > 2*time.Second {
			_, _ = r.abortMove(r.names[0], config.PartitionID) // After a failure, the next call tries again.
		}
	}
	return err
}

// checkAvailability reads every key back in full, and then lists and writes, with a new client. Late messages may still
// change a config, so each step has the time of a few retries.
func (r *run) checkAvailability() error {
	reader := r.newClient(dispatch.Options{}, false)
	reader.isReadBack = true
	var failures []error
	mainKeys := slices.Clone(objectKeys[:r.profile.keyCount])
	for index := range r.newKeyCount.Load() {
		mainKeys = append(mainKeys, formatNewKey(index+1))
	}
	for bucket, keys := range map[string][]string{mainBucket: mainKeys, scratchBucket: r.profile.scratchKeys} {
		failures = append(failures, waitUntil(maxMessageDelay, func() error {
			if r.monitor.getNewestConfig(bucket).Status == routing.StatusDeleted {
				if _, err := r.createBucket(r.names[0], bucket, r.names[:routing.CopyCount]); err != nil {
					return fmt.Errorf("create bucket %s again: %w", bucket, err)
				}
			}
			return reader.checkServes(bucket, keys)
		}))
	}
	if r.profile.hasVersions {
		failures = append(failures, r.checkVersionsServed())
	}
	return errors.Join(failures...)
}

// checkServes returns an error unless bucket serves a read of each key, a listing and a write.
func (c *client) checkServes(bucket string, keys []string) error {
	for _, key := range keys {
		if _, err := c.getObject(bucket, key, dispatch.GetOptions{}); err != nil {
			return fmt.Errorf("read %s/%s back: %w", bucket, key, err)
		}
	}
	if err := c.listPages(bucket, dispatch.ListOptions{}, 1); err != nil {
		return fmt.Errorf("list bucket %s: %w", bucket, err)
	}
	const key = "written-after-healing"
	if err := c.writeObject(write{bucket: bucket, key: key, content: c.cluster.contents.createContent(key, 0, false)}); err != nil {
		return fmt.Errorf("write to bucket %s: %w", bucket, err)
	}
	return nil
}

// wakeClient ends the pause of one waiting client.
func (r *run) wakeClient() {
	select {
	case r.wakeups <- struct{}{}:
	default:
	}
}

// pickPartition returns the newest config of a random partition of the last bucket called name.
func (r *run) pickPartition(stream random, name string) *routing.Config {
	partitions := r.monitor.listPartitions(r.monitor.getNewestConfig(name).PartitionID)
	if len(partitions) == 1 {
		return partitions[0]
	}
	return pickValue(stream, partitions...)
}

// drawNames returns count distinct machines.
func (r *run) drawNames(stream random, count int) []string {
	names := slices.Clone(r.names)
	stream.Shuffle(len(names), func(first, second int) { names[first], names[second] = names[second], names[first] })
	return names[:count]
}

func (r *run) drawClockOffset(stream random) time.Duration {
	return pickValue[time.Duration](stream, -1, 1) * stream.drawUniform(pickValue(stream, 10*time.Millisecond, time.Second, 6*time.Hour))
}

// sleepUntil sleeps for duration, or until deadline. It reports whether the deadline is still ahead.
func sleepUntil(deadline time.Time, duration time.Duration) bool {
	time.Sleep(min(duration, time.Until(deadline)))
	return time.Now().Before(deadline)
}
