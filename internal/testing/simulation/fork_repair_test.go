package simulation

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// forkWrites runs write on a and b, restores a with its mark, and runs write on a and c. Only b is a witness, and is down afterwards.
func (s *scenario) forkWrites(write func(holders ...string)) {
	s.undoWithMark(func() { write("a", "b") }, "c", "d", "e", "f", "g", "h")
	s.resumeMachines("a")
	s.waitForVoter("a")
	write("a", "c")
}

// forkTestKey returns the write that follows the restore.
func (s *scenario) forkTestKey(isChunked bool) (later *content) {
	s.forkWrites(func(holders ...string) {
		put := s.newPut(testKey)
		put.isChunked = isChunked
		later = s.writeOn(put, holders...)
	})
	return later
}

func (s *scenario) wipeRestoredMachine() {
	s.getMachine("a").wipeDisk()
	s.resumeMachines("a", "b")
}

// waitForEqualCopies waits until each source of the partition of testKey holds key with expectedMD5.
func (s *scenario) waitForEqualCopies(key string, expectedMD5 [16]byte) {
	s.t.Helper()
	s.waitForCheck(func() error {
		for _, source := range s.getOwner(testKey).Sources {
			stored, err := s.getMachine(string(source.NodeID)).getNode().Store.GetEntry(source.ID, key)
			if err != nil {
				return err
			} else if stored.MD5 != expectedMD5 {
				return fmt.Errorf("node %s holds key %q with MD5 %x, expected %x", source.NodeID, key, stored.MD5, expectedMD5)
			}
		}
		return nil
	})
}

// a never detects the restore.
func TestForkConvergesWithoutDetection(t *testing.T) {
	for name, endRestoredRun := range map[string]func(*scenario){
		"wipe": (*scenario).wipeRestoredMachine,
		"two reboots": func(s *scenario) {
			s.getMachine("a").cutPower()
			s.resumeMachines("a")
			time.Sleep(checkpointDelay)
			s.getMachine("a").cutPower()
			s.resumeMachines("a", "b")
		},
		"replacement": func(s *scenario) {
			s.crashMachines("a")
			s.resumeMachines("b")
			s.waitForVoter("b")
			s.moveSource("a", "d")
		},
		"move that b misses": func(s *scenario) {
			s.moveSource("a", "d")
			s.wipeRestoredMachine()
		},
		"split": func(s *scenario) {
			s.crashMachines("a")
			s.resumeMachines("b")
			s.waitForVoter("b")
			s.completeSplit(testKey, "def")
		},
		"restart during the check": func(s *scenario) {
			scans := s.network.dropMessages(matchRequests(wire.MethodVerify))
			s.wipeRestoredMachine()
			s.waitForCapture(scans)
			s.crashMachines("a")
			scans.releaseMessages()
			s.resumeMachines("a")
		},
	} {
		for _, isChunked := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, chunked %t", name, isChunked), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					later := s.forkTestKey(isChunked)
					endRestoredRun(s)
					s.waitForEqualCopies(testKey, later.md5)
				})
			})
		}
	}
}

func TestForkOfPutAndDeleteConverges(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.forkWrites(func(holders ...string) {
			request := s.newPut(testKey)
			if holders[1] == "c" {
				request.content = nil
			}
			s.writeOn(request, holders...)
		})
		s.wipeRestoredMachine()
		s.waitForEqualCopies(testKey, [16]byte{})
		s.requireRead(nil, "b")
	})
}

// The hidden entry sorts after more than one page of objects.
func TestForkOfHiddenEntryConverges(t *testing.T) {
	runScenario(t, func(s *scenario) {
		key := object.FormatUploadKey(object.PartPrefix, testKey, "upload") + "/00001"
		s.forkWrites(func(holders ...string) {
			block := s.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(s.partitionID), func(m *message) bool { return m.to != "a" && m.to != holders[1] })
			defer block.releaseMessages()
			body := []byte(holders[1])
			entry := &object.Entry{Key: key, Size: 1, Checksum: object.ComputeChecksum(body), MD5: md5.Sum(body)}
			_, err := s.getMachine("a").getNode().Dispatcher.Write(s.t.Context(), mainBucket, entry, body, dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}})
			require.NoError(s.t, err)
		})
		tombstones := make([]replica.Item, 2100)
		for index := range tombstones {
			tombstones[index].Entry = &object.Entry{Key: fmt.Sprintf("deleted/%d", index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
		}
		require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, tombstones...))
		s.wipeRestoredMachine()
		s.waitForEqualCopies(key, md5.Sum([]byte("c")))
	})
}

// b and c acknowledge a put while the rewrite of the forked version is delayed.
func TestForkRepairKeepsConcurrentWrite(t *testing.T) {
	for name, isDelayed := range map[string]filter{
		"before the token": matchAll(matchFetchReplies, matchReceiver("a")),
		"after the token":  matchAll(matchRequests(wire.MethodInstancePaxos), matchSender("a")),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.forkTestKey(false)
				rewrite := s.network.holdMessages(isDelayed, matchBucket(s.partitionID))
				s.wipeRestoredMachine()
				s.waitForCapture(rewrite)
				expected := s.putOn("b", "c")
				rewrite.releaseMessages()
				s.healCluster()
				time.Sleep(observationTime)
				s.requireRead(expected)
			})
		})
	}
}

// After its comparison, a refilled source sends no further scan, not even after a reboot.
func TestForkCheckEnds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		later := s.forkTestKey(false)
		s.wipeRestoredMachine()
		s.waitForEqualCopies(testKey, later.md5)
		time.Sleep(checkpointDelay)
		scans := s.network.dropMessages(matchRequests(wire.MethodVerify))
		s.getMachine("a").cutPower()
		s.resumeMachines("a")
		time.Sleep(checkpointDelay)
		require.False(s.t, scans.hasCaptured())
	})
}
