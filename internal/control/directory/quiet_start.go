package directory

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

// After a power cut every node waits for the system bucket, whose five sources could not recover beside the retries of all.
// So a node of a large cluster starts quietly: it only polls its relay, until that shows that the bucket has a voter again.

const (
	// The quiet start lasts quietStartPerNode for each node that follows a relay, at most.
	quietStartPerNode = 200 * time.Millisecond
	maxQuietStart     = time.Minute
	systemSourceCount = 5
)

// startup holds two events, each of which happens once. Both are only hints.
type startup struct {
	available, quietStartEnded   context.Context
	markAvailable, endQuietStart context.CancelFunc
}

func newStartup() (s startup) {
	s.available, s.markAvailable = context.WithCancel(context.Background())
	s.quietStartEnded, s.endQuietStart = context.WithCancel(s.available)
	return s
}

// computeQuietStart returns the longest duration of the quiet start, which is not positive in a cluster without relays.
func (d *Directory) computeQuietStart() time.Duration {
	return min(time.Duration(d.countNodes()-minRelayCount-systemSourceCount)*quietStartPerNode, maxQuietStart)
}

// EstimateSurveyDuration returns how long SurveySystemConfig may take after a power cut, when it connects to every node.
func (d *Directory) EstimateSurveyDuration() time.Duration { return d.computeQuietStart() / 4 }

func (d *Directory) limitQuietStart(ctx context.Context) {
	_ = clock.Sleep(ctx, d.computeQuietStart()) // The end of ctx also ends it.
	d.EndQuietStart()
}

// HasBeenAvailable reports whether this node or its relay has met a voter of the system bucket since its start.
func (d *Directory) HasBeenAvailable() bool { return d.startup.available.Err() != nil }

// IsStartingQuietly reports whether this node should omit the calls that can wait for the system bucket.
func (d *Directory) IsStartingQuietly() bool { return d.startup.quietStartEnded.Err() == nil }

// EndQuietStart follows a contact with a voter of any bucket, which shows that not all nodes have just started.
func (d *Directory) EndQuietStart() { d.startup.endQuietStart() }

// WaitForQuietStart returns when the quiet start or ctx has ended.
func (d *Directory) WaitForQuietStart(ctx context.Context) {
	select {
	case <-d.startup.quietStartEnded.Done():
	case <-ctx.Done():
	}
}

// WaitUntilAvailable returns nil once HasBeenAvailable returns true, or the error of ctx.
func (d *Directory) WaitUntilAvailable(ctx context.Context) error {
	select {
	case <-d.startup.available.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
