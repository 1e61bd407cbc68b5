package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// newBlindPut returns a put of testKey as the S3 gateway makes it.
func (s *scenario) newBlindPut() write {
	put := s.newPut(testKey)
	put.shouldReserve = true
	return put
}

// R7: node a, whose clock is ahead, issues a token that an S3 client abandons. The put arrives after a later write.
func TestAbandonedWriteNeverOverwritesLaterWrite(t *testing.T) {
	moveSource := func(s *scenario, from, to string) {
		_, err := s.startMove("c", s.partitionID, from, to, 0)
		require.NoError(s.t, err)
		s.waitForReplacement(routing.NodeID(from))
		time.Sleep(time.Second) // Every source installs the result.
	}
	reboot := func(s *scenario, names ...string) {
		for _, name := range names {
			s.getMachine(name).cutPower()
		}
		s.startMachines(names...)
		for _, name := range names {
			s.waitForVoter(name)
		}
	}
	for faultName, injectFault := range map[string]func(*scenario){
		"no fault": func(*scenario) {},
		"crash": func(s *scenario) {
			s.crashMachines("a", "b", "c")
			s.startMachines("a", "b", "c")
		},
		"rolling reboot": func(s *scenario) {
			for _, name := range []string{"a", "b", "c"} {
				reboot(s, name)
			}
		},
		"two reboots": func(s *scenario) { reboot(s, "a", "b") },
		"moves": func(s *scenario) {
			moveSource(s, "a", "d")
			moveSource(s, "b", "e")
		},
	} {
		for laterName, modify := range map[string]func(*write){
			"native put":      func(w *write) { w.shouldReserve = false },
			"S3 put":          func(*write) {},
			"S3 delete":       func(w *write) { w.content = nil },
			"conditional put": func(w *write) { w.condition = history.IfPresent },
		} {
			t.Run(faultName+", "+laterName, func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					s.putOn("a", "b", "c")
					s.skewDates("a", 5*time.Hour)
					abandoned, isolation := s.newBlindPut(), s.isolateMachines("c")
					entry, inline, err := s.newClientVia(time.Second).uploadContent(s.t.Context(), abandoned)
					require.NoError(s.t, err)
					entry.Key = testKey
					token, err := s.newClientVia(time.Second, "a").dispatcher.CreateToken(s.t.Context(), mainBucket, &entry,
						dispatch.WriteOptions{ShouldReserve: true, InlineBody: inline})
					require.NoError(s.t, err)
					isolation.releaseMessages()
					s.skewDates("a", 0)
					injectFault(s)
					time.Sleep(time.Second)
					later := s.newBlindPut()
					modify(&later)
					require.NoError(s.t, s.newClientVia(time.Second, "c").writeObject(later))
					_, _ = s.newClientVia(time.Second).dispatcher.WriteWithToken(s.t.Context(), mainBucket, token, &entry, inline)
					s.healCluster()
					s.requireRead(later.content)
				})
			})
		}
	}
}

// runWriters runs the writes of writerCount clients at once. createWrite receives the index of a client.
func (s *scenario) runWriters(writerCount, writeCount int, createWrite func(index int) write) {
	var writers sync.WaitGroup
	for index := range writerCount {
		writer := s.newClientVia(dispatch.DefaultTimeout)
		writers.Go(func() {
			for range writeCount {
				assert.NoError(s.t, writer.writeObject(createWrite(index)))
			}
		})
	}
	writers.Wait()
}

// Each condition holds throughout, so no write may fail or have an unknown outcome.
func TestRacingWritesSucceedWithoutFault(t *testing.T) {
	for name, test := range map[string]struct {
		writerCount int
		modify      func(w *write, index int)
	}{
		"S3 puts":            {48, func(*write, int) {}},
		"native puts":        {48, func(w *write, _ int) { w.shouldReserve = false }},
		"S3 and native puts": {12, func(w *write, index int) { w.shouldReserve = index%3 != 0 }},
		"conditional puts": {4, func(w *write, index int) {
			if w.shouldReserve = index == 0; index > 1 {
				w.condition = history.IfPresent
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				s.runWriters(test.writerCount, 240/test.writerCount, func(index int) write {
					put := s.newBlindPut()
					test.modify(&put, index)
					return put
				})
			})
		})
	}
}

// R7: the key is overwritten while the value of a conditional write is in flight to, or has reached, the acceptors.
func TestSupersededConditionalWriteHasKnownOutcome(t *testing.T) {
	for _, acceptors := range [][]string{{"a"}, {"a", "b", "c"}} {
		t.Run(fmt.Sprint(acceptors), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				isAccept := func(m *message) bool { return m.isAccept() }
				isReply := func(m *message) bool { return m.response != nil }
				held := s.network.holdMessages(isAccept, matchBucket(s.partitionID), func(m *message) bool { return isReply(m) || !matchReceiver(acceptors...)(m) })
				waitForWrite := startCall(func() error { return s.newClientVia(2*time.Second, "a").writeObject(s.newCreate()) })
				time.Sleep(20 * time.Millisecond)
				require.True(s.t, held.hasCaptured())
				overwrite := s.writeTimestampedOn(s.newPut(testKey), "b", "a", "c")
				held.releaseMessages()
				require.Contains(s.t, []wire.Code{wire.CodeOK, wire.CodePreconditionFailed}, wire.GetCode(waitForWrite()))
				s.requireRead(overwrite)
			})
		})
	}
}

// The native put has timed out, and reaches the sources between the token and the put of a later S3 write.
func TestTimedOutNativePutDoesNotOverwriteOverlappingS3Put(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		native := s.newClientVia(200*time.Millisecond, "a")
		delayed := s.network.holdMessages(matchRequests(wire.MethodPut), matchSender(native.name))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(native.writeObject(s.newPut(testKey))))
		later := s.newBlindPut()
		later.delay = 100 * time.Millisecond
		time.AfterFunc(later.delay/2, delayed.releaseMessages)
		require.NoError(s.t, s.newClientVia(time.Second, "b").writeObject(later))
		s.requireRead(later.content)
	})
}

// The native put has timed out, and reaches a coordinator after a later S3 write has ended.
func TestDelayedNativePutDoesNotOverwriteLaterS3Put(t *testing.T) {
	runScenario(t, func(s *scenario) {
		native := s.newClientVia(200 * time.Millisecond)
		delayed := s.network.holdMessages(matchRequests(wire.MethodPut), matchSender(native.name))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(native.writeObject(s.newPut(testKey))))
		later := s.newBlindPut()
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(later))
		time.Sleep(200 * time.Millisecond)
		delayed.releaseMessages()
		time.Sleep(time.Second)
		s.requireRead(later.content)
	})
}

// Every put takes 300 ms to arrive, and S3 writes overtake each. Its client still waits.
func TestSlowNativePutSucceedsAmongS3Puts(t *testing.T) {
	runScenario(t, func(s *scenario) {
		native, put := s.newClientVia(dispatch.DefaultTimeout, "a"), s.newPut(testKey)
		s.delayMessages(func(*message) time.Duration { return 300 * time.Millisecond }, matchRequests(wire.MethodPut), matchSender(native.name))
		waitForWrite := startCall(func() error { return native.writeObject(put) })
		for gateway, deadline := s.newClientVia(time.Second), time.Now().Add(dispatch.DefaultTimeout); time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
			require.NoError(s.t, gateway.writeObject(s.newBlindPut()))
		}
		require.NoError(s.t, waitForWrite())
	})
}

// The native put has reached one source only, which the later S3 write does not hear from.
func TestPartialNativePutDoesNotOverwriteLaterS3Put(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a")
		s.isolateMachines("a")
		put := s.newBlindPut()
		require.NoError(s.t, s.newClientVia(time.Second, "b").writeObject(put))
		s.healCluster()
		s.requireRead(put.content)
	})
}

// Both holders have bit rot in the entry, so that only a write makes the key readable again.
func TestS3PutReplacesLostEntry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		lost := s.writeTimestampedOn(s.newPut(testKey), "a", "b")
		s.corruptBody("a", lost.body)
		s.corruptBody("b", lost.body)
		for _, name := range []string{"a", "b"} {
			require.NoError(s.t, s.getMachine(name).getNode().Store.Scrub(s.t.Context()))
		}
		s.requireReadRefused()
		replacement := s.newBlindPut()
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(replacement))
		s.requireRead(replacement.content)
	})
}
