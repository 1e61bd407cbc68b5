package client_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
)

func createVersionedBucket(t *testing.T, store *client.Client) string {
	bucket := createBucket(t, store)
	require.NoError(t, store.SetVersioning(t.Context(), bucket, client.VersioningEnabled))
	return bucket
}

func openSlowClient(t *testing.T) *client.Client {
	return openClient(t, func(options *client.Options) { options.Timeout = time.Minute })
}

func putText(t *testing.T, store *client.Client, bucket, key, text string) client.ObjectInfo {
	info, err := store.Put(t.Context(), bucket, key, strings.NewReader(text), nil)
	require.NoError(t, err)
	return info
}

func listVersions(t *testing.T, store *client.Client, bucket string) (items []client.VersionItem) {
	for item, err := range store.ListVersions(t.Context(), bucket, nil) {
		require.NoError(t, err)
		items = append(items, item)
	}
	return items
}

// readCurrentObjects returns the bodies by key.
func readCurrentObjects(t *testing.T, store *client.Client, bucket string) map[string]string {
	bodies := map[string]string{}
	for item, err := range store.List(t.Context(), bucket, nil) {
		require.NoError(t, err)
		body, _, err := readObject(t.Context(), store, bucket, item.Key, nil)
		require.NoError(t, err)
		bodies[item.Key] = string(body)
	}
	return bodies
}

func TestVersionsOutliveOverwritesAndDeletes(t *testing.T) {
	ctx, store := t.Context(), openSlowClient(t)
	// No key has a longer archive row.
	bucket, key, large := createBucket(t, store), strings.Repeat("\x00", 1024), createRandomBytes(3<<20)
	require.Empty(t, putText(t, store, bucket, key, "before").VersionID)
	require.ErrorIs(t, store.SetVersioning(ctx, bucket, client.VersioningOff), client.ErrInvalid)
	require.NoError(t, store.SetVersioning(ctx, bucket, client.VersioningEnabled))
	versioning, err := openSlowClient(t).GetVersioning(ctx, bucket)
	require.NoError(t, err)
	require.Equal(t, client.VersioningEnabled, versioning)
	written, err := store.Put(ctx, bucket, key, bytes.NewReader(large), &client.PutOptions{ContentType: "video/mp4"})
	require.NoError(t, err)
	require.NoError(t, store.Delete(ctx, bucket, key, nil))

	items := listVersions(t, store, bucket)
	require.Len(t, items, 3)
	require.True(t, items[0].IsLatest && items[0].IsDeleteMarker && !items[1].IsLatest)
	require.Equal(t, []string{written.VersionID, client.NullVersionID}, []string{items[1].VersionID, items[2].VersionID})
	body, info, err := readObject(ctx, store, bucket, key, &client.GetOptions{VersionID: written.VersionID})
	require.NoError(t, err)
	require.Equal(t, written, info)
	require.True(t, bytes.Equal(large, body))
	body, _, err = readObject(ctx, store, bucket, key, &client.GetOptions{VersionID: client.NullVersionID, Offset: 2, Length: 3})
	require.NoError(t, err)
	require.Equal(t, "for", string(body))
	_, err = store.StatVersion(ctx, bucket, key, items[0].VersionID)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.ErrorIs(t, store.DeleteVersion(ctx, bucket, "other", written.VersionID), client.ErrInvalid)
	require.ErrorIs(t, store.DeleteVersion(ctx, bucket, key, ""), client.ErrInvalid)

	require.NoError(t, store.DeleteVersion(ctx, bucket, key, items[0].VersionID))
	promoted, err := store.Stat(ctx, bucket, key)
	require.NoError(t, err)
	require.Equal(t, written.VersionID, promoted.VersionID)
	require.False(t, promoted.ModifiedAt.Before(items[0].ModifiedAt), "the time of the key has fallen")
	for _, item := range items {
		require.NoError(t, store.DeleteVersion(ctx, bucket, key, item.VersionID))
	}
	require.NoError(t, store.DeleteBucket(ctx, bucket))
}

func TestTagsChangeNeitherTimeNorVersionID(t *testing.T) {
	ctx, store := t.Context(), openSlowClient(t)
	for _, bucket := range []string{createBucket(t, store), createVersionedBucket(t, store)} {
		tags := map[string]string{"a&b=c;+%": "é 100%", "empty": ""}
		written, err := store.Put(ctx, bucket, "key", strings.NewReader("body"), &client.PutOptions{Tags: tags})
		require.NoError(t, err)
		require.Equal(t, tags, written.Tags)
		longest := map[string]string{}
		for index := range 10 {
			longest[fmt.Sprint(index)+strings.Repeat("語", 127)] = strings.Repeat("語", 256)
		}
		require.NoError(t, store.SetTags(ctx, bucket, "key", "", longest))
		body, info, err := readObject(ctx, store, bucket, "key", &client.GetOptions{VersionID: written.VersionID})
		require.NoError(t, err)
		require.Equal(t, []any{"body", longest, written.ModifiedAt}, []any{string(body), info.Tags, info.ModifiedAt})
		require.Len(t, listVersions(t, store, bucket), 1)
		longest["eleventh"] = ""
		require.ErrorIs(t, store.SetTags(ctx, bucket, "key", "", longest), client.ErrInvalid)
		require.ErrorIs(t, store.SetTags(ctx, bucket, "absent", "", nil), client.ErrNotFound)
	}
}

func TestRestoreResumesAndKeepsNewerWrites(t *testing.T) {
	ctx, store := t.Context(), openSlowClient(t)
	bucket := createBucket(t, store)
	_, err := store.Restore(ctx, bucket, time.Now(), nil)
	require.ErrorIs(t, err, client.ErrInvalid)
	putText(t, store, bucket, "p/deleted", "good")
	require.NoError(t, store.SetVersioning(ctx, bucket, client.VersioningEnabled))
	for _, key := range []string{"outside", "p/kept", "p/overwritten", "p/written-later", "p/deleted-before"} {
		putText(t, store, bucket, key, "good")
	}
	require.NoError(t, store.Delete(ctx, bucket, "p/deleted-before", nil))
	at := time.Now()
	require.NoError(t, store.Delete(ctx, bucket, "p/deleted", nil))
	for _, key := range []string{"outside", "p/added", "p/overwritten", "p/written-later", "p/deleted-before"} {
		putText(t, store, bucket, key, "bad")
	}
	before := readCurrentObjects(t, store, bucket)
	result, err := store.Restore(ctx, bucket, at, &client.RestoreOptions{Prefix: "p/", IsDryRun: true})
	require.NoError(t, err)
	require.Equal(t, client.RestoreResult{RestoredCount: 3, DeletedCount: 2, KeptCount: 1}, result)

	interrupted, interrupt := context.WithCancel(ctx)
	defer interrupt()
	result, err = store.Restore(interrupted, bucket, at, &client.RestoreOptions{Prefix: "p/", OnProgress: func(client.RestoreResult) { interrupt() }})
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, before, readCurrentObjects(t, store, bucket))
	putText(t, store, bucket, "p/written-later", "newer")
	putText(t, store, bucket, "p/added-later", "newer")
	versionCount, options := len(listVersions(t, store, bucket)), &client.RestoreOptions{Prefix: "p/", ResumeID: result.ID}
	for _, expected := range []client.RestoreResult{{RestoredCount: 2, DeletedCount: 2, KeptCount: 1, SkippedCount: 2}, {KeptCount: 5, SkippedCount: 2}} {
		result, err = store.Restore(ctx, bucket, at, options)
		require.NoError(t, err)
		expected.ID = options.ResumeID
		require.Equal(t, expected, result)
		require.Len(t, listVersions(t, store, bucket), versionCount+4)
	}
	require.Equal(t, map[string]string{"outside": "bad", "p/added-later": "newer", "p/deleted": "good", "p/kept": "good", "p/overwritten": "good",
		"p/written-later": "newer"}, readCurrentObjects(t, store, bucket))
	_, err = store.Restore(ctx, bucket, at, &client.RestoreOptions{ResumeID: result.ID + 1000})
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestLifecycleRulesAreValidatedAndStored(t *testing.T) {
	ctx, store := t.Context(), openSlowClient(t)
	bucket, rules := createBucket(t, store), []client.LifecycleRule{{ID: "logs", Prefix: "logs/", ExpirationDays: 30}}
	require.ErrorIs(t, store.SetLifecycle(ctx, bucket, []client.LifecycleRule{{Prefix: "logs/"}}), client.ErrInvalid)
	require.NoError(t, store.SetLifecycle(ctx, bucket, rules))
	stored, err := openSlowClient(t).GetLifecycle(ctx, bucket)
	require.NoError(t, err)
	require.Equal(t, rules, stored)
}
