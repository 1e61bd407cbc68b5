package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	overwriteTimeout      = time.Second
	overwritePollInterval = 100 * time.Millisecond
)

// waitForOverwrite probes key for up to overwriteTimeout, until the write of first may be acknowledged without being
// stored (R7). No token of that write may be pending. latest is its last one. A conditional write of key ends the wait.
func (d *Dispatcher) waitForOverwrite(ctx context.Context, bucket, key string, first *wire.Token, latest issuedToken, deadline time.Time) (probe issuedToken, isOverwritten bool) {
	ctx, cancel := context.WithTimeout(ctx, overwriteTimeout)
	defer cancel()
	for latest.VersionState == "" && object.IsBlindWriter(first.WriterID) && object.IsBlindWriter(latest.ReadWriterID) && clock.Sleep(ctx, clock.AddJitter(overwritePollInterval)) == nil {
		var err error
		if latest, err = d.probeKey(ctx, bucket, key, deadline); err != nil || first.IsOverwritten(&latest.Token, false) {
			return latest, err == nil
		}
	}
	return issuedToken{}, false
}
