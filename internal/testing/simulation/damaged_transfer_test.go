package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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

// runTransferScenarios runs script for a move and a split of an inline and a chunked object. begin starts the transfer.
func runTransferScenarios(t *testing.T, script func(s *scenario, isChunked bool, begin func())) {
	for transferName, begin := range map[string]func(*scenario){
		"move":  func(s *scenario) { s.beginMove("a", "d") },
		"split": func(s *scenario) { s.beginSplit(testKey, childSourceNames) },
	} {
		for bodyName, isChunked := range map[string]bool{"inline": false, "chunked": true} {
			t.Run(transferName+", "+bodyName, func(t *testing.T) {
				runSplitScenario(t, func(s *scenario) { script(s, isChunked, func() { begin(s) }) })
			})
		}
	}
}

func (s *scenario) hasKeyLeftA() bool {
	owner := s.getOwner(testKey)
	return !owner.IsMoving() && owner.FindSource("a") == nil
}

func TestTransferEndsAlthoughEveryCopyOfObjectIsCorrupt(t *testing.T) {
	runTransferScenarios(t, func(s *scenario, isChunked bool, begin func()) {
		s.putDamagedObject(isChunked)
		for _, name := range []string{"a", "b", "c"} {
			require.NoError(s.t, s.getMachine(name).getNode().Store.Scrub(s.t.Context()))
		}
		begin()
		require.NoError(s.t, waitUntil(2*time.Minute, func() error {
			if !s.hasKeyLeftA() {
				return fmt.Errorf("the transfer has not ended%s", s.describeProgress(s.getConfig()))
			}
			return nil
		}))
		s.requireReadRefused()
		replacement := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(replacement))
		s.healCluster()
		s.requireRead(replacement.content)
	})
}

// The copies of b and c are corrupt, and the disk of a fails all reads for longer than a transfer waits for wrong bytes.
func TestTransferWaitsForUnreadableBody(t *testing.T) {
	runTransferScenarios(t, func(s *scenario, isChunked bool, begin func()) {
		put := s.newPut(testKey)
		put.isChunked = isChunked
		s.writeOn(put, "a", "b", "c")
		repairs := s.network.rejectMessages(matchRequests(wire.MethodBackfill, wire.MethodBackfillChunk), matchBucket(s.partitionID))
		s.corruptBody("b", put.content.splitBody()[0])
		s.corruptBody("c", put.content.splitBody()[0])
		s.crashMachines("a")
		s.startMachines("a")
		s.getMachine("a").diskFaults.isUnreadable.Store(true)
		for _, name := range []string{"a", "b", "c"} {
			_, _ = s.readVia(name) // Marks the copy as damaged.
		}
		repairs.releaseMessages()
		begin()
		time.Sleep(time.Minute)
		require.False(s.t, s.hasKeyLeftA())
		s.getMachine("a").diskFaults.isUnreadable.Store(false)
		s.network.removeFaults()
		require.NoError(s.t, waitUntil(time.Minute, s.checkSettled))
		require.True(s.t, s.hasKeyLeftA())
		s.requireRead(put.content)
	})
}

func TestBucketIsHealthySoonAfterOverwriteOfLostChunkedObject(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.putDamagedObject(true)
		waitForHealth := func(expected adminapi.Health) {
			s.waitForCondition("the bucket is "+string(expected), func() bool {
				shown, err := s.newAdminVia("e").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
				return err == nil && shown.Health == expected
			})
		}
		waitForHealth(adminapi.HealthDegraded)
		s.putOn("a", "b", "c")
		waitForHealth(adminapi.HealthOK)
	})
}
