// Package knownissues runs the scripts that reproduce open bugs on real processes. See README.md in this directory.
package knownissues

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

var shouldRunScripts = flag.Bool("scripts", false, "run the scripts, which need root and boto3, and take up to 10 minutes each")

// A script exits with 0 if the product is right, with this code if the bug shows, and with 2 if its set-up has failed.
const bugExitCode = 1

// isolatedRun starts ./run with a loopback interface, and with its own /dev/shm for the nodes' marks.
const isolatedRun = "mount -t tmpfs tmpfs /dev/shm && ip link set lo up || exit 2; timeout -k 5 600 ./run; exit"

// listScripts returns the name AREA/NAME of each script.
func listScripts(t *testing.T) (names []string) {
	paths, err := filepath.Glob("testdata/*/*/run")
	require.NoError(t, err)
	for _, path := range paths {
		names = append(names, strings.TrimPrefix(filepath.Dir(path), "testdata/"))
	}
	return names
}

func TestReadmeListsEveryScript(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	for _, name := range listScripts(t) {
		require.True(t, strings.Contains(string(readme), "(journal/bugs/"+filepath.Base(name)+".md)"), "README.md has no known issue for %s", name)
	}
}

func TestScripts(t *testing.T) {
	if !*shouldRunScripts {
		t.Skip("needs -scripts")
	}
	require.NoError(t, exec.Command("python3", "-c", "import boto3").Run(), "a failed import would exit with bugExitCode")
	binaryPath, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	for _, name := range listScripts(t) {
		t.Run(name, func(t *testing.T) {
			directory, err := os.MkdirTemp("", "script") // The name of t.TempDir is too long for a Unix socket.
			require.NoError(t, err)
			defer os.RemoveAll(directory)
			command := exec.CommandContext(t.Context(), "unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", isolatedRun)
			command.Dir = filepath.Join("testdata", name)
			command.Env = append(os.Environ(), "BINARY="+binaryPath, "CHECKOUT="+checkout, "TMPDIR="+directory, "PYTHONDONTWRITEBYTECODE=1",
				"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=/dev/null", "AWS_SHARED_CREDENTIALS_FILE=/dev/null")
			output, err := command.CombinedOutput()
			if command.ProcessState.ExitCode() != bugExitCode {
				require.NoError(t, err, "the set-up has failed:\n%s", output)
			}
			knownbug.ExpectFailure(t, name, func(t require.TestingT) { require.NoError(t, err, "%s", output) })
		})
	}
}
