package frontend

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// privacyCheckTimeout bounds how long a lookup that this node's copy of the directory denies waits for the bucket's sources.
const privacyCheckTimeout = 500 * time.Millisecond

// confirmPrivacy returns known if caller may locate it. Otherwise the bucket may have been published since, so it returns the
// newest config that a quorum of the partition has (R17). Without a quorum the denial stands, because another error would reveal the bucket.
func (f *Frontend) confirmPrivacy(ctx context.Context, caller directory.Caller, known *routing.Config) *routing.Config {
	if caller.Grant != nil || known.Status == routing.StatusDeleted || caller.IsAuthorized(known, locateAccess) {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, privacyCheckTimeout)
	defer cancel()
	newest, _ := f.options.Directory.ConfirmOpen(ctx, known)
	return newest
}
