package peer

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// GetHedgeDelay returns how long a query to nodeID may stay unanswered before another source is asked too.
func (c *Caller) GetHedgeDelay(nodeID routing.NodeID) time.Duration {
	return c.Health.GetEndpoint(string(nodeID)).GetSuspicionTimeout()
}
