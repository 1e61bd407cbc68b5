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
		"is not expanded":  {"--mark-dir=~/marks"},
		"write a range as": {"--data-dir=/disk{a,b}"},
		"is empty":         {"--data-dir=/disk{4...1}"},
		"at most 128":      {"--data-dir=/disk{1...999999999}"},
	} {
		flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
		new(Config).RegisterFlags(flags)
		require.ErrorContains(t, flags.Parse(arguments), expectedMessage)
	}
}

func TestEachDataDirectoryHasItsOwnNode(t *testing.T) {
	const common = "secret_file = \"secret\"\nid = \"s\"\ns3_listen = \"127.0.0.1:7401\"\n"
	for _, list := range []string{`["/x09", "/x10", "/x11"]`, `"/x09,/x10,/x11"`, `"/x{09...11}"`, `["", "/x{10..11}"]`} {
		config, err := loadConfig(t, t.TempDir(), common+"data_dir = "+list)
		require.NoError(t, err)
		require.True(t, config.IsSupervisor())
		config, err = loadConfig(t, t.TempDir(), common+"data_dir = "+list, "--disk=3")
		require.NoError(t, err)
		require.Equal(t, []any{"s-disk3", "/x11", "127.0.0.1:7420", "127.0.0.1:7421", "", []string{"127.0.0.1:7400"}},
			[]any{config.NodeID, config.DataDirectory, config.Address, config.S3ListenAddress, config.AdminListenAddress, config.Seeds})
	}
	for lines, expectedMessage := range map[string]string{
		`data_dir = ["/x", "/x/"]`:                                `line 4: data_dir: "/x" is listed twice`,
		"data_dir = \"/x,/y\"\nadmin_listen = \"127.0.0.1:7410\"": `for disk 2 "127.0.0.1:7410" uses the port of disk 1`,
		"data_dir = \"/x,/y\"\naddress = \"host:65530\"":          `line 5: address: for disk 2: "host:65540"`,
		"data_dir = \"/x,,/y\"\ndisk = 2":                         "no directory with the number 2",
	} {
		_, err := loadConfig(t, t.TempDir(), common+lines)
		require.ErrorContains(t, err, expectedMessage)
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
	require.Equal(t, auth.Secrets{expected}, actual)
}
