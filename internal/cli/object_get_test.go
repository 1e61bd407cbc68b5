package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceFileAcceptsTheLongestName(t *testing.T) {
	path := filepath.Join(t.TempDir(), strings.Repeat("a", 255))
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, replaceFile(t.Context(), path, func(output io.Writer) error {
		_, err := io.WriteString(output, "new")
		return err
	}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestReplaceFileKeepsDanglingSymlink(t *testing.T) {
	path := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("absent", path))
	require.ErrorContains(t, replaceFile(t.Context(), path, func(io.Writer) error { return nil }), "resolve symbolic link")
	target, err := os.Readlink(path)
	require.NoError(t, err)
	require.Equal(t, "absent", target)
}
