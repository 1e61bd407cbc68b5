package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditFileKeepsNoPartialLine(t *testing.T) {
	const sizeLimit = 1 << 40 // It applies to the whole process, so no other file may reach it.
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, sizeLimit-10))
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: sizeLimit, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original)) }()

	file := &auditFile{path: path, logger: slog.New(slog.DiscardHandler)}
	for _, line := range []string{`{"operation":"` + strings.Repeat("x", 10) + "\"}\n", "{}\n"} {
		_, err := file.Write([]byte(line))
		require.NoError(t, err)
	}
	info, err := file.file.Stat()
	require.NoError(t, err)
	require.NoError(t, file.file.Close())
	require.EqualValues(t, sizeLimit-10+len("{}\n"), info.Size())
}
