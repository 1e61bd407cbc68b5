package simulation

import (
	"os"
	"regexp"
	"testing"

	"github.com/reelhouse/reelstore/internal/testing/simulation/large"
	"github.com/reelhouse/reelstore/internal/testing/testprocess"
)

// longTests take 10 s or more each. They start first, so that none of them runs alone at the end.
var longTests = regexp.MustCompile(`Seeds|SlowFirstContact|CrashAtEachStep|BeyondFaultBound|UnderFullFaults|KeepsRightsOutOfRecreatedBucket`)

func TestMain(m *testing.M) { os.Exit(testprocess.RunTests(m, longTests, large.TestNames...)) }
