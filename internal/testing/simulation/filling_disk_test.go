package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The bodies in flight exceed the capacity.
func TestConcurrentPutsHaveKnownOutcomesAsDisksFill(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, name := range []string{"a", "b", "c"} {
			host := s.getMachine(name)
			host.diskFaults.capacityBytes.Store(16 << 20)
			host.crashProcess()
			host.startProcess()
			s.waitForCheck(s.checkRunning)
			s.waitForCheck(s.checkSettled)
		}
		var waits []func() error
		for index := range 96 {
			key := fmt.Sprint(index)
			w, writer := write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 200_000, false)}, s.newClientVia(10*time.Second)
			waits = append(waits, startCall(func() error { return writer.writeObject(w) }))
		}
		var results []error
		for _, wait := range waits {
			results = append(results, wait())
		}
		reader, storedCount := s.newClientVia(10*time.Second), 0
		for index, err := range results {
			_, readErr := reader.dispatcher.Get(s.t.Context(), mainBucket, fmt.Sprint(index), dispatch.GetOptions{IsHeadOnly: true})
			if err == nil {
				require.NoError(s.t, readErr)
				storedCount++
			} else {
				require.Equal(s.t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
				require.Equal(s.t, wire.CodeNotFound, wire.GetCode(readErr), "%v", readErr)
			}
		}
		require.Positive(s.t, storedCount)
		require.Less(s.t, storedCount, len(results))
	})
}
