package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var testConfig = &routing.Config{PartitionID: 7, Version: 5, Epoch: 2,
	Sources: []routing.Source{{State: routing.StateActive}, {State: routing.StateActive}, {State: routing.StateActive}}}

func getVersion(count uint64) object.Version {
	version := ComputeSuccessor(testConfig, "key", object.Version{})
	version.CASCount += count
	return version
}

// createAnswer returns the answer of a source that holds getVersion(0), and has voted for getVersion(count) unless count is 0.
func createAnswer(count uint64, edits ...func(*wire.VersionAnswer)) *wire.VersionAnswer {
	answer := &wire.VersionAnswer{Version: getVersion(0), IsPromised: true}
	if count > 0 {
		answer.Accepted = &wire.AcceptedValue{Version: getVersion(count), Ballot: paxos.Ballot{ConfigVersion: 5, Round: 1}, WriterID: count, IsVote: true}
	}
	for _, edit := range edits {
		edit(answer)
	}
	return answer
}

func collectAnswers(answers ...*wire.VersionAnswer) *Versions {
	versions := new(Versions)
	for index, answer := range answers {
		versions.Add(index, answer)
	}
	versions.IsComplete(testConfig, true)
	return versions
}

func TestFindPending(t *testing.T) {
	clearVote := func(a *wire.VersionAnswer) { a.Accepted.IsVote = false }
	setChosen := func(a *wire.VersionAnswer) { a.Accepted.IsChosen = true }
	raiseRound := func(a *wire.VersionAnswer) { a.Accepted.Ballot.Round++ }
	lowerConfigVersion := func(a *wire.VersionAnswer) { a.Accepted.Ballot.ConfigVersion-- }
	damageSuccessor := func(a *wire.VersionAnswer) { a.Version, a.IsDamaged = getVersion(1), true }
	lowerEpoch := func(a *wire.VersionAnswer) { a.Version, a.Accepted.Version.CASCount = object.Version{}, 1 }
	for name, test := range map[string]struct {
		answers          []*wire.VersionAnswer
		key              string
		expectedWriterID uint64
		isDecided        bool
	}{
		"two votes":                         {[]*wire.VersionAnswer{createAnswer(1), createAnswer(1)}, "key", 1, true},
		"one vote":                          {[]*wire.VersionAnswer{createAnswer(1), createAnswer(0)}, "key", 1, false},
		"one notice":                        {[]*wire.VersionAnswer{createAnswer(1, setChosen), createAnswer(0)}, "key", 1, true},
		"a quorum lacks the value":          {[]*wire.VersionAnswer{createAnswer(1), createAnswer(0), createAnswer(0)}, "key", 0, false},
		"a quorum has chosen a lower one":   {[]*wire.VersionAnswer{createAnswer(2), createAnswer(1), createAnswer(1)}, "key", 1, true},
		"a vote and an import":              {[]*wire.VersionAnswer{createAnswer(1), createAnswer(1, clearVote)}, "key", 1, false},
		"votes at two ballots":              {[]*wire.VersionAnswer{createAnswer(1), createAnswer(1, raiseRound)}, "key", 1, false},
		"votes of an earlier config":        {[]*wire.VersionAnswer{createAnswer(1, lowerConfigVersion), createAnswer(1, lowerConfigVersion)}, "key", 1, false},
		"the other vote is a damaged entry": {[]*wire.VersionAnswer{createAnswer(1), createAnswer(0), createAnswer(0, damageSuccessor)}, "key", 1, false},
		"obsolete instance":                 {[]*wire.VersionAnswer{createAnswer(1, lowerEpoch), createAnswer(1, lowerEpoch)}, "key", 0, false},
		"hidden key":                        {[]*wire.VersionAnswer{createAnswer(1), createAnswer(1)}, object.UploadPrefix, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			pending := collectAnswers(test.answers...).FindPending(testConfig, test.key)
			if test.expectedWriterID == 0 {
				require.Nil(t, pending)
				return
			}
			require.Equal(t, test.expectedWriterID, pending.WriterID)
			require.Equal(t, test.isDecided, pending.IsDecided())
		})
	}
}

func TestIsPreparedNeedsQuorumOfPromisesWithoutValue(t *testing.T) {
	isPrepared := func(answers ...*wire.VersionAnswer) bool {
		return collectAnswers(answers...).IsPrepared(testConfig, getVersion(1))
	}
	require.True(t, isPrepared(createAnswer(0), createAnswer(0)))
	require.True(t, isPrepared(createAnswer(1), createAnswer(0), createAnswer(0)))
	require.False(t, isPrepared(createAnswer(0), createAnswer(1)))
	require.False(t, isPrepared(createAnswer(0), createAnswer(0, func(a *wire.VersionAnswer) { a.IsPromised = false })))
	require.False(t, isPrepared(createAnswer(0), createAnswer(0, func(a *wire.VersionAnswer) { a.Version, a.IsDamaged = getVersion(1), true })))
}

func TestPreparedBallotIsTakenOnce(t *testing.T) {
	var prepared PreparedBallot
	promises := new(PromiseTable)
	ballot := prepared.BeginRound(promises, 5)
	prepared.EndRound(ballot, getVersion(1), true)
	require.Equal(t, ballot, prepared.BeginRound(promises, 5), "a second round must not preempt the first")
	taken, isPrepared := prepared.TakeBallot(getVersion(1))
	require.True(t, isPrepared)
	require.Equal(t, ballot, taken)
	prepared.EndRound(ballot, getVersion(1), true)
	_, isPrepared = prepared.TakeBallot(getVersion(1))
	require.False(t, isPrepared)
}
