package restore

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// Start precedes Run, and sets StateVersion if it is 0. A resumed restore sends the command too, so that a node checks the
// admin right before the first key, and writes an audit record.
func (r *Restore) Start(ctx context.Context, admin *adminapi.Client) error {
	stateVersion, err := admin.StartRestore(ctx, r.Bucket)
	if err == nil && r.StateVersion == 0 {
		r.StateVersion = stateVersion
	}
	return err
}
