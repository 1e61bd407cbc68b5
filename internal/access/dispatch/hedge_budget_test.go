package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestFewReadsAreHedgedWhileAllNodesStallBriefly(t *testing.T) {
	const readCount, stall = 2000, 30 * time.Millisecond
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher, random := cluster.createDispatcher(Options{}), rand.New(rand.NewPCG(1, 2))
		cluster.script = func(sentRequest) scriptedAnswer {
			if random.IntN(5) == 0 {
				return scriptedAnswer{delay: stall}
			}
			return scriptedAnswer{delay: stall / 5}
		}
		for range readCount {
			measureGet(t, dispatcher)
		}
		require.Less(t, len(cluster.takeRequests(wire.MethodGet)), readCount*105/100)

		cluster.mutex.Lock()
		cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "a")
		cluster.mutex.Unlock()
		for range 100 {
			require.Less(t, measureGet(t, dispatcher), 4*stall)
		}
	})
}
