package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// A timestamped write sorts above every R7 write on an older base, even a later one. So a put that has been delayed on
// its way, and whose client may have given up, is refused if such a write has followed it. A client that still waits
// sends it again, unchecked, so that a stream of S3 writes cannot starve it. Clocks only decide whether that
// protection applies (R5).

// maxUncheckedDelay is the delay from which a timestamped put costs a round of version queries.
const maxUncheckedDelay = 100 * time.Millisecond

// getSendTime returns when the client sent a timestamped put, by the clock of the token's issuer.
func getSendTime(request *wire.PutRequest) int64 {
	return int64(request.Token.Version.Timestamp) + request.TokenAgeNanos
}

func (c *Coordinator) isDelayed(request *wire.PutRequest) bool {
	return !request.WasRefused && c.Clock().UnixNano()-getSendTime(request) > int64(maxUncheckedDelay)
}

// checkDelayedWrite returns an error if an R7 write that request would overwrite began after request was sent.
func (c *Coordinator) checkDelayedWrite(ctx context.Context, config *routing.Config, request *wire.PutRequest) error {
	key := request.Entry.Key
	return runOperation(config, config.Interval.ComputeRoutingKey(key), func(config *routing.Config) error {
		versions, err := c.queryVersions(ctx, config, key, wire.WriteNothing)
		if err == nil && versions.Highest.CASCount > 0 && versions.Highest.IsBelow(request.Token.Version) && versions.ModifiedAt > getSendTime(request) {
			return wire.NewError(wire.CodeUnavailable, "key %q has been written since the request was sent", key)
		}
		return err
	})
}
