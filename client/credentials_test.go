package client_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const starvedTimeout = time.Minute

func issueCredentials(t *testing.T, issuer *client.Client, grant client.Grant) client.Credentials {
	issued, err := issuer.IssueCredentials(grant)
	require.NoError(t, err)
	return issued
}

func openWithCredentials(t *testing.T, issued client.Credentials) *client.Client {
	return openClient(t, func(options *client.Options) {
		options.AccessKey, options.SecretKey, options.SessionToken = issued.AccessKey, issued.SecretKey, issued.SessionToken
		options.MaxConnections, options.Timeout = 4, starvedTimeout
	})
}

func TestTemporaryCredentialsAreLimitedToTheirGrant(t *testing.T) {
	ctx, store := t.Context(), openClient(t, nil)
	bucket, prefix := createBucket(t, store), strings.Repeat("users/", 100) // The token needs the long form of the handshake.
	require.NoError(t, store.SetVersioning(ctx, bucket, client.VersioningEnabled))
	uploader := openWithCredentials(t, issueCredentials(t, store, client.Grant{Bucket: bucket, Prefix: prefix, MayUpload: true, Lifetime: time.Hour}))
	readerCredentials := issueCredentials(t, store, client.Grant{Bucket: bucket, Prefix: prefix, MayRead: true, Lifetime: time.Hour})
	reader := openWithCredentials(t, readerCredentials)
	for _, key := range []string{"a", "z"} {
		_, err := store.Put(ctx, bucket, key, strings.NewReader("private"), nil)
		require.NoError(t, err)
		_, err = uploader.Put(ctx, bucket, key, strings.NewReader(""), nil)
		require.ErrorIs(t, err, client.ErrAccessDenied)
		_, err = reader.Stat(ctx, bucket, key)
		require.ErrorIs(t, err, client.ErrAccessDenied)
	}

	key := prefix + "clip"
	for _, size := range []int{6700, 2<<20 + 1} {
		data := createRandomBytes(size)
		stored, err := uploader.Put(ctx, bucket, key, bytes.NewReader(data), nil)
		require.NoError(t, err)
		received, _, err := readObject(ctx, reader, bucket, key, &client.GetOptions{VersionID: stored.VersionID})
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, received))
		require.ErrorIs(t, uploader.DeleteVersion(ctx, bucket, key, stored.VersionID), client.ErrAccessDenied)
	}
	require.ErrorIs(t, uploader.Delete(ctx, bucket, key, nil), client.ErrAccessDenied)
	require.ErrorIs(t, uploader.DeleteBucket(ctx, bucket), client.ErrAccessDenied)

	var keys []string
	for item, err := range reader.ListVersions(ctx, bucket, &client.ListOptions{Prefix: prefix}) {
		require.NoError(t, err)
		keys = append(keys, item.Key)
	}
	require.Equal(t, []string{key, key}, keys)
	keys = nil
	for batch, err := range reader.Watch(ctx, bucket, &client.WatchOptions{Prefix: prefix, IsFromBeginning: true}) {
		require.NoError(t, err)
		for _, event := range batch.Events {
			keys = append(keys, event.Key)
		}
		if !batch.CaughtUpAt.IsZero() {
			break
		}
	}
	require.Subset(t, []string{key}, keys)
	require.NotEmpty(t, keys)

	edited, err := auth.ParseSessionToken(readerCredentials.SessionToken)
	require.NoError(t, err)
	edited.Prefix = ""
	readerCredentials.SessionToken, readerCredentials.AccessKey = edited.FormatToken(), auth.DeriveTemporaryKeyID(edited.FormatToken())
	_, err = openWithCredentials(t, readerCredentials).Stat(ctx, bucket, "a")
	require.ErrorIs(t, err, client.ErrAccessDenied)
}

func TestTemporaryCredentialsExpireOnAnOpenConnection(t *testing.T) {
	issued := issueCredentials(t, openClient(t, nil), client.Grant{Bucket: "clips", MayRead: true, Lifetime: 300 * time.Millisecond})
	reader := openWithCredentials(t, issued)
	for ; ; time.Sleep(10 * time.Millisecond) {
		startedAt := time.Now()
		if _, err := reader.Stat(t.Context(), "clips", "absent"); !errors.Is(err, client.ErrNotFound) {
			require.ErrorIs(t, err, client.ErrAccessDenied)
			require.False(t, time.Now().Before(issued.ExpiresAt), err)
			return
		}
		require.True(t, startedAt.Before(issued.ExpiresAt))
	}
}

func TestTemporaryCredentialsDependOnTheirParent(t *testing.T) {
	poolOptions, err := cluster.File.NewPoolOptions()
	require.NoError(t, err)
	pool := rpc.NewPool(poolOptions)
	defer pool.Close()
	admin := adminapi.NewClient(pool, cluster.File.ListAddresses())
	parent, err := admin.CreateKey(t.Context(), "app server", map[string]adminapi.Right{"clips": adminapi.RightRead})
	require.NoError(t, err)
	issuer := openWithCredentials(t, client.Credentials{AccessKey: parent.AccessKey, SecretKey: parent.SecretKey})
	phone := openWithCredentials(t, issueCredentials(t, issuer, client.Grant{Bucket: "clips", MayRead: true, MayUpload: true, Lifetime: time.Hour}))
	_, err = phone.Put(t.Context(), "clips", "absent", strings.NewReader(""), nil)
	require.ErrorIs(t, err, client.ErrAccessDenied)
	_, err = phone.Stat(t.Context(), "clips", "absent")
	require.ErrorIs(t, err, client.ErrNotFound)

	require.NoError(t, admin.RevokeKey(t.Context(), parent.AccessKey))
	require.Eventually(t, func() bool {
		_, err := phone.Stat(t.Context(), "clips", "absent")
		return errors.Is(err, client.ErrAccessDenied)
	}, starvedTimeout, 10*time.Millisecond)
}
