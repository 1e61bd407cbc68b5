package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// manualPeers is a Transport whose requests the test answers.
type manualPeers map[string]func(rpc.Response, error)

func (p manualPeers) Send(address string, _ rpc.Request, done func(rpc.Response, error)) {
	p[address] = done
}
func (manualPeers) IsConnected(string) bool { return true }

func (p manualPeers) sendVote(name string, incarnation routing.Incarnation) {
	vote := &wire.Vote{NodeID: routing.NodeID(name), Standing: routing.Standing{Incarnation: incarnation}}
	p[name](wire.EncodeResponse(&wire.Reply{Message: vote}, nil), nil)
}

func startVote(t *testing.T, releaseBody func()) (manualPeers, chan VoteWaiter) {
	t.Helper()
	config, peers, results := createConfig(t), manualPeers{}, make(chan VoteWaiter, 3)
	caller := &Caller{NodeID: "a", Transport: peers, Health: new(health.Tracker)}
	caller.StartVote(Request{Config: config, Targets: config.GetMembers(), Method: wire.MethodReplicate}, releaseBody, func(wait VoteWaiter) { results <- wait })
	return peers, results
}

func TestVoteEndsOnceAtAQuorum(t *testing.T) {
	releaseCount := 0
	peers, results := startVote(t, func() { releaseCount++ })
	peers.sendVote("a", 1)
	require.Empty(t, results)
	peers.sendVote("b", 1)
	require.Nil(t, <-results)
	require.Zero(t, releaseCount)
	peers.sendVote("c", 1)
	require.Empty(t, results)
	require.Equal(t, 1, releaseCount)
}

func TestVoteOfAnotherIncarnationDoesNotCount(t *testing.T) {
	peers, results := startVote(t, func() { t.Error("the body was released although a target did not accept it") })
	peers.sendVote("a", 1)
	peers.sendVote("b", 2)
	peers["c"](rpc.Response{}, rpc.ErrTimeout)
	replies, err := (<-results)(t.Context())
	require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
	require.Equal(t, routing.NewSet(0), replies.Voters)
	require.Empty(t, results)
}

func TestVotesBeforeAndAfterAFailureAddUp(t *testing.T) {
	peers, results := startVote(t, func() { t.Error("the body was released although a target did not accept it") })
	peers.sendVote("a", 1)
	peers["b"](rpc.Response{}, rpc.ErrNotSent)
	peers.sendVote("c", 1)
	require.Nil(t, <-results)
	require.Empty(t, results)
}

func TestVotesBeforeAndAfterARefusalAddUp(t *testing.T) {
	peers, results := startVote(t, func() { t.Error("the body was released although a target did not accept it") })
	peers.sendVote("a", 1)
	peers["b"](wire.EncodeResponse(new(wire.Reply), wire.NewError(wire.CodeDiskFull, "the disk is full")), nil)
	peers.sendVote("c", 1)
	_, err := (<-results)(t.Context())
	require.NoError(t, err)
	require.Empty(t, results)
}

func TestVoteEndsOnceAQuorumHasFailed(t *testing.T) {
	peers, results := startVote(t, func() { t.Error("the body was released although a target did not accept it") })
	peers["b"](rpc.Response{}, rpc.ErrNotSent)
	require.Empty(t, results)
	peers["c"](rpc.Response{}, rpc.ErrNotSent)
	peers.sendVote("a", 1)
	_, err := (<-results)(t.Context())
	require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
}
