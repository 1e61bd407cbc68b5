package consensus

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// UnreadableInstance collects, over the rounds of one read, the voters that report a damaged value which no source has sent.
type UnreadableInstance struct {
	ModifiedAt int64 // The latest of the values.
	version    object.Version
	reporters  routing.Set
}

// AddReporters reports whether a blind write may take the version of pending as its base without the value. That needs a
// quorum with values in its instance, so that every later write takes the same base or a higher one. They must be damaged: a
// value that is only slow to arrive may need a receipt (R6).
func (u *UnreadableInstance) AddReporters(config *routing.Config, pending *PendingValue) (mayReplace bool) {
	if u.version != pending.Version {
		*u = UnreadableInstance{version: pending.Version}
	}
	u.reporters, u.ModifiedAt = u.reporters|pending.Damaged, max(u.ModifiedAt, pending.ModifiedAt)
	return config.HasQuorum(u.reporters)
}
