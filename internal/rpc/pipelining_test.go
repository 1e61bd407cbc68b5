package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
