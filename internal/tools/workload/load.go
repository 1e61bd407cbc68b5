package workload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// initialRateFactor is the fraction of the rate, and of the clients, with which the warm-up starts.
const initialRateFactor = 0.05

var (
	errNeverSent  = errors.New("the generator could not send the request before its timeout")
	errLateAnswer = wire.NewError(wire.CodeUnavailable, "the answer came later than the timeout after the intended send time")
)

// generateLoad runs the warm-up and the measured load, and returns when every request has ended.
func (r *run) generateLoad(ctx context.Context, groups [][]*client) {
	var choosers []*chooser
	var senders sync.WaitGroup
	addSender := func(send func(*chooser)) {
		added := r.newChooser(len(choosers))
		choosers = append(choosers, added)
		senders.Go(func() { send(added) })
	}
	if r.workload.IsClosedLoop {
		for _, sender := range slices.Concat(groups...) {
			addSender(func(c *chooser) { r.runClosedLoop(ctx, c, sender) })
		}
	} else {
		for _, p := range r.createPacers(groups) {
			addSender(func(c *chooser) { p.sendRequests(ctx, c) })
		}
	}
	senders.Wait()
	for _, finished := range choosers {
		r.uploads = append(r.uploads, finished.uploads...)
	}
}

// getRateFactor returns the multiple of the declared rate that is offered at offset. The rate rises over the first half of
// the warm-up, so that the backlog of a cold start does not reach into the measurement.
func (r *run) getRateFactor(offset time.Duration) float64 {
	factor := 1.0
	if warmup := r.warmup; offset < 0 {
		factor = min(initialRateFactor+2*float64(offset+warmup)/float64(warmup), 1)
	} else if steps := r.workload.RateSteps; len(steps) > 0 {
		factor = steps[offset/(r.workload.Duration.Duration/time.Duration(len(steps)))] / r.workload.Rate
	}
	for index := range r.workload.Events {
		if event := &r.workload.Events[index]; event.Action == spec.ActionRate && isActive(event, offset) {
			factor *= event.Factor
		}
	}
	return factor
}

func (r *run) getPeakRateFactor() float64 {
	factor := 1.0
	for _, event := range r.workload.Events {
		factor = max(factor, r.getRateFactor(event.At.Duration))
	}
	for _, step := range r.workload.RateSteps {
		factor = max(factor, step/r.workload.Rate)
	}
	return factor
}

func (r *run) runClosedLoop(ctx context.Context, c *chooser, sender *client) {
	start := *r.loadStart.Load()
	for ctx.Err() == nil && time.Since(start) < r.workload.Duration.Duration {
		call := c.drawRequest(sender, time.Since(start))
		call.intendedAt = time.Now()
		r.measureRequest(&call)
	}
}

// measureRequest counts the timeout from the intended send time. Otherwise a generator that is behind would stretch the
// load, and report a goodput that the servers never had.
func (r *run) measureRequest(call *request) {
	// A request ends by its timeout. All requests would contend for the locks of a shared cancellable context.
	ctx := context.Background()
	startedAt, deadline := time.Now(), call.intendedAt.Add(r.workload.Timeout.Duration)
	if !startedAt.Before(deadline) {
		r.recordSample(call, startedAt, 0, errNeverSent)
		return
	}
	if startedAt.Sub(call.intendedAt) > spec.DefaultMaxSendLag {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	byteCount, err := r.performRequest(ctx, call)
	if err == nil && time.Now().After(deadline) {
		byteCount, err = 0, errLateAnswer
	}
	r.recordSample(call, startedAt, byteCount, err)
	if err == nil && call.operation >= spec.Upload {
		key := call.key
		if call.bucket.lastWrite.Store(&key); call.operation == spec.Upload {
			call.bucket.lastUpload.Store(&key)
		}
	}
}

func (r *run) recordSample(call *request, startedAt time.Time, byteCount int64, err error) {
	measured := sample{intendedAt: call.intendedAt.Sub(*r.loadStart.Load()), bucketIndex: int32(call.bucket.index),
		latencyMicros: uint32(time.Since(call.intendedAt).Microseconds()), lagMicros: uint32(startedAt.Sub(call.intendedAt).Microseconds()),
		groupIndex: uint16(call.client.groupIndex), isWrite: call.operation >= spec.Upload}
	if err == nil {
		r.progress.doneCount.Add(1)
	} else {
		r.progress.countFailure(err)
	}
	if errors.Is(err, errNeverSent) {
		measured.status = statusNeverSent
	} else if err != nil {
		measured.status = statusFailed
		r.recorder.countError(call.client.group.Protocol+" "+wire.GetCode(err).String(), err)
	}
	if measured.intendedAt >= 0 && measured.intendedAt < r.workload.Duration.Duration {
		r.recorder.addSample(measured, call.key, byteCount)
	}
}
