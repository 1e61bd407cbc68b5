package multipart

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/wire"
)

// DefaultExpiry is the default of SweeperOptions.Expiry.
const DefaultExpiry = 7 * 24 * time.Hour

const (
	defaultSweepInterval = 2 * time.Minute // With object.BlobLifetime, leftover parts are freed within 10 minutes.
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
	NodeID      routing.NodeID
	Dispatcher  Dispatcher
	Store       LocalStore
	ListConfigs func() []*routing.Config
	Clock       clock.Clock
	GetUptime   func() time.Duration // Monotonic; the default is the time since NewSweeper.
	Logger      *slog.Logger
	Expiry      time.Duration // The age at which an open upload is aborted.
	Interval    time.Duration // Between sweeps; the default is 2 minutes.
}

// Sweeper aborts abandoned uploads, finishes decided ones, and deletes leftover records and parts, in the buckets of
// which its node is a source. It finds work in the local index, so a bucket without due work causes no message, and an
// unchanged one no disk read. The local copy is only a hint: every change is a quorum operation.
type Sweeper struct {
	options SweeperOptions
	service Service
	swept   map[routing.SourceID]sweptSource
}

// sweptSource records that a source at feed position head has no work before the uptime dueAt, or none if that is 0.
type sweptSource struct {
	head  uint64
	dueAt time.Duration
	// expiries holds, by upload ID, the uptime before which an upload does not expire, whatever the wall clock says.
	expiries map[string]time.Duration
}

// NewSweeper returns a Sweeper, which does nothing until Run or Sweep is called.
func NewSweeper(options SweeperOptions) *Sweeper {
	options.Expiry, options.Interval = cmp.Or(options.Expiry, DefaultExpiry), cmp.Or(options.Interval, defaultSweepInterval)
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
	for clock.Sleep(ctx, clock.AddJitter(s.options.Interval)) == nil {
		s.Sweep(ctx)
	}
}

// Sweep does the work that is due. It must not run concurrently with itself or Run.
func (s *Sweeper) Sweep(ctx context.Context) {
	swept := make(map[routing.SourceID]sweptSource, len(s.swept))
	for _, config := range s.options.ListConfigs() {
		source := config.FindSource(s.options.NodeID)
		if source == nil || !source.ServesClients() || config.Status != routing.StatusOpen ||
			config.PartitionID == routing.SystemBucketID || ctx.Err() != nil {
			continue
		}
		uptime, head := s.options.GetUptime(), s.options.Store.GetSummary(source.ID).Head
		last, isKnown := s.swept[source.ID]
		if head == 0 || head == last.head && (last.dueAt == 0 || uptime < last.dueAt) {
			swept[source.ID] = last
			continue
		}
		sweep := bucketSweep{Sweeper: s, bucket: config.Name, source: source.ID, now: s.options.Clock(), uptime: uptime, isFirst: !isKnown,
			completedIDs: map[string]bool{}, previousExpiries: last.expiries, expiries: map[string]time.Duration{}}
		if err := sweep.sweepBucket(ctx); err == nil {
			swept[source.ID] = sweptSource{head: head, dueAt: sweep.dueAt, expiries: sweep.expiries}
		} else if ctx.Err() == nil {
			if maps.Copy(sweep.expiries, last.expiries); isKnown {
				swept[source.ID] = sweptSource{expiries: sweep.expiries}
			}
			s.options.Logger.Warn("multipart cleanup failed and will be retried", "bucket", config.Name, "error", err)
		}
	}
	s.swept = swept
}

// bucketSweep is one pass over one bucket.
type bucketSweep struct {
	*Sweeper
	bucket                     string
	source                     routing.SourceID
	now                        time.Time
	uptime                     time.Duration
	isFirst                    bool                     // No sweep of the source has ended before.
	dueAt                      time.Duration            // The uptime of the earliest work that is not yet due, or 0.
	previousExpiries, expiries map[string]time.Duration // See sweptSource.
	completedIDs               map[string]bool          // Of uploads with parts: whether the upload was seen completed.
}

// isDue reports whether dueAt has come, and otherwise notes it for the next sweep.
func (b *bucketSweep) isDue(dueAt time.Time) bool {
	delay := min(dueAt.Sub(b.now), b.options.Expiry)
	if delay > 0 && (b.dueAt == 0 || b.uptime+delay < b.dueAt) {
		b.dueAt = b.uptime + delay
	}
	return delay <= 0
}

// getExpiryTime returns when an upload expires on this node's wall clock. A clock that is ahead does not shorten the time
// that the upload has left, because that is also measured in uptime from its first sighting.
func (b *bucketSweep) getExpiryTime(id string) time.Time {
	createdAt, _ := parseID(id)
	expiry := b.options.Expiry
	expiresAt, isKnown := b.previousExpiries[id]
	remaining := createdAt.Add(expiry).Sub(b.now)
	if !isKnown {
		if expiresAt = b.uptime + expiry; b.isFirst {
			expiresAt = b.uptime + min(max(remaining, expiry/minRetentionDivisor), expiry)
		}
	}
	b.expiries[id] = expiresAt
	return b.now.Add(max(remaining, expiresAt-b.uptime))
}

func (b *bucketSweep) sweepBucket(ctx context.Context) error {
	var ids []string
	orphanIDs := map[string]bool{} // Of uploads with parts and without a record.
	err := b.scanRows(storage.ScanOptions{Prefix: object.PartPrefix, Delimiter: "/"}, func(row *wire.Row) (string, error) {
		id, _, _ := strings.Cut(row.Key[len(object.PartPrefix):], "/")
		ids, b.completedIDs[id], orphanIDs[id] = append(ids, id), false, true
		return getPartPrefix(id) + afterAllSuffixes, nil
	})
	if err == nil {
		err = b.scanRows(storage.ScanOptions{Prefix: object.UploadPrefix}, func(row *wire.Row) (string, error) {
			name, _ := parseRecordKey(b.bucket, row.Key)
			delete(orphanIDs, name.ID)
			return row.Key, b.sweepRecord(ctx, row)
		})
	}
	if err == nil {
		err = b.confirmOrphans(ctx, orphanIDs)
	}
	for _, id := range ids {
		if err == nil && (b.completedIDs[id] || orphanIDs[id] || b.isDue(b.getExpiryTime(id))) {
			err = b.service.deleteParts(ctx, b.bucket, id)
		}
	}
	return err
}

// confirmOrphans removes from ids the uploads whose records a quorum lists, since a record may not have reached this copy.
// A record is acknowledged before its first part is written, so the remaining uploads have ended.
func (b *bucketSweep) confirmOrphans(ctx context.Context, ids map[string]bool) error {
	options := dispatch.ListOptions{Prefix: object.UploadPrefix}
	for isTruncated := true; isTruncated && len(ids) > 0; {
		page, err := b.options.Dispatcher.List(ctx, b.bucket, options)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			name, _ := parseRecordKey(b.bucket, item.Key)
			delete(ids, name.ID)
			options.StartAfter = item.Key
		}
		isTruncated = page.IsTruncated
	}
	return nil
}

// scanRows visits rows of the local copy. visit returns the key after which the scan may resume.
func (b *bucketSweep) scanRows(options storage.ScanOptions, visit func(*wire.Row) (resumeAfter string, err error)) error {
	options.Limit = scanPageSize
	for {
		rows, isTruncated, err := b.options.Store.Scan(b.source, options)
		for index := 0; index < len(rows) && err == nil; index++ {
			options.StartAfter, err = visit(&rows[index])
		}
		if err != nil || !isTruncated {
			return err
		}
	}
}

func (b *bucketSweep) getDueTime(name Name, current state, modifiedAt int64) time.Time {
	switch current {
	case stateDecided:
		return time.Unix(0, modifiedAt).Add(decisionGrace)
	case stateCompleted:
		return time.Unix(0, modifiedAt).Add(completedRetention)
	}
	return b.getExpiryTime(name.ID)
}

func (b *bucketSweep) sweepRecord(ctx context.Context, row *wire.Row) error {
	name, isValid := parseRecordKey(b.bucket, row.Key)
	if _, hasParts := b.completedIDs[name.ID]; hasParts && state(row.PartCount) == stateCompleted {
		b.completedIDs[name.ID] = true
	}
	if !isValid || !b.isDue(b.getDueTime(name, state(row.PartCount), row.ModifiedAt)) {
		return nil
	}
	upload, err := b.service.readUpload(ctx, name)
	switch {
	case errors.Is(err, ErrNoSuchUpload):
		return nil
	case err != nil || !b.isDue(b.getDueTime(name, upload.getState(), upload.record.ModifiedAt)):
	case upload.getState() == stateDecided:
		_, err = b.service.finishDecision(ctx, upload)
		if err != nil && b.isDue(b.getExpiryTime(name.ID)) && b.isDue(time.Unix(0, upload.record.ModifiedAt).Add(b.options.Expiry)) {
			_, err = b.service.discardUpload(ctx, upload)
		} else if wire.GetCode(err) == wire.CodeOutcomeUnknown {
			b.dueAt, err = b.uptime+1, nil // One undecidable upload must not block the others.
		}
	default:
		_, err = b.service.discardUpload(ctx, upload)
	}
	return err
}
