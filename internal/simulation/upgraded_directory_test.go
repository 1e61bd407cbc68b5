package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/storage"
)

// stopInFormat2 stops the node on name, and leaves its disk with format version 2 and without the record of a refresh.
func (s *scenario) stopInFormat2(name string) {
	host := s.getMachine(name)
	require.NoError(s.t, host.getNode().Directory.Refresh(s.t.Context()))
	require.NoError(s.t, host.getNode().Store.Update(func(transaction *storage.Transaction) error {
		transaction.DeleteRecord("refreshed-incarnation")
		return nil
	}))
	s.crashMachines(name)
	for _, path := range []string{dataDirectory + "/IDENTITY", dataDirectory + "/IDENTITY.copy"} {
		file, err := host.getFilesystem().OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(s.t, err)
		content, err := io.ReadAll(file)
		require.NoError(s.t, err)
		line, _, _ := bytes.Cut(content, []byte("\n"))
		line = bytes.Replace(line, []byte(`"FormatVersion":3`), []byte(`"FormatVersion":2`), 1)
		_, err = file.WriteAt(fmt.Appendf(line, "\n%08x\n", object.ComputeChecksum(line)), 0)
		require.NoError(s.t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func TestUpgradedNodesConfirmKeyWithoutSystemBucket(t *testing.T) {
	for name, isRebooted := range map[string]bool{"restarted": false, "rebooted, and so perhaps restored": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				accessKey := s.createKey(mainBucket, adminapi.RightWrite).AccessKey
				for _, name := range []string{"a", "b", "c"} {
					if s.stopInFormat2(name); isRebooted {
						s.getMachine(name).cutPower()
					}
				}
				s.crashMachines("d", "e", "f", "g", "h")
				s.startMachines("a", "b", "c")
				key, err := s.getMachine("a").getNode().Directory.LookupAccessKey(s.t.Context(), accessKey)
				require.Equal(s.t, isRebooted, key == nil, "%v", err)
			})
		})
	}
}
