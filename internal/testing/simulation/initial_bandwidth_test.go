package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
)

func TestRefillHasBandwidthLimitFromStartOfNode(t *testing.T) {
	const bytesPerSecond = 100 << 10
	runScenario(t, func(s *scenario) {
		writer := s.newClientVia(commandTimeout, "b")
		for index := range 12 {
			key := fmt.Sprint(index)
			require.NoError(s.t, writer.writeObject(write{bucket: mainBucket, key: key, content: s.contents.createContent(key, object.ChunkSize, false)}))
		}
		limits := directory.NewTable[adminapi.Limits](s.getMachine("b").getNode().Directory, "limits")
		require.NoError(s.t, limits.Update(s.t.Context(), "current", func(*adminapi.Limits) (*adminapi.Limits, error) {
			return &adminapi.Limits{MovesPerNode: 1, BytesPerSecond: bytesPerSecond}, nil
		}))
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		require.NoError(s.t, writer.writeObject(s.newPut(testKey)))
		s.waitForRecovering("a")
		time.Sleep(30 * time.Second) // The limit permits 3 MiB in this time, and as much in bursts.
		require.True(s.t, s.getConfig().FindSource("a").IsRecovering, "the refill of 12 MiB exceeded the bandwidth limit")
	})
}
