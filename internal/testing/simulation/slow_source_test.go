package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

// The durations are virtual, so they do not depend on the machine.
func TestOneSlowSourceDoesNotSetTheLatencyOfItsBucket(t *testing.T) {
	const syncLatency = 500 * time.Millisecond
	for name, injectFault := range map[string]func(*scenario){
		"none":      func(*scenario) {},
		"slow disk": func(s *scenario) { s.getMachine("a").diskFaults.extraLatency.Store(int64(syncLatency)) },
		"lossy link": func(s *scenario) {
			s.network.dropMessages(matchCrossing("a"), func(*message) bool { return rand.N(5) == 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				clients := make([]*client, 20)
				for index := range clients {
					clients[index] = s.newClient(dispatch.Options{ConnectionLimit: 4}, true)
				}
				injectFault(s)
				var reads, writes []time.Duration
				for index := range 300 {
					sender, key, start := clients[index%len(clients)], fmt.Sprint("key", index), time.Now()
					require.NoError(t, sender.writeObject(s.newPut(key)))
					writes, start = append(writes, time.Since(start)), time.Now()
					_, err := sender.getObject(mainBucket, key, dispatch.GetOptions{})
					require.NoError(t, err)
					reads = append(reads, time.Since(start))
					time.Sleep(10 * time.Millisecond)
				}
				for kind, latencies := range map[string][]time.Duration{"read": reads, "write": writes} {
					slices.Sort(latencies)
					median, tail := latencies[len(latencies)/2], latencies[len(latencies)*99/100]
					t.Logf("%s: median %v, p99 %v", kind, median, tail)
					require.Less(t, tail, syncLatency/5, kind)
				}
				s.healCluster()
			})
		})
	}
}
