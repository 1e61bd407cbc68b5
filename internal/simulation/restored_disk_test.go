package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// takeBackups returns a function that restores the present disks of names, and reboots their machines.
func (s *scenario) takeBackups(names ...string) (restore func()) {
	var restores []func()
	for _, name := range names {
		host := s.getMachine(name)
		backup := host.takeSnapshot()
		restores = append(restores, func() {
			host.restoreDisk(backup)
			host.cutPower()
		})
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// c has seen the feeds of a and b since their backups, and loses power before it saves its cursors.
func TestWitnessOfTwoRestoredDisksSurvivesPowerCut(t *testing.T) {
	for name, witness := range map[string]func(*scenario){
		"page": func(s *scenario) {
			require.NoError(s.t, s.syncCopy("c", "a"))
			require.NoError(s.t, s.syncCopy("c", "b"))
		},
		"announcement": func(s *scenario) {
			s.removeFaults()
			time.Sleep(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				restore := s.takeBackups("a", "b")
				s.putOn("a", "b", "c")
				witness(s)
				isolation := s.isolateMachines("c")
				s.putOn("a", "b")
				restore()
				s.getMachine("c").cutPower()
				isolation.releaseMessages()
				s.startMachines("a", "b", "c")
				time.Sleep(observationTime)
				s.requireReadRefused()
			})
		})
	}
}

// restoreTwoSystemDisks restores f and g. h has seen their feeds since the backups.
func (s *scenario) restoreTwoSystemDisks() {
	s.healCluster()
	restore := s.takeBackups("f", "g")
	s.createKey(mainBucket, adminapi.RightRead)
	time.Sleep(2 * time.Second)
	restore()
	s.startMachines("f", "g")
	time.Sleep(observationTime)
}

func TestStatusAdvisesForcedRecoveryOfTwoRestoredSystemDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restoreTwoSystemDisks()
		operator := s.newAdminVia("h")
		shown, err := operator.ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: routing.SystemBucketName})
		require.NoError(s.t, err)
		require.Equal(s.t, "reelstore bucket force-recover _system", shown.Command, shown.Reason)
		reply, err := operator.ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: routing.SystemBucketName, IsConfirmed: true})
		require.NoError(s.t, err)
		require.Equal(s.t, routing.NodeID("h"), reply.Survivor)
	})
}

func TestConfirmationDoesNotAdmitRestoredSystemDisk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.restoreTwoSystemDisks()
		require.NoError(s.t, s.confirmDisk("f"))
		time.Sleep(observationTime)
		require.False(s.t, s.getMachine("f").getNode().Replicas.GetReplica(routing.SystemBucketID).IsVoter())
	})
}

func TestVerificationReportsDamagedChunk(t *testing.T) {
	runScenario(t, func(s *scenario) {
		put := s.newPut(testKey)
		put.isChunked = true
		s.writeOn(put, "a", "b", "c")
		s.network.rejectMessages(matchRequests(wire.MethodBackfillChunk, wire.MethodFetchChunk), matchSender("a"))
		s.corruptBody("a", put.content.splitBody()[0])
		require.NoError(s.t, s.getMachine("a").getNode().Store.Scrub(s.t.Context()))
		result, err := s.newStatusClient().VerifyBucket(s.t.Context(), mainBucket, nil)
		require.NoError(s.t, err)
		require.Len(s.t, result.Differences, 1)
		require.Contains(s.t, result.Differences[0].Copies["a"], "damaged")
	})
}

func TestIsolatedRestoredNodeRefusesRevokedKeyForCommands(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey := s.createKey(adminapi.AllBuckets, adminapi.RightAdmin).AccessKey
		s.waitForCondition("a has copied the key", func() bool {
			_, isFound := s.getMachine("a").getNode().Directory.AccessKeys.Get(accessKey)
			return isFound
		})
		restore := s.takeBackups("a")
		require.NoError(s.t, s.newAdminVia("f").RevokeKey(s.t.Context(), accessKey))
		restore()
		s.isolateMachines("a")
		for range 2 { // The second start proves only that the disk has not changed since the first.
			s.startMachines("a")
			transport := s.newKeyTransport(accessKey)
			require.ErrorContains(s.t, adminapi.NewClient(transport, []string{"a"}).ConfirmDisk(s.t.Context(), "a"), "--secret-file")
			response, err := wire.Call(s.t.Context(), transport, "a",
				rpc.Request{Method: wire.MethodInspect, Header: wire.Encode(&wire.InspectRequest{PartitionID: s.partitionID}), Timeout: stepTimeout})
			require.NoError(s.t, err)
			_, err = wire.DecodeResponse(response, new(wire.InspectReply))
			require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
			_, err = s.newAdminVia("a").GetStatus(s.t.Context(), adminapi.StatusRequest{})
			require.NoError(s.t, err, "a holder of the cluster secret needs no confirmation")
			s.getMachine("a").crashProcess()
		}
	})
}

// The node registers its new incarnation without the directory's feed, which names its buckets.
func TestRestartDuringCopyOfDirectoryIsNotReady(t *testing.T) {
	runScenario(t, func(s *scenario) {
		host := s.getMachine("a")
		host.wipeDisk()
		s.blockDirectoryFeed("a")
		s.startMachines("a")
		s.waitForCondition("a has registered", host.getNode().IsRegistered)
		time.Sleep(time.Second)
		host.crashProcess()
		s.startMachines("a")
		time.Sleep(observationTime)
		require.ErrorContains(s.t, host.getNode().CheckReadiness(), "copying the directory")
		s.removeFaults()
		s.waitForCheck(host.getNode().CheckReadiness)
		require.True(s.t, s.getReplica("a").IsVoter())
	})
}

// returnToOutdatedDisk runs a on a copy of its disk, as on another machine, and has a and c acknowledge a write while b is down.
// It then stops a and c, starts b, and gives a its first disk and mark again. Only the directory knows the later configs.
func (s *scenario) returnToOutdatedDisk() {
	s.putOn("a", "b", "c")
	host := s.getMachine("a")
	s.crashMachines("a", "b")
	disk, mark := host.takeSnapshot(), host.mark
	host.cutPower()
	s.startMachines("a")
	require.NoError(s.t, s.confirmDisk("a"))
	s.waitForVoter("a")
	s.putOn("a", "c")
	time.Sleep(2 * observationTime) // The sources record the config.
	s.crashMachines("a", "c")
	host.restoreDisk(disk)
	host.mark = mark
}
