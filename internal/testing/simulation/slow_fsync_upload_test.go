package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// Beside small writes, the disks store ten chunks a second. The uploads start more than twice as many as fit into their timeout.
func TestConcurrentUploadsSucceedOnSlowDisks(t *testing.T) {
	const uploadCount, chunkCount = 12, 6
	runUncheckedScenario(t, 8, func(s *scenario) {
		sources := []string{"a", "b", "c"}
		for _, name := range sources {
			s.getMachine(name).diskFaults.syncLatency.Store(int64(200 * time.Millisecond))
		}
		s.writeText("a", testKey, "small")
		body := make([]byte, chunkCount*object.ChunkSize)
		var uploads errgroup.Group
		for index := range uploadCount {
			gateway := s.getMachine(sources[index%len(sources)]).getNode().Dispatcher
			uploads.Go(func() error {
				_, err := gateway.UploadBlob(s.t.Context(), mainBucket, fmt.Sprint("clip", index), bytes.NewReader(body))
				return err
			})
		}
		result := make(chan error, 1)
		go func() { result <- uploads.Wait() }()
		for len(result) == 0 {
			s.writeText("a", testKey, "small")
		}
		require.NoError(t, <-result)
	})
}
