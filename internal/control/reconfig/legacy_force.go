package reconfig

import (
	"context"
	"time"
)

// raiseEpoch starts the restoration of the directory that a forced recovery of disk format 1 or 2 has omitted (R13).
func (t *task) raiseEpoch(ctx context.Context) (time.Duration, error) {
	return t.proposeSuccessor(ctx, t.config.RaiseEpoch())
}
