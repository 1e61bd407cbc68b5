package reconfig

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/object"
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
