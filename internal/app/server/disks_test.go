package server

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckDiskDirectoriesRefusesFilesAndAliases(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.Mkdir("a", 0o700), os.Mkdir("b", 0o700), os.Symlink("a", "link"), os.WriteFile("file", nil, 0o600)))
	checkDirectories := func(paths ...string) error { return (&Config{DataDirectories: paths}).CheckDiskDirectories() }
	require.NoError(t, checkDirectories("a", "", "b"))
	require.NoError(t, checkDirectories("absent"), "the node of a single disk creates its directory")
	require.ErrorContains(t, checkDirectories("a", "absent"), "disk 2: stat absent")
	require.ErrorContains(t, checkDirectories("a", "file"), `"file" is not a directory`)
	require.ErrorContains(t, checkDirectories("", "a", "b", "link"), `"a" and "link" are the same directory`)
}
