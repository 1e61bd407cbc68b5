package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/cli"
)

func TestParseMetricsFindsEachFormOfDefinition(t *testing.T) {
	metrics, err := parseMetrics("../../app/metrics")
	require.NoError(t, err)
	table := formatMetrics(metrics)
	for _, row := range []string{
		"| `ready` | gauge |",
		"| `handshakes_total{result}` | counter |",
		"| `admission_queue_length{class}` | gauge |",
		"| `request_duration_seconds{protocol,kind}` | histogram |",
		"| `request_stage_seconds{stage}` | histogram |",
	} {
		require.Contains(t, table, row)
	}
}

func TestAlertsUseOnlyDefinedMetrics(t *testing.T) {
	metrics, err := parseMetrics("../../app/metrics")
	require.NoError(t, err)
	var names []string
	for _, family := range metrics {
		names = append(names, family.name)
	}
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	matches := regexp.MustCompile(`reelstore_(\w+?)(_bucket|_count|_sum)?\b`).FindAllStringSubmatch(string(alerts), -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		require.Contains(t, names, match[1])
	}
}

func TestFormatCommandsListsNestedCommandsAndSharedFlags(t *testing.T) {
	text := formatCommands(cli.NewRootCommand())
	require.Contains(t, text, "### cluster upgrade finalize\n")
	require.Contains(t, text, "`reelstore node remove NODE_ID [--secret-file]`")
	require.Contains(t, text, "- `--history[=COUNT]`: ")
	require.NotContains(t, text, "--data-dir")
}

func TestReplaceGeneratedTextKeepsIntroduction(t *testing.T) {
	path := filepath.Join(t.TempDir(), "page.md")
	require.NoError(t, os.WriteFile(path, []byte("# Title\n"), 0o600))
	require.ErrorContains(t, replaceGeneratedText(path, "new"), "lacks the line")

	require.NoError(t, os.WriteFile(path, []byte("# Title\n"+marker+"old"), 0o600))
	require.NoError(t, replaceGeneratedText(path, "new"))
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "# Title\n"+marker+"new", string(page))
}
