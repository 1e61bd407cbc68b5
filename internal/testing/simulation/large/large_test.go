package large

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	_ "github.com/reelhouse/reelstore/internal/testing/simulation" // A change there invalidates the cached result.
)

// TestLargeSimulations does not pass -race on: with it, one of them takes over 15 minutes.
func TestLargeSimulations(t *testing.T) {
	if testing.Short() {
		t.Skip("takes three minutes and 7 GB of memory")
	}
	_, err := os.ReadDir("..") // So does a change of a test file.
	require.NoError(t, err)
	for _, name := range TestNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var timeout time.Duration
			if deadline, hasDeadline := t.Deadline(); hasDeadline {
				timeout = time.Until(deadline)
			}
			output, err := exec.Command("go", "test", "-count=1", "-v", "-cpu=2", fmt.Sprint("-timeout=", timeout), "-run=^"+name+"$", "..").CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Regexp(t, "--- (PASS|SKIP): "+name+" ", string(output), "TestNames lists a test that does not exist")
		})
	}
}
