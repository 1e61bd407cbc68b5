package admission

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const callTimeout = 3 * time.Second

// outcomes are the results of a group of calls.
type outcomes struct {
	mutex        sync.Mutex
	latencies    []time.Duration // Of the served calls.
	refusedCount int
}

func (o *outcomes) getCounts() (servedCount, refusedCount int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.latencies), o.refusedCount
}

func (o *outcomes) getMaxLatency() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Max(o.latencies)
}

func encodeHeader(bucket int) []byte {
	return wire.Encode(&wire.GetRequest{Target: wire.Target{PartitionID: routing.PartitionID(bucket)}, Key: "key"})
}

// newCall returns a bulk call if it is a client's, so that few of them use all slots.
func newCall(t *testing.T, method rpc.Method, bucket int, results *outcomes) *rpc.Call {
	start, isPeer := time.Now(), wire.IsPeerMethod(method)
	return &rpc.Call{
		Request:    rpc.Request{Method: method, Header: encodeHeader(bucket), Timeout: callTimeout, IsBulk: !isPeer},
		Principal:  rpc.Principal{IsPeer: isPeer},
		ReceivedAt: start,
		Respond: func(response rpc.Response) {
			results.mutex.Lock()
			defer results.mutex.Unlock()
			status, err := wire.DecodeResponse(response, nil)
			if err == nil {
				results.latencies = append(results.latencies, time.Since(start))
				return
			}
			results.refusedCount++
			assert.True(t, status.Code == wire.CodeUnavailable || status.Code == wire.CodeOverloaded && status.RetryAfterMicros > 0, status)
		},
	}
}

func respondOK(call *rpc.Call) { call.Respond(wire.EncodeResponse(&wire.Reply{}, nil)) }

// newBottleneckController returns a Controller whose client calls share one resource, for serviceTime each.
func newBottleneckController(t *testing.T, serviceTime time.Duration, isDisabled bool) (*Controller, chan struct{}) {
	resource := make(chan struct{}, 1)
	controller := NewController(Options{IsDisabled: isDisabled, Serve: func(call *rpc.Call) {
		if !call.Principal.IsPeer {
			resource <- struct{}{}
			time.Sleep(serviceTime)
			<-resource
		}
		respondOK(call)
	}})
	t.Cleanup(controller.Close)
	return controller, resource
}

// offerLoad calls send once a millisecond for duration.
func offerLoad(duration time.Duration, send func(millisecond int)) {
	for millisecond := range int(duration.Milliseconds()) {
		send(millisecond)
		time.Sleep(time.Millisecond)
	}
}
