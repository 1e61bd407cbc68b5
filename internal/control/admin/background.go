package admin

import (
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/monitor"
)

const (
	// busyPassInterval is the shortest time between the placer's passes while it has work.
	busyPassInterval = 100 * time.Millisecond
	// busyPollInterval is the shortest time between polls while the placer has work.
	busyPollInterval = 250 * time.Millisecond
	limitsInterval   = 250 * time.Millisecond
	// limitsLoadTimeout bounds how long an unavailable system bucket slows the transfers of a node that lacks the directory.
	limitsLoadTimeout = 2 * time.Second
)

// Run applies the bandwidth limit and, while this node leads, polls the nodes and runs the placer. It returns when ctx ends.
// The polls renew the leader's lease, so they do not wait for the placer's proposals.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.applyBandwidthLimit(ctx) })
	group.Go(func() { s.runPlacer(ctx) })
	group.Go(func() { s.runSplitStages(ctx) })
	group.Go(func() { s.announceSelf(ctx) })
	group.Go(func() { s.followClusterVersion(ctx) })
	group.Go(func() { s.runQuotaChecks(ctx) })
	s.runLeader(ctx)
	s.commands.close()
	group.Wait()
	s.placer.WaitForSearches()
}

func (s *Service) applyBandwidthLimit(ctx context.Context) {
	startedAt, isProvisional := time.Now(), true
	for applied := int64(0); ; {
		isRemovalDue := isProvisional && (s.options.Directory.HasRefreshed() || time.Since(startedAt) >= limitsLoadTimeout)
		if limit := s.placer.GetLimits().BytesPerSecond; limit != applied {
			s.options.SetBandwidthLimit(limit)
			applied = limit
		}
		if isRemovalDue {
			s.options.RemoveProvisionalLimit()
			isProvisional = false
		}
		if clock.Sleep(ctx, max(s.getPollInterval()/4, limitsInterval)) != nil {
			return
		}
	}
}

func (s *Service) getPollInterval() time.Duration {
	return monitor.GetPollInterval(int(s.nodeCount.Load()))
}

func (s *Service) runLeader(ctx context.Context) {
	for wasLeader := false; ctx.Err() == nil; {
		nodeCount := len(s.listNodeRecords())
		s.nodeCount.Store(int64(nodeCount))
		systemConfig := s.options.Directory.GetSystemConfig()
		s.collector.CheckPeerAdvisories(ctx, systemConfig)
		if s.local.checkDisk() != nil || s.options.Directory.IsStartingQuietly() {
			s.leadership.ReleaseLease()
		}
		isLeader, interval := s.leadership.UpdateRole(systemConfig, nodeCount), s.getPollInterval()
		if isLeader != wasLeader {
			s.options.Logger.Info("placer role changed", "is_leader", isLeader)
		}
		if isLeader {
			s.collector.PollNodes(ctx, !wasLeader)
		}
		if s.isPlacing.Store(isLeader); s.hasWork.Load() {
			interval = max(interval/4, busyPollInterval)
		} else if isLeader {
			s.workSignal.notifyWaiter()
		}
		wasLeader = isLeader
		s.pollSignal.waitUpTo(ctx, interval)
	}
}

func (s *Service) runPlacer(ctx context.Context) {
	for ctx.Err() == nil {
		timeout := time.Hour // Each poll of the leader starts a pass.
		hasWork := s.isPlacing.Load() && s.leadership.IsLeader() && s.placer.RunPass(ctx)
		if s.hasWork.Store(hasWork); hasWork {
			timeout = max(s.getPollInterval()/10, busyPassInterval)
		}
		s.workSignal.waitUpTo(ctx, timeout)
	}
}

// signal wakes one loop. Notifications that arrive while the loop runs count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notifyWaiter() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) waitUpTo(ctx context.Context, timeout time.Duration) {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}
