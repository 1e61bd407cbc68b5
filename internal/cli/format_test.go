package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseSchedule(t *testing.T) {
	now := time.Date(2027, 1, 31, 14, 0, 0, 0, time.FixedZone("UTC+2", 2*3600))
	for text, expected := range map[string]string{
		"02:00":                     "2027-02-01T00:00:00Z",
		"2:00":                      "2027-02-01T00:00:00Z",
		"14:00":                     "2027-02-01T12:00:00Z",
		"14:00:30":                  "2027-01-31T12:00:30Z",
		"+90m":                      "2027-01-31T13:30:00Z",
		"10s":                       "2027-01-31T12:00:10Z",
		"2027-03-01 02:00":          "2027-03-01T00:00:00Z",
		"2027-03-01t02:00:00z":      "2027-03-01T02:00:00Z",
		"2027-03-01T02:00:00-05:00": "2027-03-01T07:00:00Z",
		"now":                       "0001-01-01T00:00:00Z",
	} {
		instant, err := parseSchedule(text, now)
		require.NoError(t, err, text)
		require.Equal(t, expected, instant.UTC().Format(time.RFC3339), text)
	}
	for _, text := range []string{"", "-5m", "25:00", "01/02/2027", "2027-02-30T00:00", "90"} {
		_, err := parseSchedule(text, now)
		require.Error(t, err, text)
	}
}

func TestFormatQuantities(t *testing.T) {
	require.Equal(t, []string{"0 keys", "1 object", "2 entries"}, []string{formatCount(0, "key"), formatCount(1, "object"), formatCount(2, "entry")})
	require.Equal(t, []string{"0 B", "12 B", "1.5 KiB"}, []string{formatBytes(-1), formatBytes(12), formatBytes(1536)})
}

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"clips/日本 1.mp4": "clips/日本 1.mp4",
		"a\nb":           `"a\nb"`,
		"\x1b[2J":        `"\x1b[2J"`,
		"a\u202eb":       `"a\u202eb"`,
		"a\xff":          `"a\xff"`,
		"a ":             `"a "`,
		`"a\nb"`:         `"\"a\\nb\""`,
	} {
		require.Equal(t, expected, escapeText(text))
	}
	require.Equal(t, "a\\x1b\nb", escapeMessage("a\x1b\nb"))
}

func TestReplaceFileKeepsTheOldContentOnFailure(t *testing.T) {
	directory := t.TempDir()
	path, linkPath := filepath.Join(directory, "clip"), filepath.Join(directory, "link")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, os.Symlink(path, linkPath))
	errInterrupted := errors.New("interrupted")
	for _, step := range []struct {
		err             error
		expectedContent string
	}{{errInterrupted, "old"}, {nil, "new"}} {
		err := replaceFile(t.Context(), linkPath, func(output io.Writer) error {
			_, err := io.WriteString(output, "new")
			return errors.Join(err, step.err)
		})
		require.ErrorIs(t, err, step.err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, step.expectedContent, string(content))
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 2, "no temporary file stays")
	}
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
