package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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

// The record may hold an accepted decision. If the delete passed it, the upload would stay open, and its Complete would store nothing.
func TestBlindDeleteFailsUntilLegacyUploadIsFenced(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		stored := s.putOn("a", "b", "c")
		s.storeLegacyUploads(1)
		s.network.rejectMessages(matchRequests(wire.MethodInstancePaxos), func(m *message) bool {
			return object.IsHiddenKey(m.decodeRequest().(*wire.InstancePaxosRequest).Key)
		})
		err := s.newClientVia(time.Second).writeObject(write{bucket: mainBucket, key: testKey})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		s.healCluster()
		s.requireRead(stored)
		require.NoError(s.t, s.newClientVia(dispatch.DefaultTimeout).writeObject(write{bucket: mainBucket, key: testKey}))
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
