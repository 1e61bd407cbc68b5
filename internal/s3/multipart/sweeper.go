package multipart

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// DefaultExpiry is the default of SweeperOptions.Expiry.
const DefaultExpiry = 7 * 24 * time.Hour

const (
	maxSweepInterval = 2 * time.Minute // With object.BlobLifetime, leftover parts are freed within 10 minutes.
	// firstSweepDelay is short, so that legacy parts usually migrate before a split makes that a copy of their bytes.
	firstSweepDelay = 5 * time.Second
	// completedRetention is how long a retry of a successful Complete succeeds too.
	completedRetention = time.Hour
	// decisionGrace is how long the Sweeper leaves a decided upload to the call that decided it.
	decisionGrace = time.Minute
	scanPageSize  = 1000
	// An upload that predates the Sweeper's first look at its source is kept for at least Expiry divided by this.
	minRetentionDivisor = 7
)

// LocalStore is the part of *storage.Store that the Sweeper reads.
type LocalStore interface {
	GetSummary(source routing.SourceID) storage.Summary
	Scan(source routing.SourceID, options storage.ScanOptions) (rows []wire.Row, isTruncated bool, err error)
}

// SweeperOptions configure a Sweeper.
type SweeperOptions struct {
	NodeID         routing.NodeID
	Dispatcher     Dispatcher
	Store          LocalStore
	ListPartitions func() []*routing.Config
	Clock          clock.Clock
	GetUptime      func() time.Duration // Monotonic; the default is the time since NewSweeper.
	Logger         *slog.Logger
	Expiry         time.Duration // The age at which an open upload is aborted, unless a lifecycle rule selects it.
	Day            time.Duration // The unit of lifecycle rules. The default is lifecycle.GetDay().
}

// Sweeper aborts abandoned uploads, finishes decided ones, and deletes leftover records and parts, in the partitions of
// which its node is a source. It finds work in the local index, so a partition without due work causes no message, and an
// unchanged one no disk read. The local copy is only a hint: every change is a quorum operation.
type Sweeper struct {
	options SweeperOptions
	service Service
	swept   map[routing.SourceID]sweptSource
}

// sweptSource records that a source at feed position head has no work before the uptime dueAt, or none if that is 0.
type sweptSource struct {
	head, stateVersion uint64
	dueAt              time.Duration
	timers             map[timerKey]time.Duration // The uptime at which each timer ends, whatever the wall clock says.
}

// timerKey names the expiry of an upload or, with a version, the time for which that version of its record is left alone.
type timerKey struct {
	id       string
	version  object.Version
	lifetime time.Duration // Of the upload. A change of the rules starts another timer.
}

// NewSweeper returns a Sweeper, which does nothing until Run or Sweep is called.
func NewSweeper(options SweeperOptions) *Sweeper {
	options.Expiry = cmp.Or(options.Expiry, DefaultExpiry)
	options.Day = cmp.Or(options.Day, lifecycle.GetDay())
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.Clock == nil {
		options.Clock = time.Now
	}
	if startedAt := time.Now(); options.GetUptime == nil {
		options.GetUptime = func() time.Duration { return time.Since(startedAt) }
	}
	return &Sweeper{options: options, service: Service{Dispatcher: options.Dispatcher, Clock: options.Clock}}
}

// Run sweeps until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	interval := min(s.options.Expiry/4, s.options.Day/4, maxSweepInterval)
	for delay := min(firstSweepDelay, interval); clock.Sleep(ctx, clock.AddJitter(delay)) == nil; delay = interval {
		s.Sweep(ctx)
	}
}

// Sweep does the work that is due. It must not run concurrently with itself or Run.
func (s *Sweeper) Sweep(ctx context.Context) {
	swept := make(map[routing.SourceID]sweptSource, len(s.swept))
	for _, config := range s.options.ListPartitions() {
		source := config.FindSource(s.options.NodeID)
		if source == nil || !source.ServesClients() || config.Status != routing.StatusOpen || config.Settings.Site.Role != routing.RolePrimary ||
			config.PartitionID == routing.SystemBucketID || ctx.Err() != nil {
			continue
		}
		uptime, head := s.options.GetUptime(), s.options.Store.GetSummary(source.ID).Head
		last, isKnown := s.swept[source.ID]
		if head == 0 || head == last.head && config.StateVersion == last.stateVersion && (last.dueAt == 0 || uptime < last.dueAt) {
			swept[source.ID] = last
			continue
		}
		sweep := partitionSweep{Sweeper: s, config: config, source: source.ID, now: s.options.Clock(), uptime: uptime, isFirst: !isKnown,
			previousTimers: last.timers, timers: map[timerKey]time.Duration{}, rules: lifecycle.Decode(config.Settings.Lifecycle)}
		if err := sweep.sweepPartition(ctx); err == nil {
			swept[source.ID] = sweptSource{head: head, stateVersion: config.StateVersion, dueAt: sweep.dueAt, timers: sweep.timers}
		} else if ctx.Err() == nil {
			if maps.Copy(sweep.timers, last.timers); isKnown {
				swept[source.ID] = sweptSource{timers: sweep.timers}
			}
			s.options.Logger.Warn("multipart cleanup failed and will be retried", "bucket", config.Name, "interval", config.Interval.String(), "error", err)
		}
	}
	s.swept = swept
}

// partitionSweep is one pass over one partition.
type partitionSweep struct {
	*Sweeper
	config                 *routing.Config
	source                 routing.SourceID
	rules                  lifecycle.Rules
	now                    time.Time
	uptime                 time.Duration
	isFirst                bool                       // No sweep of the source has ended before.
	dueAt                  time.Duration              // The uptime of the earliest work that is not yet due, or 0.
	previousTimers, timers map[timerKey]time.Duration // See sweptSource.
}

// isDue reports whether no delay remains, and otherwise notes its end for the next sweep.
func (p *partitionSweep) isDue(delay time.Duration) bool {
	if dueAt := p.uptime + min(delay, p.options.Expiry); delay > 0 && (p.dueAt == 0 || dueAt < p.dueAt) {
		p.dueAt = dueAt
	}
	return delay <= 0
}

// advanceTimer returns the time that a timer has left. Its first call starts the timer with duration.
func (p *partitionSweep) advanceTimer(key timerKey, duration time.Duration) time.Duration {
	p.timers[key] = cmp.Or(p.previousTimers[key], p.uptime+duration)
	return p.timers[key] - p.uptime
}

// computeExpiryDelay returns the time until an upload expires. A wall clock that is ahead does not shorten it, because it
// is also measured in uptime from the upload's first sighting.
func (p *partitionSweep) computeExpiryDelay(name Name) time.Duration {
	expiry := cmp.Or(p.rules.FindUploadLifetime(name.Key, p.options.Day), p.options.Expiry)
	remaining, retention := name.GetCreationTime().Add(expiry).Sub(p.now), expiry
	if p.isFirst {
		retention = min(max(remaining, expiry/minRetentionDivisor), expiry)
	}
	return max(remaining, p.advanceTimer(timerKey{id: name.ID, lifetime: expiry}, retention))
}

// computeRecordDelay returns the time until a version of an upload's record needs work.
func (p *partitionSweep) computeRecordDelay(name Name, current state, version object.Version) time.Duration {
	if current == stateCompleted {
		return p.advanceTimer(timerKey{id: name.ID, version: version}, completedRetention)
	}
	expiryDelay := p.computeExpiryDelay(name) // This timer continues while the upload is decided.
	if current == stateDecided {
		return p.advanceTimer(timerKey{id: name.ID, version: version}, decisionGrace)
	}
	return expiryDelay
}

func (p *partitionSweep) sweepPartition(ctx context.Context) error {
	unfinished := map[Name]bool{} // The uploads that are open or decided in this copy.
	recordsErr := p.scanRows(storage.ScanOptions{Prefix: object.UploadPrefix}, func(row *wire.Row) (string, error) {
		name, isValid := parseHiddenKey(p.config.Name, row.Key)
		if !isValid {
			return row.Key, nil
		}
		unfinished[name] = state(row.PartCount) != stateCompleted
		return row.Key, p.sweepRecord(ctx, name, row)
	})
	if recordsErr != nil {
		return recordsErr
	}
	var previous Name
	partsErr := p.scanRows(storage.ScanOptions{Prefix: object.PartPrefix}, func(row *wire.Row) (_ string, err error) {
		name, isValid := parseHiddenKey(p.config.Name, row.Key)
		if isValid && name != previous && !unfinished[name] {
			err = p.sweepParts(ctx, name)
		}
		previous = name
		return max(row.Key, formatPartKey(name.getPartPrefix(), MaxPartNumber)), err
	})
	return errors.Join(partsErr, p.sweepLegacyParts(ctx))
}

// sweepParts deletes the parts of an upload if a quorum confirms that it has ended, since its record may not have reached
// this copy. A record is acknowledged before the first part is written.
func (p *partitionSweep) sweepParts(ctx context.Context, name Name) error {
	upload, err := p.service.readUpload(ctx, name)
	if errors.Is(err, ErrNoSuchUpload) || err == nil && upload.getState() == stateCompleted {
		return p.service.deleteParts(ctx, name)
	}
	return err
}

// scanRows visits the rows of the local copy that are in the partition's interval. visit returns the key after which the
// scan may resume.
func (p *partitionSweep) scanRows(options storage.ScanOptions, visit func(*wire.Row) (resumeAfter string, err error)) error {
	options.Limit, options.Interval = scanPageSize, p.config.Interval
	for {
		rows, isTruncated, err := p.options.Store.Scan(p.source, options)
		for index := 0; index < len(rows) && err == nil; index++ {
			options.StartAfter, err = visit(&rows[index])
		}
		if err != nil || !isTruncated {
			return err
		}
	}
}

func (p *partitionSweep) sweepRecord(ctx context.Context, name Name, row *wire.Row) error {
	if !p.isDue(p.computeRecordDelay(name, state(row.PartCount), row.Version)) {
		return nil
	}
	upload, err := p.service.readUpload(ctx, name)
	switch {
	case errors.Is(err, ErrNoSuchUpload):
		return nil
	case err != nil || !p.isDue(p.computeRecordDelay(name, upload.getState(), upload.record.Version)):
	case upload.getState() == stateDecided:
		_, err = p.service.finishDecision(ctx, upload, nil)
		if err != nil && p.isDue(max(p.computeExpiryDelay(name), time.Unix(0, upload.record.ModifiedAt).Add(p.options.Expiry).Sub(p.now))) {
			err = p.service.expireUpload(ctx, upload, p.config.StateVersion)
		} else if wire.GetCode(err) == wire.CodeOutcomeUnknown {
			p.dueAt, err = p.uptime+1, nil // One undecidable upload must not block the others.
		}
	default:
		err = p.service.expireUpload(ctx, upload, p.config.StateVersion)
	}
	return err
}
