package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// A backup of a running node can read the pre-written zeros of a segment, and then the frames that follow them.
func TestZerosInsideNewestSegmentAreDamageAtUnprovenStart(t *testing.T) {
	for name, headerBytes := range map[string]int64{"body": 0, "header and body": seglog.HeaderSize} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			body := generateBody(1, 100)
			for _, key := range []string{"before", "zeroed", "after"} {
				f.putObject(key, 1, body)
			}
			offset := f.getBodyPosition("zeroed").GetOffset()
			f.closeStore()
			file, err := f.fs.OpenReadWrite(f.log.GetPath(1), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, headerBytes+int64(len(body))), offset-headerBytes)
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))

			f.mark = &MemoryMark{}
			f.openStore()
			f.requireDamage(Damage{Source: testSource, Key: "zeroed"})
			f.requireBody("before", body)
			f.requireBody("after", body)
			require.Len(t, f.GetIdentity().Lineage, 1, "traced damage must not make the disk lost")
		})
	}
}
