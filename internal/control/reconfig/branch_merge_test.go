package reconfig

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestSelectMergedEntry(t *testing.T) {
	current := &object.Entry{Key: "key", Version: object.Version{CASCount: 5}, ModifiedAt: 5999, WriterID: 1}
	for name, test := range map[string]struct {
		casCount, writerID uint64
		modifiedAt         int64
		isKept, isConflict bool
	}{
		"same write":                        {5, 1, 5999, false, false},
		"predecessor":                       {4, 2, 4000, false, false},
		"successor":                         {6, 2, 6000, true, false},
		"successor in the same microsecond": {6, 2, 5000, true, false},
		"other write of the version":        {5, 2, 6000, false, true},
		"higher version, earlier time":      {6, 2, 4000, false, true},
		"lower version, later time":         {4, 2, 6000, false, true},
	} {
		isKept, isConflict := selectMergedEntry(&object.Entry{Key: "key", Version: object.Version{CASCount: test.casCount}, ModifiedAt: test.modifiedAt, WriterID: test.writerID}, current)
		require.Equal(t, test.isKept, isKept, name)
		require.Equal(t, test.isConflict, isConflict, name)
	}
}

func TestIsMergeableAfterForcedRecovery(t *testing.T) {
	config, timestamped := &routing.Config{Epoch: 3}, object.Version{Timestamp: 5000, OperationID: 1}
	earlier, current := timestamped.GetInstanceBase(1, 2).GetSuccessor(), timestamped.GetInstanceBase(1, 3).GetSuccessor()
	for name, test := range map[string]struct {
		key      string
		version  object.Version
		expected bool
	}{
		"object of the current epoch":        {"key", current, true},
		"object of an earlier epoch":         {"key", earlier, false},
		"timestamped object":                 {"key", timestamped, false},
		"open upload":                        {object.UploadPrefix + "key", timestamped, true},
		"part":                               {object.PartPrefix + "key", timestamped, true},
		"decided upload of an earlier epoch": {object.UploadPrefix + "key", earlier, false},
		"config history":                     {object.HistoryPrefix + "1", timestamped, false},
	} {
		var row wire.Row
		row.Key, row.Version = test.key, test.version
		require.Equal(t, test.expected, isMergeable(config, &row), name)
	}
}
