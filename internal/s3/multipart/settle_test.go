package multipart

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A part arrives during each wait check, of which an S3 request has four.
func TestConcurrentPartsDoNotRestartCompleteOrAbort(t *testing.T) {
	for name, isAbort := range map[string]bool{"complete": false, "abort": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				upload, parts := f.createUpload("key", "a")
				var writers sync.WaitGroup
				defer writers.Wait()
				checkCount := 0
				ctx := requester.WithWaitCheck(f.Context(), func(context.Context) error {
					if checkCount++; checkCount > 4 {
						return errors.New("the request exceeded 4 wait checks")
					}
					writers.Go(func() {
						_, err := f.addPart(upload, 2, "b")
						assert.ErrorIs(f, err, ErrNoSuchUpload)
					})
					time.Sleep(time.Second)
					return nil
				})
				if isAbort {
					require.NoError(f, f.Abort(ctx, upload.Name))
				} else {
					_, err := f.Complete(ctx, upload.Name, parts, blind)
					require.NoError(f, err)
					require.Equal(f, "a", f.readObject("key"))
				}
				require.Equal(f, 1, checkCount)
			})
		})
	}
}

func TestPartDoesNotWaitAfterRefusedRequest(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a")
		requireNoPartDelay := func() {
			startedAt := time.Now()
			_, err := f.addPart(upload, 2, "b")
			require.NoError(f, err)
			require.Less(f, time.Since(startedAt), time.Second)
		}
		_, err := f.Complete(f.Context(), upload.Name, []PartReference{{Number: 3}}, blind)
		require.ErrorIs(f, err, ErrInvalidPart)
		requireNoPartDelay()

		f.putObject("key", "existing", blind.Write)
		var ifAbsent CompleteOptions
		ifAbsent.Write.Condition.Kind = wire.IfAbsent
		_, err = f.Complete(f.Context(), upload.Name, parts, ifAbsent)
		require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err))
		requireNoPartDelay()

		errDisconnected := errors.New("the client disconnected")
		ctx := requester.WithWaitCheck(f.Context(), func(context.Context) error { return errDisconnected })
		require.ErrorIs(f, f.Abort(ctx, upload.Name), errDisconnected)
		requireNoPartDelay()
	})
}
