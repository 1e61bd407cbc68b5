package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/history"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/wire"
)

// storeLegacyUploads stores the records of uploadCount open uploads of testKey, with IDs of disk format 2.
func (s *scenario) storeLegacyUploads(uploadCount int) {
	items := make([]replica.Item, uploadCount)
	for index := range items {
		items[index].Entry = &object.Entry{Key: object.FormatUploadKey(object.UploadPrefix, testKey, fmt.Sprintf("%032x02", index)), Version: object.Version{Timestamp: 1}}
	}
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(s.t, s.getReplica(name).ImportOfClass(s.getConfig().Version, wire.Cursor{}, storage.ClassControl, items...))
	}
}

func TestOpenLegacyUploadDoesNotBlockDeleteOnFullDisks(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		s.fillDisksBelowFloorOfWriteBacks("a", "b", "c")
		s.storeLegacyUploads(1)
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout).writeObject(write{bucket: mainBucket, key: testKey}))
		s.requireRead(nil)
	})
}

func TestOpenLegacyUploadDoesNotBlockConditionalDeleteOnFullDisks(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		s.fillDisksBelowFloorOfWriteBacks("a", "b", "c")
		s.storeLegacyUploads(1)
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout).writeObject(write{bucket: mainBucket, key: testKey, condition: history.IfPresent}))
		s.requireRead(nil)
	})
}

func TestPutSucceedsBesideManyOpenLegacyUploads(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		s.storeLegacyUploads(300)
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).diskFaults.extraLatency.Store(int64(10 * time.Millisecond))
		}
		put := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout).writeObject(put))
		s.requireRead(put.content)
	})
}
