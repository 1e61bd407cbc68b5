package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestQuietClientForwardsThroughTheDestinationOfAMove(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		var err error
		cluster.config, err = cluster.config.StartMove("a", createDestination("h"), time.Now().Add(time.Hour).UnixNano(), 0)
		require.NoError(t, err)
		dispatcher := cluster.createDispatcher(Options{ConnectionLimit: 4})
		measureGet(t, dispatcher)
		dispatcher.chargeDialBudget(wire.CodeOverloaded, new(attemptResult), time.Now())
		_, err = dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
		require.NoError(t, err)
	})
}

// The client's node h and its seeds are in the zone of source c.
func TestQuietClientLeavesASilentZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		failureCount := 0
		for range 50 {
			cluster.script = nil
			transport := &handshakingTransport{Transport: &connection{cluster: cluster}}
			dispatcher := New(Options{Transport: transport, Seeds: []string{"h"}, ConnectionLimit: 4})
			measureGet(t, dispatcher)
			time.Sleep(time.Minute)
			dispatcher.options.Seeds = []string{"f", "g", "h"}
			cluster.script = answerFrom(scriptedAnswer{isSilent: true}, "c", "f", "g", "h")
			if _, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{}); err != nil {
				failureCount++
			}
			time.Sleep(time.Minute)
		}
		require.Zero(t, failureCount)
	})
}

// Nodes c, f, g and h answer pings and lookups, but reach no quorum. They hold a request, or those of failingAddresses fail it at once.
func TestQuietClientLeavesAPartitionedZone(t *testing.T) {
	for name, testCase := range map[string]struct {
		failingAddresses []string
		timeout          time.Duration
		isConfigUnknown  bool
	}{
		"all nodes hold the request": {},
		"other nodes fail it":        {failingAddresses: []string{"c", "f", "g"}},
		"short timeout":              {failingAddresses: []string{"c", "f", "g"}, timeout: time.Second},
		"first request to a bucket":  {failingAddresses: []string{"f", "g"}, isConfigUnknown: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				failureCount := 0
				for range 50 {
					cluster.script = nil
					transport := &handshakingTransport{Transport: &connection{cluster: cluster}}
					dispatcher := New(Options{Transport: transport, Seeds: []string{"h"}, ConnectionLimit: 256, Timeout: testCase.timeout})
					if measureGet(t, dispatcher); testCase.isConfigUnknown {
						dispatcher.buckets.Clear()
					}
					time.Sleep(time.Minute)
					dispatcher.options.Seeds = []string{"f", "g", "h"}
					cluster.script = func(sent sentRequest) scriptedAnswer {
						switch {
						case sent.Method != wire.MethodGet || sent.address == "a" || sent.address == "b":
							return scriptedAnswer{}
						case slices.Contains(testCase.failingAddresses, sent.address):
							return refuseWith(wire.CodeUnavailable)
						}
						return scriptedAnswer{isSilent: true}
					}
					if _, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{}); err != nil {
						failureCount++
					}
					time.Sleep(time.Minute)
				}
				require.Zero(t, failureCount)
			})
		})
	}
}
