package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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
		reply, err := operator.ForceRecover(s.t.Context(), adminapi.ForceRecoverRequest{Name: routing.SystemBucketName, Destroyed: s.listStoppedNodes(), IsConfirmed: true})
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
			peerTransport := &endpoint{network: s.network, name: "admin", principal: rpc.Principal{IsPeer: true}}
			_, err = adminapi.NewClient(peerTransport, []string{"a"}).GetStatus(s.t.Context(), adminapi.StatusRequest{})
			require.NoError(s.t, err, "a holder of the cluster secret needs no confirmation")
			s.getMachine("a").crashProcess()
		}
	})
}

// The only feed that a reaches is that of f, which has its new registration but has missed the creation of a bucket.
func TestRestartDuringCopyOfDirectoryIsNotReady(t *testing.T) {
	runScenario(t, func(s *scenario) {
		missed := s.network.rejectMessages(matchRequests(wire.MethodReplicate, wire.MethodInstancePaxos), matchReceiver("f"))
		config, err := s.createBucket("e", "second", []string{"a", "b", "c"})
		require.NoError(s.t, err)
		missed.releaseMessages()
		host := s.getMachine("a")
		host.wipeDisk()
		s.network.rejectMessages(matchRequests(wire.MethodFeed), matchSender("a"), matchReceiver("g", "h"))
		s.startMachines("a")
		s.waitForCondition("a has registered", host.getNode().IsRegistered)
		time.Sleep(observationTime)
		host.crashProcess()
		s.startMachines("a")
		time.Sleep(observationTime)
		require.Nil(s.t, host.getNode().Replicas.GetReplica(config.PartitionID))
		require.ErrorContains(s.t, host.getNode().CheckReadiness(), "copying the directory")
		s.removeFaults()
		s.waitForCheck(host.getNode().CheckReadiness)
		require.True(s.t, host.getNode().Replicas.GetReplica(config.PartitionID).IsVoter())
	})
}

// returnToOutdatedDisk runs a on a copy of its disk, as on another machine, where a and c acknowledge a write. b keeps
// running but is isolated meanwhile. It then stops a and c, and gives a its first disk and mark again.
func (s *scenario) returnToOutdatedDisk() (acknowledged *content) {
	s.putOn("a", "b", "c")
	s.waitForCheck(s.getMachine("a").getNode().CheckReadiness) // Its disk knows the system bucket.
	isolation := s.isolateMachines("b")
	s.blockDirectoryFeed("a", "b")
	host := s.getMachine("a")
	host.crashProcess()
	disk, mark := host.takeSnapshot(), host.mark
	host.cutPower()
	s.startMachines("a")
	require.NoError(s.t, s.confirmDisk("a"))
	s.waitForVoter("a")
	acknowledged = s.putOn("a", "c")
	time.Sleep(2 * observationTime) // The sources record the config.
	s.crashMachines("a", "c")
	host.restoreDisk(disk)
	host.mark = mark
	isolation.releaseMessages()
	return acknowledged
}

func TestOutdatedDiskAsksDirectoryAlthoughAnotherSourceVotes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		acknowledged := s.returnToOutdatedDisk()
		s.startMachines("a")
		time.Sleep(observationTime)
		s.requireReadRefused("a", "b")
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// a and b are in the states that a crash of a would have left.
func TestOutdatedDiskDoesNotVoteWhileDirectoryIsUnreachable(t *testing.T) {
	var isVoter bool
	runScenario(t, func(s *scenario) {
		s.returnToOutdatedDisk()
		s.cutOffFromDirectory("a")
		s.startMachines("a")
		time.Sleep(observationTime)
		isVoter = s.getReplica("a").IsVoter()
		s.getMachine("a").cutPower()
	})
	require.False(t, isVoter)
}
