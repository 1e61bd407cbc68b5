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
		"is not expanded":      {"--mark-dir=~/marks"},
		`"$HOME" is not`:       {"--data-dir=$HOME/data"},
		`"${HOME}" is not`:     {"--secret-file=/${HOME}/secret"},
		`",/" looks like`:      {"--data-dir=/x1,/x2"},
		`"{1...4}" looks like`: {"--data-dir=/x{1...4}"},
		"one data directory":   {"--data-dir=/disk1", "--data-dir=/disk2"},
	} {
		flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
		new(Config).RegisterFlags(flags)
		require.ErrorContains(t, flags.Parse(arguments), expectedMessage)
	}
}

func TestSecretFileMayStartWithByteOrderMark(t *testing.T) {
	expected, path := auth.GenerateSecret(), filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+expected.Format()+"\r\n"), 0o600))
	actual, err := ReadSecretFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestConfigErrorNamesTheRealCharacter(t *testing.T) {
	for line, expected := range map[string]string{
		"data_dir\u00a0= \"data\"":    "line 2, column 9: unexpected character U+00A0 (no-break space)",
		"data_dir =\u00a0\"data\"":    "line 2, column 11: unexpected character U+00A0 (no-break space)",
		"data_dir = \u201cdata\u201d": "line 2, column 12: unexpected character U+201C '\u201c' (left double quotation mark)",
	} {
		_, err := loadConfig(t, t.TempDir(), "secret_file = \"secret\"\n"+line+"\n")
		require.ErrorContains(t, err, expected)
	}
}
