package storage

import (
	"cmp"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	// After confirmationDelay without a commit, an empty frame is appended. It proves that the frame before it was
	// synced, so that recovery without a mark cannot mistake rot in that frame for a torn write.
	confirmationDelay = 100 * time.Millisecond
	// The writer publishes a group of up to maxInlineChanges itself, which is faster than waking the publisher.
	maxInlineChanges = 256
)

// commitPipeline writes sealed groups and publishes them, in order.
type commitPipeline struct {
	*Store
	pacer         commitPacer
	lastStart     time.Time // Of the last write.
	delayTimer    *time.Timer
	publisher     publisher // Used by one goroutine at a time.
	durableGroups chan *group
	lastQueued    *group // The last one sent to durableGroups, until it is done.
}

func (s *Store) startPipeline() {
	s.appender.groupOpened.L = &s.appender.mutex
	s.appender.wakeWriter, s.appender.endDelay = make(chan struct{}, 1), make(chan struct{}, 1)
	s.appender.lazyTimer = time.AfterFunc(minLazyDelay, func() { notifyWaiter(s.appender.wakeWriter) })
	s.appender.lazyTimer.Stop()
	p := &commitPipeline{Store: s, delayTimer: time.NewTimer(0), durableGroups: make(chan *group, 1)}
	s.pipeline.Go(p.runWriter)
	s.pipeline.Go(func() {
		for g := range p.durableGroups {
			p.finishGroup(g)
		}
	})
}

func (s *Store) stopPipeline() {
	s.appender.mutex.Lock()
	s.appender.isStopping = true
	s.appender.mutex.Unlock()
	notifyWaiter(s.appender.wakeWriter)
	s.pipeline.Wait()
}

func (p *commitPipeline) runWriter() {
	s := p.Store
	defer close(p.durableGroups)
	confirmationTimer := time.NewTimer(confirmationDelay)
	defer confirmationTimer.Stop()
	isConfirmed := !s.counters.hasReplayed
	for {
		isIdle := false
		select {
		case <-s.appender.wakeWriter:
			p.delayCommit()
		case <-confirmationTimer.C:
			isIdle = true
		}
		sealed, isStopping := s.sealGroup(isIdle && !isConfirmed)
		if sealed != nil {
			s.counters.commitStartedAt.Store(new(time.Now()))
			if sealed.hasFrame() {
				p.lastStart = time.Now()
				p.pacer.recordCommit(sealed.updateCount)
				s.writeGroup(sealed)
				if isConfirmed = len(sealed.metadata) == 0; !isConfirmed {
					confirmationTimer.Reset(confirmationDelay)
				}
			}
			p.dispatchGroup(sealed)
			s.counters.commitStartedAt.Store(nil)
		}
		if isStopping {
			if !isConfirmed {
				sealed, _ = s.sealGroup(true)
				s.writeGroup(sealed)
				p.dispatchGroup(sealed)
			}
			return
		}
	}
}

// GetCommitDuration returns how long the commit or transaction in progress has taken so far, or 0 if there is none. It does not block.
func (s *Store) GetCommitDuration() (duration time.Duration) {
	for _, startedAt := range []*time.Time{s.counters.commitStartedAt.Load(), s.counters.transactionStartedAt.Load()} {
		if startedAt != nil {
			duration = max(duration, time.Since(*startedAt))
		}
	}
	return duration
}

// delayCommit keeps the open group open until it has reached the pacer's target or the commit interval has passed.
func (p *commitPipeline) delayCommit() {
	a, limits := &p.appender, p.pacing.Load()
	delay := limits.interval - time.Since(p.lastStart)
	if delay <= 0 {
		return
	}
	a.mutex.Lock()
	open := a.getOpenGroup()
	open.targetCount, open.targetBytes = p.pacer.getTarget(limits.updateCount), limits.byteCount
	isReady := open.isReady() || a.isStopping
	select {
	case <-a.endDelay:
	default:
	}
	a.mutex.Unlock()
	if isReady {
		return
	}
	p.delayTimer.Reset(delay)
	select {
	case <-p.delayTimer.C:
	case <-a.endDelay:
	}
}

// dispatchGroup publishes g, or queues it so that the next write overlaps its publication.
func (p *commitPipeline) dispatchGroup(g *group) {
	if p.lastQueued != nil {
		select {
		case <-p.lastQueued.done:
			p.lastQueued = nil
		default:
		}
	}
	if p.lastQueued == nil && len(g.rows.changes) <= maxInlineChanges {
		p.finishGroup(g)
		return
	}
	p.lastQueued = g
	p.durableGroups <- g
}

// sealGroup closes the open group and opens the next. It returns nil if there is nothing to commit.
func (s *Store) sealGroup(needsFrame bool) (sealed *group, isStopping bool) {
	a := &s.appender
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sealed = a.getOpenGroup()
	if sealed.updateCount == 0 && !needsFrame && !sealed.hasFrame() {
		return nil, a.isStopping
	}
	a.lazyTimer.Stop()
	sealed.needsFrame = sealed.needsFrame || needsFrame
	if header := &sealed.header; sealed.hasFrame() {
		header.MetadataLength = uint32(len(sealed.metadata))
		header.IsLast = header.IsLast || header.GetEndOffset() >= s.options.SegmentBytes
		sealed.coverFrame(header)
	}
	a.openGroup(sealed.end)
	return sealed, a.isStopping
}

// coverFrame advances the group's checkpoint past a frame.
func (g *group) coverFrame(header *seglog.Header) {
	g.end = checkpoint{header.GetNextPosition(), header.Sequence, header.DeletedCount}
	frameBytes := header.GetEndOffset() - header.Position.GetOffset()
	g.usageChanges = append(g.usageChanges, usageChange{segment: header.Position.GetSegment(), totalBytes: frameBytes})
}

func (s *Store) writeGroup(g *group) {
	if s.getFailure() != nil {
		return
	}
	startTime := time.Now()
	appendFrame := s.writer.Append
	if g.isMostlyImported() {
		appendFrame = s.writer.AppendUncached
	}
	if err := appendFrame(&g.header, g.bodies, g.metadata); err != nil {
		s.recordFailure(fmt.Errorf("append at log position %v: %w", g.header.Position, err))
		return
	}
	s.counters.recordSync(time.Since(startTime), seglog.HeaderSize+g.getSize())
	s.options.Mark.Advance(uint64(g.end.position))
	if segment := g.header.Position.GetSegment(); g.header.IsLast {
		stamp, _ := s.log.ReadStamp(segment) // Without it, a later start verifies the segment.
		g.usageChanges = append(g.usageChanges, usageChange{segment: segment, stamp: stamp})
	}
}

// finishGroup publishes g and releases its callers.
func (p *commitPipeline) finishGroup(g *group) {
	if p.getFailure() == nil {
		if err := p.publisher.publishGroup(p.Store, g, time.Now()); err != nil {
			p.recordFailure(fmt.Errorf("update the index: %w", err))
		}
	}
	p.space.settledBytes.Add(g.getChargedBytes())
	if len(g.metadata) > 0 {
		notifyWaiter(p.maintenanceSignal)
	}
	if g.err = p.getFailure(); g.err == nil {
		g.isPublished.Store(true) // Another group may now reuse rows and metadata.
		for _, callback := range g.callbacks {
			callback()
		}
	}
	for _, completion := range g.completions {
		completion.done(cmp.Or(g.err, completion.err))
	}
	g.bodies, g.callbacks, g.completions = nil, nil, nil
	close(g.done)
}
