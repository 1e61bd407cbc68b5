// Package clockskew tells a request that was delayed in transit from one whose client or node has a wrong clock.
// journal/designs/late-requests.md gives the reasons for its rules.
package clockskew

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// dateResolution is that of a signed date.
	dateResolution = time.Second
	// MinClientTimeout is the time after a request was sent for which its client is taken to wait.
	MinClientTimeout = 900 * time.Millisecond
	// maxLagSpread bounds the difference between the lags of two timely requests that one clock has dated.
	maxLagSpread = dateResolution + 250*time.Millisecond
	// minRetryTimeout is the shortest timeout of a client whose repeated attempt is never taken for a prompt retry.
	minRetryTimeout = 2 * time.Second
	// maxRunDuration exceeds the range of the dates of the requests that TCP retransmits with one lag after an outage of a minute.
	maxRunDuration = 30 * time.Second
	// connectionRunDuration applies to the repetitions of one request on one connection, which a client closes at a timeout.
	connectionRunDuration = 2 * time.Second
	// maxHidingLead bounds how far ahead a client's clock is taken to be when a request of its ID has the right date.
	maxHidingLead = 15 * time.Second
	clockLifetime = 15 * time.Minute
	// maxClockCount bounds the clocks, and the runs, of the clients that share an ID.
	maxClockCount = 16
)

// monotonicOrigin makes lags independent of jumps of this node's clock.
var monotonicOrigin = time.Now()

// computeLag returns the sum of a request's delay, the error of the clock that has read date, and a constant.
func computeLag(arrivedAt, date time.Time) time.Duration {
	return arrivedAt.Sub(monotonicOrigin) - time.Duration(date.UnixNano())
}

// Request describes a request that is signed in its headers.
type Request struct {
	ClientID     uint64 // Clients with different clocks may share it.
	RepetitionID uint64 // Equal for the requests with one method and target on one connection.
	InvocationID uint64 // Equal for the attempts of one call of an SDK.
	Attempt      int    // From 1, or 0 if the client does not number its attempts.
	SignedAt     time.Time
	ArrivedAt    time.Time // Only its monotonic reading counts.
}

func (r *Request) getLag() time.Duration { return computeLag(r.ArrivedAt, r.SignedAt) }

// knownClock is a clock whose error a client's requests have shown.
type knownClock struct {
	minLag time.Duration
	usedAt time.Time
}

// lagRun is a sequence of requests with nearly equal lags.
type lagRun struct {
	minLag, maxLag  time.Duration
	firstAt, lastAt time.Time // Signed dates.
}

func (r *lagRun) acceptsLag(lag time.Duration) bool {
	return !r.firstAt.IsZero() && max(r.maxLag, lag)-min(r.minLag, lag) < maxLagSpread
}

// addRequest returns the range of the run's dates. The run starts again after a gap of the apparent delay, because the
// requests on both sides of that may have met two outages.
func (r *lagRun) addRequest(request *Request, delay time.Duration) time.Duration {
	lag := request.getLag()
	minDelay := delay + min(r.minLag-lag, 0)
	if !r.acceptsLag(lag) || request.SignedAt.Sub(r.lastAt)+dateResolution > max(minDelay, 2*dateResolution) {
		*r = lagRun{minLag: lag, maxLag: lag, firstAt: request.SignedAt}
	}
	r.minLag, r.maxLag, r.lastAt = min(r.minLag, lag), max(r.maxLag, lag), request.SignedAt
	return r.lastAt.Sub(r.firstAt)
}

type client struct {
	clocks []knownClock
	runs   []lagRun
}

// appendBounded drops the first of items if there are maxClockCount.
func appendBounded[Item any](items []Item, item Item) []Item {
	if len(items) == maxClockCount {
		items = slices.Delete(items, 0, 1)
	}
	return append(items, item)
}

// Clients learns the errors of clients' clocks. It is safe for concurrent use, and its zero value is ready.
type Clients struct {
	clients     table[uint64, client]
	repetitions table[uint64, lagRun]
	attempts    table[uint64, Request]
	writes      table[ownWrite, Request]
	// leadExpiry is the time since monotonicOrigin until which some client may have a known clock that is ahead.
	leadExpiry atomic.Int64
}

// IsDateRight reports whether a right clock may have dated a timely request with signedAt, if it reads now at its arrival.
func IsDateRight(signedAt, now time.Time) bool {
	age := now.Sub(signedAt)
	return -dateResolution < age && age < dateResolution+MinClientTimeout
}

// EstimateSendTime returns the time on the monotonic clock by which a request was sent, as far as its date shows. now
// is the cluster's time at arrivedAt. describe is called only if a clock seems wrong, or the request late.
func (c *Clients) EstimateSendTime(signedAt, arrivedAt, now time.Time, describe func() Request) time.Time {
	sentBy := arrivedAt.Add(min(dateResolution-now.Sub(signedAt), 0))
	isRight := IsDateRight(signedAt, now)
	if isRight && arrivedAt.Sub(monotonicOrigin) >= time.Duration(c.leadExpiry.Load()) {
		return sentBy
	}
	request := describe()
	lag, rightLag := request.getLag(), computeLag(arrivedAt, now)
	c.clients.updateItem(request.ClientID, func(known *client) {
		known.clocks = slices.DeleteFunc(known.clocks, func(clock knownClock) bool { return arrivedAt.Sub(clock.usedAt) > clockLifetime })
		fastestLag := rightLag
		for index := range known.clocks {
			clock := &known.clocks[index]
			if (lag - clock.minLag).Abs() < maxLagSpread {
				clock.minLag, clock.usedAt, sentBy = min(clock.minLag, lag), arrivedAt, arrivedAt
				return
			}
			if lead := rightLag - clock.minLag; lead >= dateResolution && (!isRight || lead <= maxHidingLead) {
				fastestLag = min(fastestLag, clock.minLag)
			}
		}
		if isRight && fastestLag == rightLag {
			return
		}
		// No delay explains a date that is ahead of every known clock.
		if delay := lag - fastestLag; delay < 0 || c.isPromptRetry(&request) || c.hasSteadyLag(known, &request, delay) {
			known.clocks, sentBy = appendBounded(known.clocks, knownClock{lag, arrivedAt}), arrivedAt
		} else if fastestLag < rightLag {
			sentBy = arrivedAt.Add(maxLagSpread - MinClientTimeout - delay)
		}
	})
	if signedAt.Sub(now) >= dateResolution {
		c.leadExpiry.Store(int64(arrivedAt.Sub(monotonicOrigin) + clockLifetime))
	}
	return sentBy
}

// isPromptRetry reports whether request has the lag of an earlier attempt, and was signed too soon after that for a
// timeout. So the client has had a response in time, and the lag is no delay.
func (c *Clients) isPromptRetry(request *Request) (isPrompt bool) {
	if request.Attempt > 0 {
		c.attempts.updateItem(request.InvocationID, func(earlier *Request) {
			retryCount := request.Attempt - earlier.Attempt
			isPrompt = earlier.Attempt > 0 && retryCount > 0 && (request.getLag()-earlier.getLag()).Abs() < dateResolution &&
				request.SignedAt.Sub(earlier.SignedAt) < time.Duration(retryCount)*minRetryTimeout
			*earlier = *request
		})
	}
	return isPrompt
}

// hasSteadyLag reports whether the lag of request has lasted too long for a delay. The requests that one outage delays
// by some duration were all signed within that duration.
func (c *Clients) hasSteadyLag(known *client, request *Request, delay time.Duration) (isSteady bool) {
	c.repetitions.updateItem(request.RepetitionID, func(run *lagRun) { isSteady = run.addRequest(request, delay) >= connectionRunDuration })
	index := slices.IndexFunc(known.runs, func(run lagRun) bool { return run.acceptsLag(request.getLag()) })
	if index < 0 {
		known.runs = appendBounded(known.runs, lagRun{})
		index = len(known.runs) - 1
	}
	return known.runs[index].addRequest(request, delay) > min(delay+dateResolution, maxRunDuration) || isSteady
}

type ownWrite struct{ clientID, writeID uint64 }

// RecordWrite notes that request has made the write with writeID.
func (c *Clients) RecordWrite(request Request, writeID uint64) {
	c.writes.updateItem(ownWrite{request.ClientID, writeID}, func(writer *Request) { *writer = request })
}

// FollowsOwnWrite reports whether the clock that has dated request had dated the write with writeID before.
func (c *Clients) FollowsOwnWrite(request Request, writeID uint64) bool {
	writer, isFound := c.writes.getItem(ownWrite{request.ClientID, writeID})
	return isFound && !request.SignedAt.Before(writer.SignedAt) && (request.getLag()-writer.getLag()).Abs() < maxLagSpread
}
