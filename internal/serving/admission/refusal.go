package admission

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	minRetryAfter = 25 * time.Millisecond
	// maxRetryAfter is below a long throttle, which may end early.
	maxRetryAfter = 400 * time.Millisecond
	// Retry-after values form a geometric series with stepsPerDoubling steps per factor of two.
	stepsPerDoubling = 8
	refusalCount     = 7 * stepsPerDoubling
)

// refusal is an encoded response, so that refusing allocates nothing.
type refusal struct {
	retryAfter time.Duration
	header     []byte
}

type refusalTable [refusalCount]refusal

func newRefusalTable() *refusalTable {
	table := new(refusalTable)
	for index := range table {
		retryAfter := time.Duration(float64(minRetryAfter) * math.Exp2(float64(index)/stepsPerDoubling))
		status := wire.Status{Code: wire.CodeOverloaded, RetryAfterMicros: uint32(retryAfter.Microseconds())}
		table[index] = refusal{retryAfter, wire.Encode(&status)}
	}
	return table
}

// chooseRefusal returns a refusal whose retry-after is between about one and two times minimum.
func (t *refusalTable) chooseRefusal(minimum time.Duration) refusal {
	first := sort.Search(refusalCount-stepsPerDoubling, func(index int) bool { return t[index].retryAfter >= minimum })
	return t[first+rand.N(stepsPerDoubling)]
}

// delayRefusal postpones the response to call if it is CodeOverloaded, such as a forwarder's. Otherwise a client that
// retries at once would send a request per round trip.
func delayRefusal(call *rpc.Call) {
	respond, timeout := call.Respond, call.Timeout
	call.Respond = func(response rpc.Response) {
		var status wire.Status
		if _, err := status.UnmarshalMsg(response.Header); err != nil || status.Code != wire.CodeOverloaded {
			respond(response)
			return
		}
		time.AfterFunc(min(clock.AddJitter(refusalDelay), timeout), func() { respond(response) })
	}
}
