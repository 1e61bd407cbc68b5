package multipart

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// retiredSecretDispatcher returns tokens whose MAC no node accepts any longer.
type retiredSecretDispatcher struct{ Dispatcher }

func (d retiredSecretDispatcher) CreateToken(ctx context.Context, bucket string, entry *object.Entry, options dispatch.WriteOptions) (wire.Token, error) {
	token, err := d.Dispatcher.CreateToken(ctx, bucket, entry, options)
	token.MAC[0]++
	return token, err
}

func TestDecisionOutlastsRotationOfClusterSecret(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		interrupted := &Service{Dispatcher: retiredSecretDispatcher{f.createCrashingService(1).Dispatcher}, Clock: time.Now}
		_, err := interrupted.Complete(f.Context(), upload.Name, parts, ifAbsent)
		require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err))

		decided, err := f.Dispatcher.Get(f.Context(), testBucket, upload.record.Key, dispatch.GetOptions{IsHeadOnly: true})
		require.NoError(f, err)
		entry, token, err := wire.DecodeUploadDecision("key", &decided.Entry)
		require.NoError(f, err)
		entry.MD5[0]++
		_, err = f.Dispatcher.WriteWithToken(f.Context(), testBucket, token, entry, nil)
		require.Equal(f, wire.CodeInvalid, wire.GetCode(err), "the decision covers no other content")

		_, err = f.Complete(f.Context(), upload.Name, parts, ifAbsent)
		require.NoError(f, err)
		require.Equal(f, "ab", f.readObject("key"))
	})
}
