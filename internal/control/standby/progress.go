package standby

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// newTracker uses a key that is not routed, and so stays in the standby's root (R15). The key has bucketID, because the worker of a
// deleted standby may save its cursor after another bucket has taken the name.
func (s *Service) newTracker(bucketID routing.PartitionID) *assignment.Tracker[progress] {
	return assignment.NewTracker[progress](s.options.Dispatcher, object.SubscriptionPrefix+"standby-"+bucketID.String())
}

// progress is the saved state of a standby's worker. Every worker's cursor follows only copied changes, so one that goes back
// merely repeats some.
type progress struct {
	Cursor       string
	UploadCursor string // Of uploadFeed.
	// Epoch is the highest of the standby's partitions when Cursor began. A forced recovery raises it, and may lose copied entries.
	Epoch                  uint64
	CaughtUpAt             time.Time // See adminapi.Standby.
	ChangeCount, ByteCount int64
	Error                  string
	Origin                 string // The origin's location, which the bucket's settings lose in a final state.
	Promotion              adminapi.Promotion
	FinalState             adminapi.StandbyState
}

func (p *progress) computeLag(root *routing.Config, now time.Time) time.Duration {
	if p.CaughtUpAt.IsZero() {
		return max(now.Sub(time.Unix(0, root.Settings.CreatedAt)), 0)
	}
	return max(now.Sub(p.CaughtUpAt), 0)
}

// loadProgress returns the zero progress if none has been saved, and after an error.
func (s *Service) loadProgress(ctx context.Context, root *routing.Config) (progress, error) {
	tracker := s.newTracker(root.PartitionID)
	if err := tracker.LoadState(ctx, root.Name); err != nil {
		return progress{}, err
	}
	return *tracker.GetState(), nil
}
