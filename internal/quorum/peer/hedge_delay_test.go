package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// callbackQueues is a Transport whose requests the test answers.
type callbackQueues struct {
	rpc.Transport
	callbacks map[string]chan func(rpc.Response, error)
}

func (h callbackQueues) Send(address string, _ rpc.Request, done func(rpc.Response, error)) {
	h.callbacks[address] <- done
}

func TestPeerThatKeepsAnsweringIsSuspectedOnlyOnceItIsSilent(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const batchCount = maxInFlightBatches
		first, third := make(chan func(rpc.Response, error), batchCount), make(chan func(rpc.Response, error), batchCount)
		caller := &Caller{NodeID: "a", Health: new(health.Tracker),
			Transport: callbackQueues{callbacks: map[string]chan func(rpc.Response, error){"b": first, "c": third}}}
		caller.Health.GetEndpoint("c").RecordOutcome(time.Now(), false)
		config, completions := createConfig(t), make(completionChannel, batchCount*minPipelinedQueries)
		for range 1 + (batchCount-1)*minPipelinedQueries {
			startConfirmation(t, caller, config, completions)
		}
		require.Len(t, first, batchCount)
		for index := range batchCount - 1 {
			time.Sleep(caller.GetHedgeDelay("b") * 3 / 4)
			reply := &wire.VersionsReply{NodeID: "b", Incarnation: 1, Answers: make([]wire.VersionAnswer, max(min(index, 1)*minPipelinedQueries, 1))}
			(<-first)(wire.EncodeResponse(&wire.Reply{Message: reply}, nil), nil)
		}
		require.Empty(t, third)

		time.Sleep(caller.GetHedgeDelay("b"))
		synctest.Wait()
		require.NotEmpty(t, third)
	})
}
