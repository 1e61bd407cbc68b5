package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/wire"
)

func TestSourcesWithoutSpaceForMissedWritesRecoverFromPowerCut(t *testing.T) {
	var readError error
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		for _, name := range []string{"a", "b"} {
			for index := range 3 {
				key := fmt.Sprint(name, index)
				s.writeOn(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, 64<<10, false)}, name, "c")
			}
		}
		time.Sleep(2 * time.Second) // The ballast grows with the store.
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).diskFaults.isReserveUsed.Store(name != "c")
			s.getMachine(name).cutPower()
		}
		s.startMachines("a", "b", "c")
		time.Sleep(stepTimeout)
		_, readError = s.readVia()
	})
	knownbug.AllowFailure(t, "Two full sources can keep a bucket down after a power cut", func(t require.TestingT) { require.NoError(t, readError) })
}

func TestMoveCountsPartsOfOpenUploads(t *testing.T) {
	var moveError error
	runScenario(t, func(s *scenario) {
		s.removeFaults()
		_, err := s.newClientVia(3*time.Second).startUpload(mainBucket, testKey, 64<<10)
		require.NoError(s.t, err)
		s.fillDisks("d")
		time.Sleep(10 * time.Second) // The nodes report their sizes.
		_, moveError = s.newAdminVia("e").MoveBucket(s.t.Context(), adminapi.MoveRequest{Name: mainBucket, From: "c", To: "d"})
	})
	require.Equal(t, wire.CodeDiskFull, wire.GetCode(moveError), "%v", moveError)
	require.ErrorContains(t, moveError, "needs 64 KiB", "the size that the move compares with the destination's space")
}
