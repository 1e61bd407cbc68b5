package paxos

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

var errNoQuorum = errors.New("no quorum")

// TestOneValueIsChosen interleaves the phases of proposers by nesting rounds, loses messages, and delivers old ones late.
func TestOneValueIsChosen(t *testing.T) {
	chosenCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var acceptors [3]Promise[int]
		var delayed []func()
		chosen := map[int]bool{}
		var runRound func(depth int)
		runPhase := func(depth int) Phase[int] {
			return func(ballot Ballot, value *int) (promises []Promise[int], err error) {
				grantCount := 0
				for index := range acceptors {
					deliver := func() {
						if acceptors[index].Vote(ballot, value != nil) && value != nil {
							acceptors[index].Value = value
						}
					}
					if depth < 2 && random.IntN(6) == 0 {
						runRound(depth + 1)
					}
					if len(delayed) > 0 && random.IntN(3) == 0 {
						delayed[random.IntN(len(delayed))]()
					}
					if delayed = append(delayed, deliver); random.IntN(3) > 0 {
						deliver()
						if promises = append(promises, acceptors[index]); acceptors[index].Promised == ballot {
							grantCount++
						}
					}
				}
				if grantCount < 2 {
					err = errNoQuorum
				}
				return promises, err
			}
		}
		runRound = func(depth int) {
			var proposer Proposer[int] // A new proposer repeats round numbers, like one whose disk was rolled back.
			for range 2 {
				if value, err := proposer.RunRound(1, new(random.Int()), runPhase(depth)); err == nil {
					chosen[*value] = true
				}
			}
		}
		for range 3 {
			runRound(0)
		}
		require.LessOrEqual(t, len(chosen), 1, "seed %d", seed)
		chosenCount += len(chosen)
	}
	require.Greater(t, chosenCount, 1000)
}

func TestBallotsSortByConfigVersionFirst(t *testing.T) {
	require.True(t, Ballot{ConfigVersion: 1, Round: 9, Nonce: 9}.IsBelow(Ballot{ConfigVersion: 2, Round: 1}))
}
