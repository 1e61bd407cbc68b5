package server

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, CreateSecretFile(path))
	secret, err := ReadSecretFile(path)
	require.NoError(t, err)
	require.ErrorIs(t, CreateSecretFile(path), fs.ErrExist)

	require.NoError(t, os.WriteFile(path, []byte(secret.Format()+"\r\n"), 0o600))
	reread, err := ReadSecretFile(path)
	require.NoError(t, err)
	require.Equal(t, secret, reread)

	truncated := secret.Format()[:len(secret.Format())-4]
	require.NoError(t, os.WriteFile(path, []byte(truncated), 0o600))
	_, err = ReadSecretFile(path)
	require.ErrorContains(t, err, path)
	require.NotContains(t, err.Error(), truncated)

	require.NoError(t, os.Chmod(path, 0o644))
	_, err = ReadSecretFile(path)
	require.ErrorContains(t, err, "mode 0644")
}

func TestMarkDirectoryCannotBeRestoredWithTheData(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	config := &Config{DataDirectory: filepath.Join(directory, "data"), MarkDirectory: filepath.Join(directory, "data", "marks")}
	_, err := prepareMarkDirectory(config, logger)
	require.ErrorContains(t, err, "inside the data directory")

	if checkVolatileFilesystem(directory) == nil {
		t.Skip("the temporary directory is on tmpfs")
	}
	config.MarkDirectory = filepath.Join(directory, "marks")
	_, err = prepareMarkDirectory(config, logger)
	require.ErrorContains(t, err, "could be restored together with an old disk")
}

func TestMarkPathIsUniquePerNodeAndDataDirectory(t *testing.T) {
	path := GetMarkPath("/run", "a", "/data/1")
	require.NotEqual(t, path, GetMarkPath("/run", "a", "/data/2"))
	require.NotEqual(t, path, GetMarkPath("/run", "b", "/data/1"))
}
