package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/membudget"
)

func TestPipelinedCallsFitTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const callCount, fittingCount = 1000, 256
	budget, calls := new(membudget.Budget), make(chan *Call, callCount)
	budget.SetFreeBytes(128 << 20)
	link := startServer(t, ServerOptions{MemoryBudget: budget, Handler: handlerFunc(func(call *Call) {
		budget.SetFreeBytes(128 << 20) // A collection finds no body loaded yet.
		calls <- call
	})}).openRawLink(t, false)
	writeRaw(t, link, (&prefix{kind: kindRequest, id: callCount + 1, timeout: time.Minute}).appendTo(nil))
	(<-calls).Respond(Response{}) // One small response must not exempt the whole burst.
	var requests []byte
	for id := range uint32(callCount) {
		requests = (&prefix{kind: kindRequest, id: id + 1, timeout: time.Minute}).appendTo(requests)
	}
	writeRaw(t, link, requests)
	waitUntil(t, "the calls that fit run", func() bool { return len(calls) >= fittingCount })
	require.Never(t, func() bool { return len(calls) > fittingCount+3 }, 100*time.Millisecond, time.Millisecond)
	for range callCount {
		(<-calls).Respond(Response{})
	}
	waitUntil(t, "no reservation or queued response remains", func() bool { return budget.AllowsOptional(32 << 20) })
}

// No call has loaded a body, as with reads that wait for a quorum. The last one stands for a read of a healthy bucket.
func TestWaitingCallsDoNotBlockLaterOnes(t *testing.T) {
	t.Parallel()
	const callCount, fittingCount = 300, 256
	budget, calls := new(membudget.Budget), make(chan *Call, callCount)
	budget.SetFreeBytes(128 << 20)
	link := startServer(t, ServerOptions{MemoryBudget: budget, Handler: handlerFunc(func(call *Call) { calls <- call })}).openRawLink(t, false)
	for id := range uint32(callCount) {
		writeRaw(t, link, (&prefix{kind: kindRequest, id: id + 1, timeout: time.Minute}).appendTo(nil))
	}
	waitUntil(t, "the calls that fit run", func() bool { return len(calls) >= fittingCount })
	knownbug.ExpectFailure(t, "Many reads of unavailable buckets can delay a client's other reads", func(t require.TestingT) {
		require.Eventually(t, func() bool { return len(calls) == callCount }, time.Second, time.Millisecond)
	})
}
