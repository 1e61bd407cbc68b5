package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestListingAvoidsPartitionOnlyWhileAnotherWaitsForIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		measureGet(t, dispatcher)
		cluster.script = func(sentRequest) scriptedAnswer { return scriptedAnswer{isSilent: true} }
		results := make(chan error)
		listBucket := func() {
			_, err := dispatcher.List(AvoidStalledPartitions(t.Context()), testBucket, ListOptions{})
			results <- err
		}
		for range 2 {
			go listBucket()
			time.Sleep(ListStallDuration)
			go listBucket()
			require.Same(t, ErrPartitionStalled, <-results)
			err := <-results
			require.NotErrorIs(t, err, ErrPartitionStalled)
			require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
		}
	})
}
