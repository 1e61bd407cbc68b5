package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// reportSteal lets the nodes at addresses, and no others, report half of their time as stolen.
func (c *fakeCluster) reportSteal(addresses ...string) {
	c.script = func(sent sentRequest) scriptedAnswer {
		c.hints = nil
		for _, address := range addresses {
			if address == sent.address {
				c.hints = &wire.Hints{StealPercent: 50}
			}
		}
		return scriptedAnswer{}
	}
}

func countReadsByAddress(t *testing.T, cluster *fakeCluster, dispatcher *Dispatcher, duration time.Duration) map[string]int {
	const interval = 250 * time.Millisecond
	for range duration / interval {
		measureGet(t, dispatcher)
		time.Sleep(interval)
	}
	return countByAddress(cluster.takeRequests(wire.MethodGet))
}

func TestSourceWithStealIsAvoidedUntilItsHintExpires(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		for _, source := range cluster.config.Sources {
			dispatcher.options.Transport.(*connection).Connect(source.Address)
		}
		cluster.reportSteal("a")
		require.Equal(t, 1, countReadsByAddress(t, cluster, dispatcher, stealHintLifetime*9/10)["a"])
		cluster.reportSteal()
		require.Greater(t, countReadsByAddress(t, cluster, dispatcher, 2*stealHintLifetime)["a"], 10)
	})
}

func TestStealCausesNoHandshake(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		dispatcher.AdvanceConfig(cluster.config)
		cluster.reportSteal("a", "b", "c")
		require.Len(t, countReadsByAddress(t, cluster, dispatcher, stealHintLifetime), 1)
	})
}
