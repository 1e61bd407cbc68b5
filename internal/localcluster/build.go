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
