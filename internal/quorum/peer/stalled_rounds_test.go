package peer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestRoundsThatWaitForASilentQuorumAreBounded(t *testing.T) {
	const excessCount = 10
	bubble.Run(t, func(t *testing.T) {
		config := createConfig(t)
		caller := &Caller{NodeID: "a", Transport: slowAndSilentPeers{}, Health: new(health.Tracker)}
		codes := make(chan wire.Code, maxStalledRoundCount+excessCount)
		startRounds := func() {
			for range cap(codes) {
				go func() {
					round := &VersionRound{Config: config, Key: "key", IsRead: true}
					round.Known.Add(0, new(wire.VersionAnswer))
					_, err := caller.CollectVersions(context.Background(), round)
					codes <- wire.GetCode(err)
				}()
			}
			synctest.Wait()
		}
		requireCodes := func(count int, expected wire.Code) {
			require.Len(t, codes, count)
			for range count {
				require.Equal(t, expected, <-codes)
			}
		}
		for _, name := range []string{"b", "c"} {
			caller.Health.GetEndpoint(name).RecordOutcome(time.Now(), false)
		}
		startRounds()
		requireCodes(excessCount, wire.CodeUnavailable)
		time.Sleep(batchTimeout / 2)
		requireCodes(maxStalledRoundCount, wire.CodeOK)

		startRounds() // Node b has answered, so only c is silent.
		time.Sleep(batchTimeout / 2)
		requireCodes(cap(codes), wire.CodeOK)
		time.Sleep(3 * batchTimeout)
	})
}
