package testprocess

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runSample returns the results that go test -json reports for testdata/sample, in their order, and its output as text.
func runSample(t *testing.T, flags ...string) (results []string, text string) {
	output, err := exec.Command("go", append([]string{"test", "-json", "-count=1", "./testdata/sample"}, flags...)...).Output()
	for line := range bytes.Lines(output) {
		var event struct{ Action, Test, Output string }
		require.NoError(t, json.Unmarshal(line, &event))
		text += event.Output
		if slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
			results = append(results, strings.TrimSpace(event.Action+" "+event.Test))
		}
	}
	require.Equal(t, slices.Contains(results, "pass"), err == nil, "error %v with output:\n%s", err, text)
	return results, text
}

func TestTestsRunConcurrentlyInSeparateProcesses(t *testing.T) {
	results, _ := runSample(t, "-run=Barrier", "-parallel=2", "-timeout=1m", "-directory", t.TempDir())
	require.ElementsMatch(t, []string{"pass TestBarrierFirst", "pass TestBarrierSecond", "pass"}, results)
}

func TestEachResultIsReportedAndLongTestsStartFirst(t *testing.T) {
	results, text := runSample(t, "-skip=Barrier|Hangs", "-parallel=1")
	require.Equal(t, []string{"pass TestLong", "fail TestFails", "fail TestExits", "pass TestPasses/first", "pass TestPasses/second", "pass TestPasses",
		"skip TestSkips", "fail"}, results)
	require.Contains(t, text, "the reason")
	require.Contains(t, text, "exit status 3")
}

func TestFlagsKeepTheirMeaning(t *testing.T) {
	for flags, expected := range map[string][]string{
		"-run=Passes/second":           {"pass TestPasses/second", "pass TestPasses", "pass"},
		"-run=Long|Skips -count=2":     {"pass TestLong", "pass TestLong", "skip TestSkips", "skip TestSkips", "pass"},
		"-run=Fails|Skips -failfast":   {"fail TestFails", "fail"},
		"-run=Hangs|Skips -timeout=3s": {"fail TestHangs", "fail"},
		"-run=Omitted|Skips":           {"skip TestSkips", "pass TestOmitted", "pass"},
		"-run=Missing":                 {"pass"},
		"-run=(":                       {"fail"},
	} {
		results, _ := runSample(t, append(strings.Fields(flags), "-parallel=1")...)
		require.Equal(t, expected, results, flags)
	}
}

func TestProfileKeepsTestsInOneProcess(t *testing.T) {
	directory := t.TempDir()
	results, _ := runSample(t, "-run=Long|Skips", "-parallel=1", "-o", directory, "-cpuprofile", filepath.Join(directory, "cpu.prof"))
	require.Equal(t, []string{"skip TestSkips", "pass TestLong", "pass"}, results, "one process runs them in source order")
}
