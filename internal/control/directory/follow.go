package directory

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
)

const (
	// A node polls every pollInterval plus pollIntervalPerNode for each node that may poll the system bucket with it, which
	// bounds the polls of that bucket at 1,000 a second even if all relays fail.
	pollInterval        = 250 * time.Millisecond
	pollIntervalPerNode = time.Millisecond
	// maxDiscoveryInterval bounds the backoff of a node that waits for `cluster init`. All such nodes ask the same seeds.
	maxDiscoveryInterval = 5 * time.Second
	// pollsPerSource is how long a node follows one source. Rotation bounds how long a source that lags can hide a change.
	pollsPerSource = 8
	// relayRetryDelay is how long a node follows the sources after its relay has failed.
	relayRetryDelay = 10 * time.Second
)

// follower is the state of Run.
type follower struct {
	*Directory
	pollCount          int
	refreshRetryAt     time.Time
	failedRefreshCount int

	relay        *NodeRecord // Nil if this node follows the sources.
	relayInputs  relayInputs
	relayedAt    time.Time // When the last page of a relay was applied.
	relayRetryAt time.Time
}

// relayInputs changes whenever the result of chooseRelay may.
type relayInputs struct {
	nodeChangeCount uint64
	systemConfig    *routing.Config
}

// Run follows the system bucket's feed until ctx ends. Until the node knows the system bucket, it asks its seeds.
func (d *Directory) Run(ctx context.Context) {
	defer d.keys.attempts.Close()
	if err := d.options.Replicas.Install(d.listKnownConfigs()...); err != nil {
		d.options.Logger.Error("configs from the directory were not installed", "error", err)
	}
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { d.limitQuietStart(ctx) })
	background.Go(func() { d.runRestorations(ctx) })
	background.Go(func() { d.runAnnouncements(ctx) })
	background.Go(func() { d.runTakeovers(ctx) })
	background.Go(func() { d.discoverWhileRecovering(ctx) })
	background.Go(func() { d.discoverAfterRefusals(ctx) })
	background.Go(func() { d.fetchRevocationsAfterRecovery(ctx) })
	f := &follower{Directory: d, pollCount: rand.N(routing.MaxSourceCount) * pollsPerSource}
	for startedAt := time.Now(); ; {
		if err := f.pollFeed(ctx); err != nil {
			d.options.Logger.Debug("directory poll failed", "error", err)
			f.pollCount += pollsPerSource
			d.discoverSystemConfig(ctx, d.sampleNodes())
		} else if d.HasBeenAvailable() {
			f.refreshOnce(ctx)
		}
		interval := f.getPollInterval()
		if d.GetSystemConfig() == nil {
			interval = min(max(interval, time.Since(startedAt)), maxDiscoveryInterval)
		}
		select {
		case <-time.After(clock.AddJitter(interval)):
		case <-d.systemConfigSet:
		case <-ctx.Done():
			return
		}
	}
}

// refreshOnce ends the confirmation of each single access key after the start. A poll may have met a source that lags.
func (f *follower) refreshOnce(ctx context.Context) {
	if f.keys.hasRefreshed.Load() || time.Now().Before(f.refreshRetryAt) {
		return
	}
	if err := f.Refresh(ctx); err != nil {
		f.refreshRetryAt = time.Now().Add(clock.ComputeBackoff(f.failedRefreshCount, pollInterval, relayRetryDelay))
		f.failedRefreshCount++
		f.options.Logger.Debug("the first refresh of the directory failed", "error", err)
	}
}

// HasRefreshed reports whether a Refresh has succeeded since the node started.
func (d *Directory) HasRefreshed() bool { return d.keys.hasRefreshed.Load() }

// HasReachedSource reports whether this node has read the system bucket's feed from another node since it started.
func (d *Directory) HasReachedSource() bool { return d.keys.followedAt.Load() != nil }

func (f *follower) getPollInterval() time.Duration {
	pollerCount := f.countNodes()
	if f.relay == nil {
		pollerCount = min(pollerCount, countRelays(pollerCount))
	}
	return pollInterval + time.Duration(pollerCount)*pollIntervalPerNode
}

func (d *Directory) listKnownConfigs() []*routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	configs := make([]*routing.Config, 0, len(d.configs))
	for _, known := range d.configs {
		configs = append(configs, known.config)
	}
	for _, packed := range d.packedConfigs {
		configs = append(configs, packed.Unpack())
	}
	return configs
}

func (f *follower) pollFeed(ctx context.Context) error {
	config, err := f.getSystemConfig()
	if err != nil {
		return err
	}
	if inputs := (relayInputs{f.nodeChangeCount.Load(), config}); inputs != f.relayInputs {
		f.relayInputs, f.relay = inputs, chooseRelay(f.options.Caller.NodeID, f.Nodes.List(), config)
		f.hasRelay.Store(f.relay != nil)
	}
	if f.relay == nil || time.Now().Before(f.relayRetryAt) || !f.pollRelay(ctx) {
		err = f.pollSource(ctx, config)
	}
	return errors.Join(err, f.mirror.saveCursors())
}

// pollRelay tolerates failures for maxRelayLag, so that a busy relay's followers do not all turn to the sources at once.
func (f *follower) pollRelay(ctx context.Context) (isRelayUsable bool) {
	for {
		startedAt := time.Now()
		isEnd, err := f.pullFromRelay(ctx, f.relay)
		if err != nil {
			f.options.Logger.Debug("directory relay failed", "relay", f.relay.NodeID, "error", err)
			break
		}
		if f.relayedAt = time.Now(); isEnd {
			f.keys.followedAt.Store(&startedAt)
			return true
		}
	}
	if time.Since(f.relayedAt) < maxRelayLag || f.IsStartingQuietly() {
		return true
	}
	f.relayRetryAt = time.Now().Add(clock.AddJitter(relayRetryDelay))
	return false
}

func (f *follower) pollSource(ctx context.Context, config *routing.Config) error {
	rotation := f.pollCount / pollsPerSource
	f.pollCount++
	return peer.RunOnNewest(config, func(config *routing.Config) error {
		candidates := cmp.Or(f.options.Caller.SelectReachable(config, config.GetPossibleVoters()), config.GetMembers())
		index, startedAt := slices.Collect(candidates.All())[rotation%candidates.Count()], time.Now()
		standing, err := f.options.Puller.Sync(ctx, f.mirror, config, index)
		if err == nil && config.IsVoter(index, standing) {
			f.startup.markAvailable()
		} else if err == nil {
			f.pollCount += pollsPerSource - 1 // The next source may have recovered.
		}
		if err != nil || !config.IsVoter(index, standing) || !config.HasQuorum(candidates) {
			f.announcements.isDue.Store(true)
		}
		if err == nil && config.Sources[index].NodeID != f.options.Caller.NodeID { // An isolated source still reaches itself.
			f.keys.followedAt.Store(&startedAt)
		}
		return err
	})
}
