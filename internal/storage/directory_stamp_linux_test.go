package storage

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIsCopyTellsRestoreFromChangeOfOwner(t *testing.T) {
	for script, expected := range map[string]bool{
		`chown -R "$(id -u)" data && chmod -R g+rwX data`:                                    false,
		`mv data moved && mv moved data`:                                                     false,
		`cp -a data copy && rm -r data && mv copy data`:                                      true,
		`cp -a backup/. data`:                                                                true, // It keeps inodes and modification times.
		`rm -r data/index && cp -an backup/. data && cp -a backup/log backup/IDENTITY* data`: true, // It skips unchanged files.
	} {
		t.Run(script, func(t *testing.T) {
			parent := t.TempDir()
			runScript := func(script string) {
				command := exec.Command("sh", "-c", script)
				command.Dir = parent
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			checkAndRenew := func(expected bool) {
				store, err := Open(Options{Directory: filepath.Join(parent, "data"), NodeID: "a", IsSimulation: true})
				require.NoError(t, err)
				defer func() { require.NoError(t, store.Close()) }()
				isCopy, err := store.IsCopy()
				require.NoError(t, err)
				require.Equal(t, expected, isCopy)
				require.NoError(t, store.RenewStamp())
			}
			checkAndRenew(false)
			var status unix.Statx_t
			if unix.Statx(unix.AT_FDCWD, parent, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
				t.Skip("the filesystem records no birth times")
			}
			runScript("cp -a data backup")
			checkAndRenew(false)
			time.Sleep(50 * time.Millisecond) // The kernel's file timestamps advance once per tick, of at most 10 ms.
			runScript(script)
			checkAndRenew(expected)
			checkAndRenew(false)
		})
	}
}
