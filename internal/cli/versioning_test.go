package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParsePastTime(t *testing.T) {
	now := time.Date(2027, 1, 31, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]time.Time{"-90m": now.Add(-90 * time.Minute), "11:00": now.Add(-time.Hour), "13:00": now.Add(-23 * time.Hour),
		"2027-01-31 10:00": now.Add(-2 * time.Hour), "2027-01-31T10:00:00.5Z": now.Add(500*time.Millisecond - time.Hour)} {
		actual, err := parsePastTime(text, now)
		require.NoError(t, err)
		require.True(t, expected.Equal(actual), "%s is %v", text, actual)
	}
	for _, text := range []string{"", "90m", "now", "yesterday"} {
		_, err := parsePastTime(text, now)
		require.Error(t, err, text)
	}
}

func TestVersionCommands(t *testing.T) {
	_, r := startLocalCluster(t, 3)
	r.requireSuccess("bucket", "create", "clips")
	require.Equal(t, "off\n", r.requireSuccess("bucket", "versioning", "clips"))
	r.requireFailure("needs versioning", "restore", "clips", "--at", "-1s")
	r.requireFailure("expected enable or suspend", "bucket", "versioning", "clips", "off")
	r.requireSuccess("bucket", "versioning", "clips", "enable")
	r.stdin = "good"
	good := requireJSON[objectInfo](r, "put", "clips/a", "-", "--tag", "state=good")
	at := time.Now().Format(time.RFC3339Nano)
	require.Contains(t, r.requireSuccess("rm", "clips/a"), "delete marker")
	r.requireSuccess("put", "clips/b", "-")
	require.Equal(t, "good", r.requireSuccess("get", "clips/a", "--version-id", good.VersionID))
	r.requireSuccess("tags", "clips/a", "--version-id", good.VersionID, "--set", "state=kept=1")

	require.Equal(t, "restore\ta\ndelete\tb\n", r.requireSuccess("restore", "clips", "--at", at, "--dry-run"))
	require.Equal(t, "b\n", r.requireSuccess("ls", "clips"))
	r.requireFailure("needs the date and time", "restore", "clips", "--at", "-1s", "--resume", "1")
	require.Contains(t, r.requireSuccess("restore", "clips", "--at", at), "restored 1 keys")
	require.Equal(t, "a\n", r.requireSuccess("ls", "clips"))
	require.Equal(t, "state=kept=1\n", r.requireSuccess("tags", "clips/a"))
	require.Contains(t, r.requireSuccess("stat", "clips/a", "--version-id", good.VersionID), good.VersionID)

	r.stdin = `[{"prefx": "logs/", "expiration_days": 1}]`
	r.requireFailure(`unknown field "prefx"`, "bucket", "lifecycle", "clips", "--set", "-")
	r.stdin = `[{"id": "old", "noncurrent_days": 30}]`
	r.requireSuccess("bucket", "lifecycle", "clips", "--set", "-")
	require.JSONEq(t, r.stdin, r.requireSuccess("bucket", "lifecycle", "clips"))
	r.requireSuccess("bucket", "lifecycle", "clips", "--clear")
	require.Equal(t, "[]\n", r.requireSuccess("bucket", "lifecycle", "clips"))

	versions := requireJSON[[]objectInfo](r, "ls", "clips", "--versions")
	require.Len(t, versions, 5)
	r.requireFailure("expected an ID", "rm", "clips/a", "--version-id", "")
	for _, version := range versions {
		r.requireFailure("delete markers", "bucket", "delete", "clips")
		r.requireSuccess("rm", "clips/"+version.Key, "--version-id", version.VersionID)
	}
	r.requireSuccess("bucket", "delete", "clips")
}
