package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const minimalConfig = "data_dir = \"data\"\nsecret_file = \"/etc/secret\"\n"

// loadConfig loads content as the file node.toml in directory, under the command line arguments.
func loadConfig(t *testing.T, directory, content string, arguments ...string) (Config, error) {
	path := filepath.Join(directory, "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	var config Config
	flags := pflag.NewFlagSet("server", pflag.ContinueOnError)
	config.RegisterFlags(flags)
	require.NoError(t, flags.Parse(arguments))
	err := config.Load(flags, path)
	return config, err
}

func TestConfigFileVariantsGiveTheSameSettings(t *testing.T) {
	const content = minimalConfig + `id = "Store-1" # comment
join = [
  "a:1",
  "b:2",
]
cache_size = "1.5 GiB"
dead_timeout = "1h"
log_level = "warn"
plaintext = true
`
	directory := t.TempDir()
	expected, err := loadConfig(t, directory, content)
	require.NoError(t, err)
	require.Equal(t, []any{"Store-1", filepath.Join(directory, "data"), "/etc/secret", []string{"a:1", "b:2"}, ByteSize(3 << 29), time.Hour, slog.LevelWarn, true},
		[]any{expected.NodeID, expected.DataDirectory, expected.SecretFile, expected.Seeds, expected.CacheSize, expected.DeadTimeout, expected.LogLevel, expected.IsPlaintext})

	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	require.NoError(t, err)
	for name, variant := range map[string]string{
		"byte order mark": "\uFEFF" + content,
		"UTF-16":          utf16Content,
		"CRLF":            strings.ReplaceAll(content, "\n", "\r\n"),
		"letter case":     strings.NewReplacer("data_dir", "Data_Dir", "join", "JOIN", "warn", "WARN", "GiB", "gib").Replace(content),
		"hyphens":         strings.ReplaceAll(content, "_", "-"),
	} {
		actual, err := loadConfig(t, directory, variant)
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestConfigErrorsNameTheLine(t *testing.T) {
	for thirdLine, expectedMessage := range map[string]string{
		`zone = a`:                     "line 3, column 8",
		"zone =\u00a0\"a\"":            "line 3, column 7: unexpected character U+00A0 (no-break space)",
		"\u00a0zone = \"a\"":           "line 3, column 1: unexpected character U+00A0 (no-break space)",
		"zone\u00a0= \"a\"":            "line 3, column 5: unexpected character U+00A0 (no-break space)",
		"zone = \"é\"\u200b":           "line 3, column 11: unexpected character U+200B (zero width space)",
		"zone = “a”":                   "line 3, column 8: unexpected character U+201C (left double quotation mark)",
		"zone = \"a”":                  "line 3, column 10: unexpected character U+201D (right double quotation mark)",
		"zone =\xa0\"a\"":              "line 3, column 7: the byte 0xa0 is not valid UTF-8",
		`mark_dir = "$HOME/marks"`:     `line 3: mark_dir: invalid value "$HOME/marks": "$HOME" is not expanded`,
		`mark_dir = "/run/n-${ID}"`:    `line 3: mark_dir: invalid value "/run/n-${ID}": "${ID}" is not expanded`,
		"mark_dir = \"/run/a\u00a0\"":  `line 3: mark_dir: invalid value "/run/a\u00a0": the path starts or ends with white space`,
		`zonee = "a"`:                  "line 3: zonee: unknown setting",
		"[s3]\nlisten = \"a:1\"":       "line 3: s3: unknown setting",
		`data_dir = "other"`:           "line 3",
		`DATA_DIR = "other"`:           "line 3: DATA_DIR: already set on line 1",
		`zone = ["a"]`:                 "line 3: zone: expected one value",
		`zone = "a b"`:                 `line 3: zone: "a b" is not a valid name`,
		`dead_timeout = 600`:           "line 3: dead_timeout: invalid value \"600\": time: missing unit",
		`dead_timeout = "-1s"`:         "line 3: dead_timeout: -1s is not positive",
		`cache_size = 512`:             "line 3: cache_size: 512 B is below the minimum",
		`cache_size = "1,5GB"`:         "line 3: cache_size: invalid value \"1,5GB\"",
		`address = "0.0.0.0:7400"`:     "line 3: address: \"0.0.0.0:7400\" names no host",
		`join = ["a:1", "b"]`:          `line 3: join: "b" is not of the form host:port`,
		`s3_domain = "*.example.com"`:  `line 3: s3_domain: "*.example.com" is not a domain`,
		`s3_domain = "example.com:80"`: `line 3: s3_domain: "example.com:80" is not a domain`,
		`s3_listen = ":7401"`:          "line 3: s3_listen: \":7401\" would serve plain HTTP beyond loopback",
		`admin_listen = "192.0.2.1:1"`: "line 3: admin_listen: \"192.0.2.1:1\" would serve plain HTTP beyond loopback",
		`tls_cert_file = "tls.crt"`:    "line 3: tls_cert_file: tls-key-file is required",
	} {
		_, err := loadConfig(t, t.TempDir(), minimalConfig+thirdLine+"\n")
		require.ErrorContains(t, err, "node.toml: "+expectedMessage)
	}
}

func TestFlagsOverrideTheFile(t *testing.T) {
	config, err := loadConfig(t, t.TempDir(), minimalConfig+"zone = \"a\"\njoin = [\"a:1\"]\naddress = \"host:1\"\ns3_listen = \":2\"\n",
		"--zone=b", "--join=c:3", "--allow-plain-http")
	require.NoError(t, err)
	require.Equal(t, "b", config.Zone)
	require.Equal(t, []string{"c:3"}, config.Seeds)
	require.Equal(t, "http://host:2", config.getS3Endpoint())
}

func TestExampleConfigIsValid(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/reelstore.toml")
	require.NoError(t, err)
	_, err = loadConfig(t, t.TempDir(), string(content))
	require.NoError(t, err)
}

func TestListenAddressesMustNotOverlap(t *testing.T) {
	for arguments, isValid := range map[string]bool{
		"--admin-listen=127.0.0.1:7400":                       false,
		"--listen=:7400 --s3-listen=127.0.0.1:7400":           false,
		"--s3-listen=127.0.0.1:1 --admin-listen=127.0.0.1:01": false,
		"--admin-listen=127.0.0.2:7400":                       true,
		"--listen=:7401 --admin-listen=127.0.0.1:7400":        true,
	} {
		_, err := loadConfig(t, t.TempDir(), minimalConfig, strings.Fields(arguments)...)
		require.Equal(t, isValid, err == nil, "%s: %v", arguments, err)
	}
}
