package reconfig

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// checkEveryNode is checkDirectory for a recovery quorum of the system bucket that includes a lost source. That source may
// have been moved away and erased, so no registered node may know a later config, and all must answer (R12).
func (r *Reconfigurer) checkEveryNode(ctx context.Context, config *routing.Config, intact routing.Set) error {
	if _, err := r.Directory.SurveyEveryNode(ctx, config, intact); err != nil {
		return err
	}
	return r.checkDirectory(ctx, config)
}
