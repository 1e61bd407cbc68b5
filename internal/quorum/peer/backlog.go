package peer

import (
	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxBacklogBytes bounds the unanswered bodies for a node that lags behind all others. A write ends at a quorum, so
// nothing else limits what the third copy, which may be this node's own, keeps in memory.
const maxBacklogBytes = 64 << 20

var errLagging = wire.NewError(wire.CodeUnavailable, "the node lags by more than %d bytes", maxBacklogBytes)

// shouldSkipSource reports whether the source at index lags, and the others can form a quorum. It then pulls what it
// misses from the feed (R8).
func (c *Caller) shouldSkipSource(config *routing.Config, index int) bool {
	totalBytes := c.backlogBytes.Load()
	if totalBytes <= maxBacklogBytes {
		return false
	}
	sourceBytes := c.GetEndpoint(&config.Sources[index]).BacklogBytes.Load()
	return sourceBytes-maxBacklogBytes > totalBytes-sourceBytes &&
		config.HasQuorum(c.SelectReachable(config, config.GetPossibleVoters()&^routing.NewSet(index)))
}

func (c *Caller) addBacklog(endpoint *health.Endpoint, byteCount int64) {
	if byteCount != 0 {
		endpoint.BacklogBytes.Add(byteCount)
		c.backlogBytes.Add(byteCount)
	}
}
