package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// slowTestPattern matches the tests that start first, so that they do not end last.
var slowTestPattern = regexp.MustCompile(`Growth|SlowFirstContact|EachStep|Seeds|Refill|Outpace|FaultBound|FullFaults|StaleGateway`)

// TestMain runs each test in its own process, unless -run selects tests. A bubble mostly uses one core, and shares a large
// heap badly with others: journal/parallel-ci.md has the times. Its clock is simulated, so it yields to the tests of other packages.
func TestMain(m *testing.M) {
	flag.Parse()
	isSelected := func(name string) bool { return flag.Lookup(name).Value.String() != "" }
	if slices.ContainsFunc([]string{"test.run", "test.list", "test.cpuprofile", "test.memprofile"}, isSelected) || testing.CoverMode() != "" {
		os.Exit(m.Run())
	}
	if err := runTestsInProcesses(); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func runTestsInProcesses() error {
	listing, err := exec.Command(os.Args[0], "-test.list", "^Test").Output()
	if err != nil {
		return fmt.Errorf("list the tests: %w", err)
	}
	names := strings.Fields(string(listing))
	slices.SortStableFunc(names, func(left, right string) int {
		return len(slowTestPattern.FindString(right)) - len(slowTestPattern.FindString(left))
	})
	// The children must not share the log by which `go test` validates its cache.
	arguments := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(argument string) bool { return strings.HasPrefix(argument, "-test.testlogfile") })
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range names {
		group.Go(func() error {
			command := exec.Command("nice", append([]string{"-n", "19", os.Args[0], "-test.run", "^" + name + "$"}, arguments...)...)
			command.Env = append(os.Environ(), "GOMAXPROCS=2")
			output, err := command.CombinedOutput()
			mutex.Lock()
			defer mutex.Unlock()
			os.Stdout.Write(verdictPattern.ReplaceAll(output, nil))
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// verdictPattern matches the line that ends the output of a test binary.
var verdictPattern = regexp.MustCompile(`(?m)^\x16?(PASS|FAIL)\n`)
