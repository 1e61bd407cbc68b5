package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// BuildBinary compiles the reelstore command into directory and returns its path. The working directory must be inside
// this module, as it is in tests.
func BuildBinary(directory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(directory, "reelstore"))
	if err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/reelhouse/reelstore/cmd/reelstore")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, nil
}

// RunTests is the body of a TestMain. It builds the binary, stores its path in binaryPath, runs the tests, deletes the
// binary and returns the exit code.
func RunTests(tests interface{ Run() int }, binaryPath *string) int {
	directory, err := os.MkdirTemp("", "reelstore-binary-")
	if err == nil {
		defer os.RemoveAll(directory)
		*binaryPath, err = BuildBinary(directory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return tests.Run()
}
