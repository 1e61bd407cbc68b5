package rpc

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallCarriesTheProofOfItsConnection(t *testing.T) {
	t.Parallel()
	var isProven atomic.Bool
	proofs := make(chan chan struct{}, 8)
	server := startServer(t, ServerOptions{
		ProveContinuity: func(context.Context) error { return nil },
		WatchProof: func() Proof {
			proof := make(chan struct{})
			proofs <- proof
			return proof
		},
		Handler: handlerFunc(func(call *Call) {
			isProven.Store(call.Proof.IsComplete())
			echoCall(call)
		})})
	hasProof := func(pool *Pool) bool {
		require.NoError(t, sendPing(pool, server.address))
		return isProven.Load()
	}
	client := server.newPool(t, PoolOptions{})
	require.False(t, hasProof(client))
	close(<-proofs)
	require.True(t, hasProof(client))
	require.False(t, hasProof(server.newPool(t, PoolOptions{})), "a later connection needs a later proof")

	options := PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)}
	require.False(t, hasProof(server.newPool(t, options)), "the cluster secret is no proof")
	options.ProveContinuity = func(context.Context) error { return nil }
	require.True(t, hasProof(server.newPool(t, options)))
}
