package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

func TestAmbiguousPathsAreRefused(t *testing.T) {
	_, err := loadConfig(t, t.TempDir(), "secret_file = \"secret\"\ndata_dir = \"~/data\"\n")
	require.ErrorContains(t, err, `line 2: data_dir: invalid value "~/data": "~" is not expanded`)
	config, err := loadConfig(t, t.TempDir(), "secret_file = \"secret\"\ndata_dir = \"./~\"\n")
	require.NoError(t, err)
	require.Equal(t, "~", filepath.Base(config.DataDirectory))

	for expectedMessage, arguments := range map[string][]string{
		"is not expanded":    {"--mark-dir=~/marks"},
		"one data directory": {"--data-dir=/disk1", "--data-dir=/disk2"},
	} {
		flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
		new(Config).RegisterFlags(flags)
		require.ErrorContains(t, flags.Parse(arguments), expectedMessage)
	}
}

func TestDirectoryOfConfigFileMayLookLikeVariable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "$HOME")
	require.NoError(t, os.Mkdir(directory, 0o700))
	config, err := loadConfig(t, directory, minimalConfig)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "data"), config.DataDirectory)
}

func TestSecretFileMayStartWithByteOrderMark(t *testing.T) {
	expected, path := auth.GenerateSecret(), filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+expected.Format()+"\r\n"), 0o600))
	actual, err := ReadSecretFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
