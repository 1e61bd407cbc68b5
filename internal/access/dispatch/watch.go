package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// watchHedgeDelay extends the hedge delay by the time for which a round may wait for a silent source.
	watchHedgeDelay = 40 * time.Millisecond
	// maxChangeWaitCount leaves half of the calls that a server accepts on a client's connection to other requests.
	maxChangeWaitCount = 2048
)

var errTooManyChangeWaits = wire.NewError(wire.CodeOverloaded, "the client has %d waits for changes in flight", maxChangeWaitCount)

// ReadChanges runs one round of a watch on the partition of bucket that holds the routing key of request (R20).
func (d *Dispatcher) ReadChanges(ctx context.Context, bucket string, request wire.WatchRequest) (*wire.WatchReply, error) {
	reply, c := new(wire.WatchReply), createWatchCall(&request)
	c.bucketName, c.deadline, c.decodeReply = bucket, d.computeDeadline(ctx), createDecoder(reply)
	_, err := d.executeCall(ctx, c)
	return reply, err
}

func createWatchCall(request *wire.WatchRequest) *call {
	return &call{method: wire.MethodWatch, class: classList, message: request, request: request, extraHedgeDelay: watchHedgeDelay}
}

// StartChangeWait calls done once the source of wait has changed, after wire.MaxChangeWait, or with an error. done must
// not block. The wait counts towards no estimate of latency.
func (d *Dispatcher) StartChangeWait(partitionID routing.PartitionID, wait wire.ChangeWait, done func(error)) {
	if d.changeWaitCount.Add(1) > maxChangeWaitCount && d.options.LocalAddress == "" {
		d.changeWaitCount.Add(-1)
		done(errTooManyChangeWaits)
		return
	}
	request := rpc.Request{Method: wire.MethodChangeWait, Timeout: wire.MaxChangeWait + time.Second,
		Header: wire.Encode(&wire.ChangeWaitRequest{PartitionID: partitionID, ChangeCount: wait.ChangeCount})}
	d.options.Transport.Send(wait.Address, request, func(response rpc.Response, err error) {
		if d.changeWaitCount.Add(-1); err == nil {
			_, err = wire.DecodeResponse(response, nil)
		}
		done(err)
	})
}
