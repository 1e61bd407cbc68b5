package watch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// minRoundInterval bounds the rounds of a watcher that keeps up. Each has a fixed cost, and adds half of this to the mean latency.
	minRoundInterval = 20 * time.Millisecond
	// maxRetryDelay bounds the backoff after a failed round, and the interval of a watcher that has to poll.
	maxRetryDelay = time.Second
	// recentChangeCount is the size of each generation of follower.recent.
	recentChangeCount = 2048
	// maxRecentIdleTime is the time without a change after which a follower frees follower.recent.
	maxRecentIdleTime = time.Minute
)

// follower runs the rounds of one interval. It is at most one round ahead of the deliveries.
type follower struct {
	*watcher
	request wire.WatchRequest
	// recent holds the hashes of the latest changes, in two generations. A round repeats a change that was only accepted
	// when it was reported, or that no position has passed.
	recent       [2]map[xxh3.Uint128]struct{}
	lastChangeAt time.Time // When a round last had a change, repeated or not.
	// waits holds a context for each wait in flight. Its cause is context.Canceled if the source has answered.
	waits     sync.Map
	pollCount int // Of the consecutive rounds without progress that no wait has caused.
}

func newFollower(w *watcher, request wire.WatchRequest) *follower {
	return &follower{watcher: w, request: request}
}

// runRound retries until request has a reply, ctx ends, or an error is permanent.
func (w *watcher) runRound(ctx context.Context, request wire.WatchRequest) result {
	for attempt := 1; ; attempt++ {
		finished := result{request: request, sentAt: time.Now()}
		finished.reply, finished.err = w.cluster.ReadChanges(ctx, w.options.Bucket, request)
		if ctx.Err() != nil {
			return result{err: ctx.Err()}
		}
		switch wire.GetCode(finished.err) {
		case wire.CodeOK, wire.CodeNoSuchBucket, wire.CodeDenied, wire.CodeInvalid, wire.CodeWrongCluster:
			return finished
		}
		if w.options.OnRetry != nil {
			w.options.OnRetry(finished.err)
		}
		retryAfter := time.Duration(wire.GetStatus(finished.err).RetryAfterMicros) * time.Microsecond
		if err := clock.Sleep(ctx, retryAfter+clock.ComputeBackoff(attempt, minRoundInterval, maxRetryDelay)); err != nil {
			return result{err: err}
		}
	}
}

func (f *follower) followInterval(ctx context.Context) {
	for {
		finished := f.runRound(ctx, f.request)
		if finished.err == nil {
			finished.reply.Changes = f.removeRepeatedChanges(finished.reply.Changes)
		} else if wire.GetCode(finished.err) == wire.CodeWrongCluster {
			select {
			case f.drained <- finished:
			case <-ctx.Done():
			}
			// Other intervals may still have changes, and a detach may reopen the bucket before those are delivered.
			if clock.Sleep(ctx, maxRetryDelay) != nil {
				return
			}
			continue
		}
		select {
		case f.results <- finished:
		case <-ctx.Done():
			return
		}
		if finished.err != nil {
			return
		}
		reply := finished.reply
		hasAdvanced := !slices.Equal(reply.Positions, f.request.Positions)
		f.request.End, f.request.Epoch, f.request.Positions = cmp.Or(reply.End, f.request.End), reply.Epoch, reply.Positions
		if hasAdvanced {
			f.pollCount = 0
		} else {
			f.waitForChange(ctx, reply)
		}
		isBehind := !reply.IsComplete && hasAdvanced && len(reply.Changes) > 0
		if !isBehind && clock.Sleep(ctx, time.Until(finished.sentAt.Add(minRoundInterval))) != nil {
			return
		}
	}
}

func (f *follower) removeRepeatedChanges(changes []wire.Change) []wire.Change {
	if len(changes) > 0 {
		f.lastChangeAt = time.Now()
	} else if time.Since(f.lastChangeAt) > maxRecentIdleTime {
		clear(f.recent[:])
	}
	return slices.DeleteFunc(changes, func(change wire.Change) bool {
		if change.Kind == wire.ChangeReset {
			clear(f.recent[:])
			return false
		}
		hash := xxh3.HashString128(change.Version.String() + " " + change.Key)
		for _, generation := range f.recent {
			if _, isRepeated := generation[hash]; isRepeated {
				return true
			}
		}
		if f.recent[0] == nil || len(f.recent[0]) == recentChangeCount {
			f.recent = [2]map[xxh3.Uint128]struct{}{{}, f.recent[0]}
		}
		f.recent[0][hash] = struct{}{}
		return false
	})
}

// waitForChange returns when a source of reply has changed, or has not for wire.MaxChangeWait. After an incomplete round
// or a failed wait it returns after a backoff at the latest.
func (f *follower) waitForChange(ctx context.Context, reply *wire.WatchReply) {
	outcomes := make(chan error, len(reply.Waits))
	for _, wait := range reply.Waits {
		ended := f.joinWait(reply, wait)
		defer context.AfterFunc(ended, func() { outcomes <- context.Cause(ended) })()
	}
	var poll <-chan time.Time
	for shouldPoll := !reply.IsComplete; ; shouldPoll = true {
		if shouldPoll && poll == nil {
			poll = time.After(minRoundInterval + clock.ComputeBackoff(f.pollCount, minRoundInterval, maxRetryDelay))
		}
		select {
		case err := <-outcomes:
			if err != context.Canceled { //nolint:errorlint // A failure that wraps this error is no answer.
				continue
			}
		case <-poll:
			f.pollCount++
		case <-ctx.Done():
		}
		return
	}
}

// joinWait returns the context of wait, which it starts unless it is in flight.
func (f *follower) joinWait(reply *wire.WatchReply, wait wire.ChangeWait) context.Context {
	ended, end := context.WithCancelCause(context.Background())
	if running, isRunning := f.waits.LoadOrStore(wait, ended); isRunning {
		end(nil)
		return running.(context.Context)
	}
	f.cluster.StartChangeWait(reply.PartitionID, wait, func(err error) {
		f.waits.Delete(wait)
		end(err)
	})
	return ended
}
