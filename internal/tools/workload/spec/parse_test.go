package spec

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const validDocument = `duration = "10s"
rate = 100
[mix]
get = 1
[[buckets]]
name = "a"
size = { mean = 100 }
[[buckets]]
name = "b"
count = 2
[buckets.size]
mean = 200
[[clients]]
count = 3
[[events]]
at = "1s"
action = "move"
bucket = "b-1"
`

func TestByteOrderMarkAndCRLFAreAccepted(t *testing.T) {
	expected, err := Parse("w.toml", []byte(validDocument))
	require.NoError(t, err)
	parsed, err := Parse("w.toml", []byte("\xef\xbb\xbf"+strings.ReplaceAll(validDocument, "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"10s"`, `"soon"`, `w.toml:1: duration: expected a duration`},
		{`"10s"`, `10`, `w.toml:1: `},
		{`rate = 100`, `rate = nan`, `w.toml:2: rate`},
		{`rate = 100`, `rate = "fast"`, `w.toml:2: `},
		{`get = 1`, `gett = 1`, `w.toml:4: unknown field "mix.gett"`},
		{`get = 1`, `get = 0`, `w.toml:3: mix`},
		{`get = 1`, `get = inf`, `w.toml:3: mix`},
		{`mean = 100`, `mean = 1`, `w.toml:7: buckets[0].size.mean`},
		{`mean = 200`, `mean = -1`, `w.toml:12: buckets[1].size.mean`},
		{`name = "b"`, `name = "a"`, `w.toml:9: buckets[1].name`},
		{`count = 3`, ``, `w.toml:13: clients[0].count`},
		{`count = 3`, `count = `, `w.toml:14: `},
		{`"1s"`, `"11s"`, `w.toml:16: events[0].at`},
		{`"move"`, `"explode"`, `w.toml:17: events[0].action`},
		{`"move"`, `"kill"`, `w.toml:15: events[0].node`},
		{`"b-1"`, `"b-2"`, `w.toml:18: events[0].bucket`},
	} {
		for _, newline := range []string{"\n", "\r\n"} {
			document := strings.ReplaceAll(strings.Replace(validDocument, test.old, test.replacement, 1), "\n", newline)
			_, err := Parse("w.toml", []byte(document))
			require.ErrorContains(t, err, test.expected)
		}
	}
}

func TestShippedWorkloadsAreValidAtAnyScale(t *testing.T) {
	paths, err := filepath.Glob("../../../../workloads/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		workload, err := Load(path)
		require.NoError(t, err)
		workload.Scale(0.001)
		require.NoError(t, workload.Validate(), path)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validDocument))
	f.Fuzz(func(t *testing.T, document []byte) {
		if _, err := Parse("w.toml", document); err != nil {
			require.Contains(t, err.Error(), "w.toml:")
		}
	})
}
