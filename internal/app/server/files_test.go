package server

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, CreateSecretFile(path))
	secret, err := ReadSecretFile(path)
	require.NoError(t, err)
	require.ErrorIs(t, CreateSecretFile(path), fs.ErrExist)

	require.NoError(t, os.WriteFile(path, []byte(secret[0].Format()+"\r\n"), 0o600))
	reread, err := ReadSecretFile(path)
	require.NoError(t, err)
	require.Equal(t, secret, reread)

	truncated := secret[0].Format()[:len(secret[0].Format())-4]
	require.NoError(t, os.WriteFile(path, []byte(truncated), 0o600))
	_, err = ReadSecretFile(path)
	require.ErrorContains(t, err, path)
	require.NotContains(t, err.Error(), truncated)

	for content, expectedMessage := range map[string]string{"\n": "holds 0 secrets", secret[0].Format() + "\n\n" + truncated: "line 3",
		strings.Repeat(secret[0].Format()+"\n", 3): "holds 3 secrets"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = ReadSecretFile(path)
		require.ErrorContains(t, err, expectedMessage)
	}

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
