package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// getUploadRecordVersions returns the version of the record of started on each source.
func (s *scenario) getUploadRecordVersions(started *upload) (versions []object.Version) {
	recordKey := object.FormatUploadKey(object.UploadPrefix, started.name.Key, started.name.ID)
	for _, name := range []string{"a", "b", "c"} {
		stored, err := s.getMachine(name).getNode().Store.GetEntry(s.getReplica(name).GetSourceID(), recordKey)
		require.NoError(s.t, err)
		require.True(s.t, stored.IsLive())
		versions = append(versions, stored.Version)
	}
	return versions
}

func TestRefusedCompleteStoresNothingOnFullDisks(t *testing.T) {
	var before, after []object.Version
	runScenario(t, func(s *scenario) {
		started, err := s.newClientVia(dispatch.DefaultTimeout).startUpload(mainBucket, testKey, 100)
		require.NoError(s.t, err)
		time.Sleep(2 * time.Second) // Every source receives the record.
		s.fillDisksBelowFloorOfWriteBacks("a", "b", "c")
		time.Sleep(time.Second) // The last reports of free space expire.
		before = s.getUploadRecordVersions(started)
		err = started.completeUpload(started.client)
		require.Equal(s.t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
		after = s.getUploadRecordVersions(started)
		require.NoError(s.t, started.abortUpload(started.client))
	})
	require.Equal(t, before, after)
}
