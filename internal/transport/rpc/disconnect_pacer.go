package rpc

import "time"

const (
	// disconnectInterval is per processor.
	disconnectInterval = 500 * time.Microsecond
	disconnectBurst    = 128
	// disconnectResolution lets several delayed disconnects share a wake-up.
	disconnectResolution = 4 * time.Millisecond
)

// disconnectPacer spaces the clean-up of connections that clients have closed. Closing 10,000 at once takes a core
// long enough for the node to refuse requests, just when those clients reconnect.
type disconnectPacer struct{ nextAt timestamp }

// reserveTurn returns how long the next clean-up should wait.
func (p *disconnectPacer) reserveTurn(now timestamp, processorCount int) time.Duration {
	p.nextAt = max(p.nextAt, now-disconnectBurst*disconnectInterval) + disconnectInterval/time.Duration(processorCount)
	return max(p.nextAt.Truncate(disconnectResolution)-now, 0)
}
