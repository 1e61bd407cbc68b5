package reconfig

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A mark proves only that nothing later was written to its disk. The node may have run on another disk meanwhile, and
// after `node confirm-disk` the source that confirms its config may have missed that run (R11).

// outdatedCheckPause is how long the checks of all buckets are skipped after one has timed out, so that timeouts do not add up.
const outdatedCheckPause = 4 * peerRecoveryTimeout

// installRecordedConfig installs a version above config if the directory promptly reports one. A source must resume
// without the directory too, so a failure has no effect. A refresh has installed every recorded config already.
func (s *resumption) installRecordedConfig(ctx context.Context, config *routing.Config) {
	if timedOutAt := s.timedOutAt.Load(); s.Directory.HasRefreshed() || timedOutAt != nil && time.Since(*timedOutAt) < outdatedCheckPause {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peerRecoveryTimeout)
	defer cancel()
	if s.checkDirectory(ctx, config) != nil && ctx.Err() != nil && config.PartitionID != routing.SystemBucketID {
		s.timedOutAt.Store(new(time.Now()))
	}
}
