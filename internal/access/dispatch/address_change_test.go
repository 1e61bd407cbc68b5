package dispatch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// failAddresses returns a script under which the requests to addresses fail with err.
func failAddresses(err error, addresses ...string) func(sentRequest) scriptedAnswer {
	return func(sent sentRequest) (answer scriptedAnswer) {
		if slices.Contains(addresses, sent.address) {
			answer.transportErr = err
		}
		return answer
	}
}

// disconnected is a transport that keeps no connection.
type disconnected struct{ rpc.Transport }

func (disconnected) IsConnected(string) bool { return false }

func TestClientLeavesAddressesThatAnotherClusterHasTaken(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		dispatcher.AdvanceConfig(cluster.config)
		cluster.config, cluster.script = createConfig(t, 7, 2, "d", "e", "f"), failAddresses(rpc.ErrUnauthenticated, "a", "b", "c")
		measureGet(t, dispatcher)

		cluster.script = failAddresses(rpc.ErrUnauthenticated, "d", "e", "f", "h")
		_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
		require.Equal(t, wire.CodeDenied, wire.GetCode(err))
	})
}

func TestLookupsTurnToKnownNodesOnceTheSeedsAreGone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := New(Options{Transport: disconnected{&connection{cluster: cluster}}, Seeds: []string{"h"}})
		other := createConfig(t, 8, 1, "d", "e", "f")
		other.Name = "other"
		dispatcher.AdvanceConfig(other)
		cluster.script = failAddresses(rpc.ErrNotSent, "h")
		measureGet(t, dispatcher)
	})
}
