package simulation

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// describeMoveStep names the kind of a message that a move of the main bucket causes, or returns "" for other messages.
// Versions count from the config before the move: 1 is pending, 2 is joint and 3 is committed.
func (s *scenario) describeMoveStep(m *message) string {
	fence, name := m.getFence(), getMethodType(m.request.Method).name
	if replicate, isReplicate := m.decodeRequest().(*wire.ReplicateRequest); isReplicate && replicate.Entry.Key == "config/"+s.partitionID.String() {
		name, fence = "RecordConfig", wire.Fence{PartitionID: s.partitionID, ConfigVersion: replicate.Entry.Version.Timestamp}
	}
	if fence.PartitionID != s.partitionID {
		return ""
	}
	if m.isAccept() {
		name += "Accept"
	}
	if m.response != nil {
		name += "Reply"
	}
	return fmt.Sprintf("%s-%d", name, fence.ConfigVersion-1)
}

// moveWithData moves a to d, after a write on each pair of sources and during further writes.
// It calls onStep as each message of the move is delivered, and returns the keys.
func (s *scenario) moveWithData(onStep func(step string)) (keys []string) {
	for index, holders := range [][]string{{"a", "b"}, {"a", "c"}, {"b", "c"}} {
		put := s.newPut(fmt.Sprint("early", index))
		put.isChunked = index == 0
		s.writeOn(put, holders...)
		keys = append(keys, put.key)
	}
	isPeerMessage := matchAll(matchSender(s.names...), matchReceiver(s.names...))
	s.network.dropMessages(isPeerMessage, func(m *message) bool {
		if step := s.describeMoveStep(m); step != "" {
			onStep(step)
		}
		return false
	})
	writer := s.newClientVia(time.Second)
	background := make(chan []string)
	go func() {
		var written []string
		for index := range 8 {
			put := s.newPut(fmt.Sprint("concurrent", index))
			_ = writer.writeObject(put) // The history holds the outcome.
			written = append(written, put.key)
		}
		background <- written
	}()
	// An operator repeats a command that has failed.
	s.waitForCheck(func() error {
		_, err := s.proposeConfig("e", s.partitionID, func(current *routing.Config, now int64) (*routing.Config, error) {
			if current.FindSource("d") != nil {
				return nil, nil
			}
			return current.StartMove("a", s.getMachine("d").getDestination(), now, now)
		})
		return err
	})
	keys = append(keys, <-background...)
	s.waitForSources("bcd")
	s.waitForCondition("a is drained", func() bool { return s.getMachine("a").getNode() != nil && !s.getMachine("a").hasData(s.partitionID) })
	return keys
}

// TestCrashAtEachStepOfMove stops one participant at the first message of each kind: the outgoing source a, the staying
// source b, the incoming source d, the operator's node e, and the directory's source f. The move must complete without
// any further command, and without loss.
func TestCrashAtEachStepOfMove(t *testing.T) {
	var steps []string
	var mutex sync.Mutex
	runScenario(t, func(s *scenario) {
		s.moveWithData(func(step string) {
			mutex.Lock()
			defer mutex.Unlock()
			if !slices.Contains(steps, step) {
				steps = append(steps, step)
			}
		})
	})
	require.Subset(t, steps, []string{"ConfigPaxosAccept-0", "Feed-1", "Backfill-1", "BackfillChunk-1", "ConfigPaxosAcceptReply-1", "Feed-2",
		"Verify-2", "SyncReply-2", "ConfigPaxosAcceptReply-2", "ExchangeConfig-3", "RecordConfig-3"})
	faults := []struct {
		name string
		stop func(*machine)
	}{{"crash", (*machine).crashProcess}, {"reboot", (*machine).cutPower}, {"wipe", (*machine).wipeDisk}}
	for stepIndex, crashStep := range steps {
		for index, participant := range []string{"a", "b", "d", "e", "f"} {
			// Every pair has a crash. Reboots and wipes alternate, to bound the duration.
			for _, fault := range []int{0, 1 + (stepIndex+index)%2} {
				t.Run(fmt.Sprintf("%s/%s/%s", crashStep, participant, faults[fault].name), func(t *testing.T) {
					t.Parallel()
					runScenario(t, func(s *scenario) { s.crashDuringMove(crashStep, s.getMachine(participant), faults[fault].stop) })
				})
			}
		}
	}
}

func (s *scenario) crashDuringMove(crashStep string, participant *machine, stop func(*machine)) {
	crash := sync.OnceFunc(func() {
		stop(participant)
		time.AfterFunc(100*time.Millisecond, participant.startProcess)
	})
	keys := s.moveWithData(func(step string) {
		if step == crashStep {
			crash()
		}
	})
	crash() // A few kinds of message depend on timing. If this one has not occurred, the crash follows the move.
	s.healCluster()
	s.isolateMachines("b")
	reader := s.newClientVia(time.Second)
	reader.isReadBack = true
	require.NoError(s.t, reader.checkServes(mainBucket, keys))
}
