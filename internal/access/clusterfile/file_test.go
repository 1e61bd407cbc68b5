package clusterfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSavedFileIsPrivateAndLoadsAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	saved := &File{AccessKey: "id", SecretKey: "secret", Nodes: []Node{{ID: "node-1", Address: "127.0.0.1:7400"}}}
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, saved.Save(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o600), info.Mode().Perm())
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, saved, loaded)
}

func TestLoadNamesTheDefect(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	_, err := Load(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	for content, expected := range map[string]string{
		`{`:                                      "unexpected end of JSON",
		"":                                       "line 1: unexpected end of JSON",
		"{\n\"access_key\": \"a\",\n}\n":         "line 3: invalid character '}'",
		"{\n\"nodes\": 3\n}\n":                   "line 2: json: cannot unmarshal number",
		"\uFEFF{}":                               "access key",
		`{}`:                                     "access key",
		`{"access_key": "a", "secret_key": "b"}`: "no node",
		`{"access_key": "a", "secret_key": "b", "nodes": [{}]}`:               "has no address",
		`{"access_key": "a", "secret_key": "b", "nodes": [{"address": "a"}]}`: "missing port",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Load(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestSaveReplacesTargetOfSymbolicLink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link.json"), filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, os.WriteFile(target, nil, 0o600))
	require.NoError(t, os.Symlink(target, link))
	saved := &File{AccessKey: "id", SecretKey: "secret", Nodes: []Node{{ID: "node-1", Address: "127.0.0.1:7400"}}}
	require.NoError(t, saved.Save(link))
	loaded, err := Load(target)
	require.NoError(t, err)
	require.Equal(t, saved, loaded)
}
