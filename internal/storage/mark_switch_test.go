package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMarkOfEarlierIncarnationContradictsOnlyRestoredDisk(t *testing.T) {
	for isRestored, expectedLineageLength := range map[bool]int{false: 2, true: 0} {
		f := newFixture(t)
		backup := f.fs.CrashClone(vfs.CrashCloneCfg{})
		f.putObject("key", 1, nil)
		f.closeStore()
		if isRestored {
			f.fs = backup
		}
		earlier := f.mark
		f.mark = &MemoryMark{}
		f.openStore()
		f.closeStore()
		f.mark = earlier
		f.openStore()
		require.Len(t, f.GetIdentity().Lineage, expectedLineageLength)
	}
}
