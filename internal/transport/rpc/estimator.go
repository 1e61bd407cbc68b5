package rpc

import "time"

// backlogEstimator measures how long requests wait in a connection's buffers, from the sender's timestamps.
type backlogEstimator struct {
	// minTransit is the smallest difference between the two clocks since the connection was last empty. Restarting it
	// then keeps drift or a jump of either clock from accumulating.
	minTransit uint32
}

func (e *backlogEstimator) measureBacklog(sentAt uint32, receivedAt timestamp, wasEmpty bool) time.Duration {
	transit := uint32(receivedAt.Microseconds()) - sentAt
	excess := int32(transit - e.minTransit)
	if wasEmpty || excess < 0 {
		e.minTransit = transit
		return 0
	}
	return time.Duration(excess) * time.Microsecond
}

// clockDriftDivisor allows two clocks to drift apart by 200 ppm.
const clockDriftDivisor = 5000

// transitEstimator measures how much longer than usual requests take from the sender to this process.
type transitEstimator struct {
	baseline   backlogEstimator
	measuredAt timestamp
}

func (e *transitEstimator) measureDelay(sentAt uint32, receivedAt timestamp) time.Duration {
	isFirst := e.measuredAt == 0
	e.baseline.minTransit += uint32(receivedAt.Microseconds()/clockDriftDivisor - e.measuredAt.Microseconds()/clockDriftDivisor)
	e.measuredAt = receivedAt
	return e.baseline.measureBacklog(sentAt, receivedAt, isFirst)
}
