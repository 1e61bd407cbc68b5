package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const reservedBodySize = 200_000

// prepareTwoSmallSources restarts a and b with disks of 16 MiB, and stops c.
func (s *scenario) prepareTwoSmallSources() {
	for _, name := range []string{"a", "b"} {
		host := s.getMachine(name)
		host.diskFaults.capacityBytes.Store(16 << 20)
		host.crashProcess()
		s.startMachines(name)
		s.waitForCheck(s.checkSettled)
	}
	s.getMachine("c").crashProcess()
}

// reserveAllSpace makes name grant promises until it has no space for another.
func (s *scenario) reserveAllSpace(name string) (reservationCount int) {
	for ; ; reservationCount++ {
		request := &wire.InstancePaxosRequest{Fence: wire.NewFence(s.getConfig()), Key: fmt.Sprint("other", reservationCount), BodySize: reservedBodySize, MayUseReserve: true}
		request.Ballot.ConfigVersion = request.ConfigVersion
		if _, _, err := s.getReplica(name).VoteOnInstance(request, nil); err != nil {
			require.Equal(s.t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
			return reservationCount
		}
	}
}

func (s *scenario) startReservingPut(key string, timeout time.Duration) (wait func() error) {
	writer, put := s.newClientVia(timeout, "a"), write{bucket: mainBucket, key: key, content: s.contents.createContent(key, reservedBodySize, false)}
	return startCall(func() error { return writer.writeObject(put) })
}

// Only source a grants the promises of the puts.
func TestRefusedPutsReleaseTheirReservations(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.prepareTwoSmallSources()
		expectedCount := s.reserveAllSpace("b")
		var waits []func() error
		for index := range expectedCount {
			waits = append(waits, s.startReservingPut(fmt.Sprint(index), time.Second))
		}
		for _, wait := range waits {
			require.Error(s.t, wait())
		}
		require.Greater(s.t, s.reserveAllSpace("a"), expectedCount/2)
	})
}

func TestDelayedPutHasKnownOutcomeAsDisksFill(t *testing.T) {
	var err error
	runScenario(t, func(s *scenario) {
		s.prepareTwoSmallSources()
		held := s.network.holdMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("b"), func(m *message) bool { return len(m.request.Body) == reservedBodySize })
		wait := s.startReservingPut(testKey, 15*time.Second)
		s.waitForCapture(held)
		time.Sleep(11 * time.Second) // The put's reservation expires.
		s.reserveAllSpace("b")
		held.releaseMessages()
		err = wait()
	})
	knownbug.ExpectFailure(t, "A put can have an unknown outcome as small disks fill", func(t require.TestingT) {
		require.NotEqual(t, wire.CodeOutcomeUnknown, wire.GetCode(err), "%v", err)
	})
}
