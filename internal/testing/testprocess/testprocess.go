// Package testprocess runs the top-level tests of a package concurrently, each in its own process.
//
// It serves tests that cannot call t.Parallel because they measure the heap, change settings of the runtime, or end a hang
// with a panic.
package testprocess

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const childVariable = "REELSTORE_TEST_CHILD"

// singleProcessFlags need all tests in one process, mostly because they name one output file.
var singleProcessFlags = []string{"list", "bench", "fuzz", "coverprofile", "gocoverdir", "cpuprofile", "memprofile", "blockprofile", "mutexprofile", "trace"}

// verdictPattern matches the lines that a test binary prints about its whole run. With -json, they start with a marker.
var verdictPattern = regexp.MustCompile(`(?m)^\x16?(PASS|FAIL|testing: warning: no tests to run)\n`)

// RunTests is the body of a TestMain, and returns the exit code. The processes use about -parallel threads in all. The tests
// whose names match longTests start first. The tests stay in this process if -run selects one test or names a subtest, and
// with a flag for profiles, coverage or benchmarks. Otherwise the tests in omittedNames run only if -run selects them.
func RunTests(m *testing.M, longTests *regexp.Regexp, omittedNames ...string) (exitCode int) {
	flag.Parse()
	if os.Getenv(childVariable) != "" {
		go exitWithParent()
		return m.Run()
	}
	if strings.Contains(getFlag[string]("run"), "/") || slices.ContainsFunc(singleProcessFlags, func(name string) bool { return getFlag[string](name) != "" }) {
		return m.Run()
	}
	names, err := listTests(longTests)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	if len(names) <= 1 {
		return m.Run()
	}
	if getFlag[string]("run") == "" {
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(omittedNames, name) })
	}
	if !runConcurrently(names) {
		fmt.Println(getMarker() + "FAIL")
		return 1
	}
	fmt.Println(getMarker() + "PASS")
	return 0
}

func getFlag[Value any](name string) Value {
	return flag.Lookup("test." + name).Value.(flag.Getter).Get().(Value)
}

// getMarker returns the prefix by which go test -json tells the framework's lines from a test's output.
func getMarker() string {
	if getFlag[any]("v") == "test2json" {
		return "\x16"
	}
	return ""
}

// exitWithParent exits once the parent's end of the pipe on standard input is closed.
func exitWithParent() {
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(1)
}

// listTests returns the names that -run selects, with the matches of longTests first.
func listTests(longTests *regexp.Regexp) ([]string, error) {
	output, err := runChild(1, "-test.list=(?:"+getFlag[string]("run")+")")
	if err != nil {
		return nil, fmt.Errorf("list the tests: %w\n%s", err, output)
	}
	var longNames, otherNames []string
	for _, name := range strings.Fields(string(output)) {
		if longTests.MatchString(name) {
			longNames = append(longNames, name)
		} else if !strings.HasPrefix(name, "Benchmark") {
			otherNames = append(otherNames, name)
		}
	}
	return append(longNames, otherNames...), nil
}

// runConcurrently prints the output of each test in one piece when the test ends. -timeout bounds all tests together.
func runConcurrently(names []string) (hasPassed bool) {
	// A second thread lets goroutines run in parallel. It costs processor time, which a small machine cannot spare.
	totalThreadCount, threadCount := getFlag[int]("parallel"), 1
	if totalThreadCount >= 4 {
		threadCount = 2
	}
	ctx, skipRemaining := context.WithCancel(context.Background())
	defer skipRemaining()
	timeout, startedAt := getFlag[time.Duration]("timeout"), time.Now()
	var outputMutex sync.Mutex
	var processes errgroup.Group
	processes.SetLimit(max(totalThreadCount/threadCount, 1))
	for _, name := range names {
		processes.Go(func() error {
			if ctx.Err() != nil {
				return nil
			}
			var remainingTime time.Duration // 0 disables the timeout.
			if timeout > 0 {
				remainingTime = max(timeout-time.Since(startedAt), time.Nanosecond)
			}
			output, err := runTest(name, threadCount, remainingTime)
			if err != nil && (getFlag[bool]("failfast") || timeout > 0 && time.Since(startedAt) >= timeout) {
				skipRemaining()
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			fmt.Print(string(output))
			return err
		})
	}
	return processes.Wait() == nil
}

// runTest returns the output of one test. If err is not nil, that output has a "--- FAIL" line for it, also after a crash.
func runTest(name string, threadCount int, timeout time.Duration) (output []byte, err error) {
	startedAt := time.Now()
	output, err = runChild(threadCount, "-test.run=^"+name+"$", fmt.Sprint("-test.timeout=", timeout), fmt.Sprint("-test.parallel=", threadCount))
	output = verdictPattern.ReplaceAll(output, nil)
	if failureLine := "--- FAIL: " + name + " "; err != nil && !bytes.Contains(output, []byte(failureLine)) {
		output = fmt.Appendf(output, "%v\n%s%s(%.2fs)\n", err, getMarker(), failureLine, time.Since(startedAt).Seconds())
	}
	return output, err
}

// runChild runs this binary with this process's flags, which extraFlags override.
func runChild(threadCount int, extraFlags ...string) ([]byte, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// Flags end at the first positional argument. Without a test log, go test does not cache the result.
	flags := os.Args[1 : len(os.Args)-flag.NArg()]
	child := exec.Command(executable, slices.Concat(flags, extraFlags, []string{"-test.testlogfile="}, flag.Args())...)
	child.Env = append(os.Environ(), childVariable+"=1", fmt.Sprint("GOMAXPROCS=", threadCount))
	if _, err := child.StdinPipe(); err != nil { // See exitWithParent.
		return nil, err
	}
	return child.CombinedOutput()
}
