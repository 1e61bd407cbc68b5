package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
)

// putDamagedObject writes testKey, damages it on a, b and c while none of them can repair it, and reads it.
func (s *scenario) putDamagedObject(isChunked bool) {
	put, names := s.newPut(testKey), []string{"a", "b", "c"}
	put.isChunked = isChunked
	s.writeOn(put, names...)
	s.crashMachines(names...)
	for _, name := range names {
		s.flipBodyBit(name, put.content.splitBody()[0])
	}
	s.startMachines(names...)
	_, err := s.readVia()
	require.Error(s.t, err)
}

// The body may only be unreadable for a while, and the commit would remove the copies that have it.
func TestTransferDoesNotCommitWithoutBody(t *testing.T) {
	for name, begin := range map[string]func(*scenario){
		"move":  func(s *scenario) { s.beginMove("a", "d") },
		"split": func(s *scenario) { s.beginSplit(testKey, childSourceNames) },
	} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.putDamagedObject(false)
				begin(s)
				time.Sleep(stepTimeout)
				require.True(s.t, s.getConfig().IsMoving() || s.getConfig().IsSplitting(), "%v", s.getConfig())
				written := s.putOn("a", "b", "c")
				s.healCluster()
				s.requireRead(written)
			})
		})
	}
}

func TestMoveEndsAlthoughEveryCopyOfObjectIsCorrupt(t *testing.T) {
	var sources string
	runScenario(t, func(s *scenario) {
		s.putDamagedObject(false)
		s.beginMove("a", "d")
		time.Sleep(2 * time.Minute)
		sources = formatSources(s.getConfig())
	})
	if !t.Failed() {
		knownbug.ExpectFailure(t, "An object that is damaged on every copy stalls moves and splits", func(t require.TestingT) {
			require.Equal(t, "bcd", sources)
		})
	}
}
