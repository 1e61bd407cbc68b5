package reconfig

import (
	"context"
	"time"
)

// abortOverdueHandover runs on the sources of a fenced root, in case the standby has failed or is cut off (R23).
func (t *task) abortOverdueHandover(ctx context.Context) (time.Duration, error) {
	if delay := time.Duration(t.config.Settings.Site.FenceTimeout) + t.computeProposalDelay(t.config, t.config.GetAllSources()) - time.Since(t.startedAt); delay > 0 {
		return delay, nil
	}
	successor, err := t.chooseSuccessor(ctx, t.config, t.config.BecomePrimary())
	if err == nil {
		t.tryPropagateState(ctx, successor)
	}
	return 0, err
}
