package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
)

// R5: node a, whose clock is ahead, issues a token that an S3 client abandons.
func TestReservationOutlivesCrashesRebootsAndMoves(t *testing.T) {
	moveSource := func(s *scenario, from, to string) {
		_, err := s.startMove("c", s.partitionID, from, to, 0)
		require.NoError(s.t, err)
		s.waitForReplacement(routing.NodeID(from))
		time.Sleep(time.Second) // Every source installs the result.
	}
	for name, injectFault := range map[string]func(*scenario){
		"crash": func(s *scenario) {
			for _, name := range []string{"a", "b", "c"} {
				s.getMachine(name).crashProcess()
			}
			s.startMachines("a", "b", "c")
		},
		"rolling reboot": func(s *scenario) {
			for _, name := range []string{"a", "b", "c"} {
				s.getMachine(name).cutPower()
				s.startMachines(name)
				s.waitForVoter(name)
			}
		},
		"moves": func(s *scenario) {
			moveSource(s, "a", "d")
			moveSource(s, "b", "e")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				createToken := func(coordinator string) uint64 {
					token, err := s.newClientVia(time.Second, coordinator).dispatcher.CreateToken(s.t.Context(), mainBucket,
						&object.Entry{Key: testKey, IsTombstone: true}, dispatch.WriteOptions{ShouldReserve: true})
					require.NoError(s.t, err)
					return token.Version.Timestamp
				}
				s.getMachine("a").clockOffset.Store(int64(5 * time.Hour))
				isolation := s.isolateMachines("c")
				abandoned := createToken("a")
				isolation.releaseMessages()
				s.getMachine("a").clockOffset.Store(0)
				injectFault(s)
				time.Sleep(time.Second)
				require.Greater(s.t, createToken("c"), abandoned)
				s.healCluster()
			})
		})
	}
}
