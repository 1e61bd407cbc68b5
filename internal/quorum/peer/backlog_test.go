package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// heldRequests is a transport that keeps the callbacks of each address.
type heldRequests map[string][]func(rpc.Response, error)

func (h heldRequests) Send(address string, _ rpc.Request, done func(rpc.Response, error)) {
	h[address] = append(h[address], done)
}

func (heldRequests) IsConnected(string) bool { return true }

func (h heldRequests) endRequests(err error, addresses ...string) {
	for _, address := range addresses {
		for _, done := range h[address] {
			done(wire.EncodeResponse(new(wire.Reply), nil), err)
		}
		delete(h, address)
	}
}

func TestBacklogIsBoundedOnlyForACopyThatLagsAndIsNotNeeded(t *testing.T) {
	const sentCount, boundedCount = 200, maxBacklogBytes/object.ChunkSize + 1
	for name, testCase := range map[string]struct {
		answering, down []string
		lagging         string
		expectedCount   int
	}{
		"own copy lags":       {[]string{"b", "c"}, nil, "a", boundedCount},
		"peer lags":           {[]string{"a", "c"}, nil, "b", boundedCount + 1}, // The own copy has been sent its chunk.
		"all copies are busy": {nil, nil, "b", sentCount},
		"third copy is down":  {[]string{"a"}, []string{"c"}, "b", sentCount},
	} {
		held, config := heldRequests{}, createConfig(t)
		caller := &Caller{NodeID: "a", Transport: held, Health: new(health.Tracker)}
		request := Request{Config: config, Targets: config.GetMembers(), Method: wire.MethodReplicateChunk, Body: make([]byte, object.ChunkSize), IsBulk: true}
		for range sentCount {
			caller.StartVote(request, func() {}, func(VoteWaiter) {})
			held.endRequests(nil, testCase.answering...)
			held.endRequests(rpc.ErrNotSent, testCase.down...)
		}
		require.Len(t, held[testCase.lagging], testCase.expectedCount, name)
	}
}
