package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const slowPeerLatency = 30 * time.Millisecond

// slowAndSilentPeers is a Transport on which node b is slow and node c is silent.
type slowAndSilentPeers struct{ rpc.Transport }

func (slowAndSilentPeers) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if address == "c" {
		time.AfterFunc(request.Timeout, func() { done(rpc.Response{}, rpc.ErrTimeout) })
		return
	}
	var batch wire.VersionsRequest
	_, err := batch.UnmarshalMsg(request.Header)
	reply := &wire.VersionsReply{NodeID: "b", Incarnation: 1, Answers: make([]wire.VersionAnswer, len(batch.Queries))}
	time.AfterFunc(slowPeerLatency, func() { done(wire.EncodeResponse(&wire.Reply{Message: reply}, err), nil) })
}

type completionChannel chan bool

func (c completionChannel) HandleVersions(_ consensus.Versions, isComplete bool) { c <- isComplete }

func createConfig(t *testing.T) *routing.Config {
	t.Helper()
	var destinations []routing.Destination
	for _, name := range []string{"a", "b", "c"} {
		destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(name), Address: name, Incarnation: 1})
	}
	config, err := routing.NewConfig(7, "clips", 1, destinations, 0)
	require.NoError(t, err)
	return config
}

func startConfirmation(t *testing.T, caller *Caller, config *routing.Config, completions completionChannel) {
	t.Helper()
	pending := &Confirmation{Round: VersionRound{Config: config, Key: "key", IsRead: true}, Handler: completions}
	pending.Round.Known.Add(0, new(wire.VersionAnswer))
	require.True(t, caller.StartConfirmation(pending))
}

func TestOnlyLargeBatchesAndAFewSmallOnesAreSentWhileAnotherIsInFlight(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		config := createConfig(t)
		caller := &Caller{NodeID: "a", Transport: slowAndSilentPeers{}, Health: new(health.Tracker)}
		caller.Health.GetEndpoint("c").RecordOutcome(time.Now(), false)
		completions := make(completionChannel, smallBatchBurst+minPipelinedQueries+2)
		for range cap(completions) {
			startConfirmation(t, caller, config, completions)
		}
		time.Sleep(slowPeerLatency + time.Millisecond)
		require.Len(t, completions, 1+smallBatchBurst+minPipelinedQueries)
		time.Sleep(slowPeerLatency)
		require.Len(t, completions, cap(completions))
		time.Sleep(2 * batchTimeout)
	})
}

func TestConfirmationBehindASlowBatchDoesNotWaitForASilentPeer(t *testing.T) {
	const maxHedgeDelay = 20 * time.Millisecond // Of a peer with a steady latency.
	bubble.Run(t, func(t *testing.T) {
		config := createConfig(t)
		caller := &Caller{NodeID: "a", Transport: slowAndSilentPeers{}, Health: new(health.Tracker)}
		caller.Health.GetEndpoint("c").RecordOutcome(time.Now(), false)
		caller.getVersionQueue("b").smallBatchDueAt = time.Now().Add(time.Hour)
		start, completions := time.Now(), make(completionChannel, 2)
		for range cap(completions) {
			startConfirmation(t, caller, config, completions)
			time.Sleep(maxHedgeDelay)
		}
		require.True(t, <-completions)
		require.True(t, <-completions)
		require.Equal(t, 2*slowPeerLatency, time.Since(start))
		time.Sleep(2 * batchTimeout)
	})
}

func TestAllowanceForSmallBatchesRefillsUpToItsBurst(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var queue versionQueue
		countReservations := func() (count int) {
			for queue.reserveSmallBatch() {
				count++
			}
			return count
		}
		require.Equal(t, smallBatchBurst, countReservations())
		time.Sleep(2 * smallBatchInterval)
		require.Equal(t, 2, countReservations())
		time.Sleep(time.Hour)
		require.Equal(t, smallBatchBurst, countReservations())
	})
}
