package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
)

// BuildBinary compiles the reelstore command into directory and returns its path. The working directory must be inside
// this module, as it is in tests. The binary has the race detector if this program has it.
func BuildBinary(directory string, linkerFlags ...string) (string, error) {
	path, err := filepath.Abs(filepath.Join(directory, "reelstore"))
	if err != nil {
		return "", err
	}
	raceFlag, cgoSetting := "-race=false", "CGO_ENABLED=0"
	if info, _ := debug.ReadBuildInfo(); info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		raceFlag, cgoSetting = "-race", "CGO_ENABLED=1"
	}
	build := exec.Command("go", "build", "-buildvcs=false", raceFlag, "-ldflags="+strings.Join(linkerFlags, " "), "-o", path, "github.com/reelhouse/reelstore/cmd/reelstore")
	build.Env = append(os.Environ(), cgoSetting)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, nil
}

// RunTests is the body of a TestMain. It builds the binary, stores its path in binaryPath, runs the tests, deletes the
// binary and returns the exit code. With -race, a data race in any process that the tests started is a failure.
func RunTests(tests interface{ Run() int }, binaryPath *string) (exitCode int) {
	return runWithBinary(func(path string) (int, error) {
		*binaryPath = path
		return tests.Run(), nil
	})
}

// RunTestsOnCluster is RunTests for tests that share one cluster. prepare receives it before they run.
func RunTestsOnCluster(tests interface{ Run() int }, options Options, prepare func(cluster *Cluster, binaryPath string) error) (exitCode int) {
	return runWithBinary(func(path string) (exitCode int, err error) {
		options.Binary = path
		cluster, err := Start(context.Background(), options)
		if err != nil {
			return 0, err
		}
		defer func() { err = errors.Join(err, cluster.Destroy()) }()
		if err := prepare(cluster, path); err != nil {
			return 0, err
		}
		return tests.Run(), nil
	})
}

func runWithBinary(runTests func(binaryPath string) (exitCode int, err error)) (exitCode int) {
	var binaryPath string
	directory, err := os.MkdirTemp("", "reelstore-binary-")
	if err == nil {
		defer os.RemoveAll(directory)
		binaryPath, err = BuildBinary(directory)
	}
	reportPrefix := filepath.Join(directory, "race")
	if err == nil {
		err = os.Setenv("GORACE", "atexit_sleep_ms=0 log_path="+reportPrefix) // The exit status of a killed node shows no race.
	}
	if err == nil {
		exitCode, err = runTests(binaryPath)
		err = errors.Join(err, readRaceReports(reportPrefix))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return exitCode
}

// readRaceReports returns the reports that the race detector wrote to the files prefix.PID as an error, or nil.
func readRaceReports(prefix string) error {
	paths, err := filepath.Glob(prefix + ".*")
	for _, path := range paths {
		report, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, fmt.Errorf("process %s has a data race:\n%s", filepath.Ext(path)[1:], report))
	}
	return err
}
