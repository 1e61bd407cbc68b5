package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// runLegacyScenario is runScenario with a main bucket of disk format 2.
func runLegacyScenario(t *testing.T, script func(*scenario)) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(s.partitionID))
		script(s)
	})
}

// stopWithInterruptedWrite stops c, which alone holds interrupted. The clock of that write was 200 years ahead.
func (s *scenario) stopWithInterruptedWrite(interrupted write) {
	require.NoError(s.t, s.newClientVia(time.Second).storeInterruptedWrite(interrupted, "c", 200*365*24*time.Hour))
	s.crashMachines("c")
}

func TestInterruptedWriteOfEarlierReleaseDoesNotUndoLaterWrite(t *testing.T) {
	for name, test := range map[string]struct {
		isAbsent, isInterruptedDelete, isDelete bool
		condition                               history.Condition
	}{
		"put":                     {},
		"put after a delete":      {isInterruptedDelete: true},
		"creation after a delete": {isAbsent: true, isInterruptedDelete: true},
		"delete":                  {isDelete: true},
		"delete of an absent key": {isAbsent: true, isDelete: true},
		"conditional put":         {condition: history.IfValue},
		"conditional creation":    {isAbsent: true, condition: history.IfAbsent},
		"conditional delete":      {isDelete: true, condition: history.IfValue},
	} {
		t.Run(name, func(t *testing.T) {
			runLegacyScenario(t, func(s *scenario) {
				interrupted, later := s.newPut(testKey), s.newPut(testKey)
				if later.condition = test.condition; !test.isAbsent {
					later.expected = s.writeTimestampedOn(s.newPut(testKey), "a", "b", "c")
				}
				if test.isInterruptedDelete {
					interrupted.content = nil
				}
				if test.isDelete {
					later.content = nil
				}
				s.stopWithInterruptedWrite(interrupted)
				s.writeOn(later, "a", "b")
				s.healCluster()
				s.requireRead(later.content, "c")
			})
		})
	}
}

func TestInterruptedPartOfEarlierReleaseDoesNotUndoLaterPart(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		key, gateway := object.FormatUploadKey(object.PartPrefix, testKey, "02")+"/00001", s.newClientVia(time.Second).dispatcher
		interrupted := &object.Entry{Key: key, Version: object.Version{Timestamp: uint64(time.Now().UnixNano()), OperationID: 1}}
		require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, replica.Item{Entry: interrupted}))
		s.crashMachines("c")
		later, err := gateway.Write(s.t.Context(), mainBucket, &object.Entry{Key: key}, nil, dispatch.WriteOptions{ShouldReserve: true})
		require.NoError(s.t, err)
		s.healCluster()
		found, err := s.newClientVia(time.Second, "c").dispatcher.Get(s.t.Context(), mainBucket, key, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.Equal(s.t, later.Version, found.Entry.Version)

		deleted, err := gateway.Write(s.t.Context(), mainBucket, &object.Entry{Key: key, IsTombstone: true}, nil, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		require.True(s.t, later.Version.IsBelow(deleted.Version))
		require.WithinDuration(s.t, time.Now(), time.Unix(0, deleted.ModifiedAt), time.Second)
	})
}

// readInterruptedPutAfterToken returns a token for an empty object, whose quorum has missed an interrupted put, and has that put read.
func (s *scenario) readInterruptedPutAfterToken(options dispatch.WriteOptions) (useToken func() error) {
	interrupted, entry, writer := s.newPut(testKey), &object.Entry{Key: testKey}, s.newClientVia(time.Second).dispatcher
	s.stopWithInterruptedWrite(interrupted)
	token, err := writer.CreateToken(s.t.Context(), mainBucket, entry, options)
	require.NoError(s.t, err)
	s.healCluster()
	s.requireRead(interrupted.content)
	return func() error {
		_, err := writer.WriteWithToken(s.t.Context(), mainBucket, token, entry, nil)
		return err
	}
}

func TestFirstWritesAfterUpgradeCompeteAlthoughTheirBasesDiffer(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		useToken := s.readInterruptedPutAfterToken(dispatch.WriteOptions{})
		tombstone, writer := &object.Entry{Key: testKey, IsTombstone: true}, s.newClientVia(time.Second).dispatcher
		token, err := writer.CreateToken(s.t.Context(), mainBucket, tombstone, dispatch.WriteOptions{})
		require.NoError(s.t, err)
		require.NoError(s.t, useToken())
		later := s.putOn("a", "b", "c")
		_, err = writer.WriteWithToken(s.t.Context(), mainBucket, token, tombstone, nil)
		require.Equal(s.t, wire.CodeConflict, wire.GetCode(err), "%v", err)
		s.requireRead(later)
	})
}

// An upgrade restarts every node. c, which alone holds an interrupted write, starts late.
func TestConditionalWriteDoesNotMissInterruptedWriteOfLateSource(t *testing.T) {
	for name, isConfirmed := range map[string]bool{"the bucket waits": false, "the other disks are confirmed": true} {
		t.Run(name, func(t *testing.T) {
			runLegacyScenario(t, func(s *scenario) {
				interrupted, entry, writer := s.newPut(testKey), &object.Entry{Key: testKey}, s.newClientVia(time.Second).dispatcher
				s.stopWithInterruptedWrite(interrupted)
				s.crashMachines("a", "b")
				s.startMachines("a", "b")
				if isConfirmed {
					require.NoError(t, errors.Join(s.confirmDisk("a"), s.confirmDisk("b")))
					s.waitForVoter("a")
					s.waitForVoter("b")
					s.writeOn(s.newPut("unconditional"), "a", "b")
				}
				time.Sleep(observationTime)
				_, err := writer.CreateToken(s.t.Context(), mainBucket, entry, createOptions)
				require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
				s.startMachines("c")
				s.waitForCondition("every source is read", func() bool { return s.getConfig().SelectUnread() == 0 && s.checkConfigSettled(s.getConfig()) == nil })
				s.isolateMachines("c")
				_, err = writer.CreateToken(s.t.Context(), mainBucket, entry, createOptions)
				require.Equal(t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
				s.requireRead(interrupted.content, "a")
			})
		})
	}
}

func TestOverwriteDoesNotWaitForChunksOfEarlierRelease(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		s.getMachine("c").crashProcess()
		s.writeTimestampedOn(s.newLargePut(), "a", "b")
		s.startLaggingSource()
		overwrite := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout, "a").writeObject(overwrite))
		s.requireRead(overwrite.content, "c")
	})
}

func TestFixedSeedsWithLegacyBucket(t *testing.T) {
	runFixedSeeds(t, 20, runOptions{splitRate: .5, hasLegacyBucket: true},
		"write interrupted by the upgrade", "conditional write refused for an interrupted write", "conditional put succeeded", "write abandoned")
}
