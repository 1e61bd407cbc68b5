package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWriteAtASourceThatTheQuorumNeedsIsHedgedOnlyAfterASilence(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hints = &wire.Hints{SilentNodes: []wire.SilenceReport{{Address: "a"}}}
		dispatcher := cluster.createDispatcher(Options{})
		dispatcher.AdvanceConfig(cluster.config)
		for _, address := range []string{"b", "c"} {
			dispatcher.options.Transport.(*connection).Connect(address)
		}
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		cluster.takeRequests(wire.MethodToken)
		cluster.script = answerFrom(scriptedAnswer{delay: 3 * forbiddenHedgeDelay}, "b", "c")
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		require.Len(t, cluster.requests, 2, "expected one token request and one put")

		cluster.takeRequests(wire.MethodToken)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			return scriptedAnswer{isSilent: sent.address == cluster.requests[0].address}
		}
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		require.Len(t, cluster.takeRequests(wire.MethodToken), 2)
	})
}

func TestThirdCopyServesTheCellOfASilentNodeInALargeCluster(t *testing.T) {
	for name, test := range map[string]struct {
		silentAddress    string
		nodeCount        int
		expectsThirdCopy bool
	}{
		"silent source":                      {"a", minSheddingNodeCount, true},
		"silent cellmate that is no source":  {"d", minSheddingNodeCount, true},
		"silent node of another cell":        {"e", minSheddingNodeCount, false},
		"silent cellmate in a small cluster": {"d", minSheddingNodeCount - 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				cells := map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1, "d": 1, "e": 3}
				other := createConfig(t, 8, 1, "a", "d", "e")
				other.Name = "thumbnails"
				other.SetCells(cells)
				cluster.config.SetCells(cells)
				dispatcher := cluster.createDispatcher(Options{})
				dispatcher.AdvanceConfig(other)
				dispatcher.AdvanceConfig(cluster.config)
				addresses := []string{"a", "b", "c"}
				for len(addresses) < test.nodeCount {
					addresses = append(addresses, fmt.Sprint("node", len(addresses)))
				}
				for _, address := range addresses {
					dispatcher.options.Transport.(*connection).Connect(address)
					dispatcher.connections.setListed(dispatcher.getServer(address), true)
				}
				const readCount = 100
				countThirdCopyReads := func(hints *wire.Hints) int {
					cluster.hints = hints
					time.Sleep(2 * silenceReportLifetime)
					dispatcher.applySilenceReports(hints, time.Now(), time.Now())
					for range readCount {
						measureGet(t, dispatcher)
					}
					return countByAddress(cluster.takeRequests(wire.MethodGet))["b"]
				}
				expectedCount := 0
				if test.expectsThirdCopy {
					expectedCount = readCount
				}
				require.Equal(t, expectedCount, countThirdCopyReads(&wire.Hints{SilentNodes: []wire.SilenceReport{{Address: test.silentAddress}}}))
				require.Zero(t, countThirdCopyReads(nil))
			})
		})
	}
}
