package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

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
