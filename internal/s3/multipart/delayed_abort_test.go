package multipart

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// delayingDispatcher calls beforeUnsettle before it writes an unsettled record.
type delayingDispatcher struct {
	Dispatcher
	beforeUnsettle func()
}

func (d delayingDispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	if object.IsUnsettledUploadMD5(entry.MD5) {
		d.beforeUnsettle()
	}
	return d.Dispatcher.Write(ctx, bucket, entry, inline, options)
}

func TestSlowAbortFailsOnlyIfUploadMayHaveResumed(t *testing.T) {
	errDelayed := errors.New("the request has exceeded clientTimeout")
	for name, testCase := range map[string]struct {
		clientTimeout   time.Duration
		laterPartNumber int
		expectedErr     error
	}{
		"unchanged parts":      {time.Second, 0, nil},
		"replaced part":        {time.Second, 1, errDelayed},
		"added part":           {time.Second, 2, errDelayed},
		"delayed before start": {0, 0, errDelayed},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				upload, parts := f.createUpload("key", "a")
				slow := &Service{Clock: time.Now, Dispatcher: delayingDispatcher{f.Dispatcher, func() {
					if time.Sleep(2 * testCase.clientTimeout); testCase.laterPartNumber > 0 {
						_, err := f.addPart(upload, testCase.laterPartNumber, "a")
						require.NoError(f, err)
					}
				}}}
				arrivedAt := time.Now()
				require.ErrorIs(f, slow.AbortUnlessResumed(f.Context(), upload.Name, func() error {
					if time.Since(arrivedAt) >= testCase.clientTimeout {
						return errDelayed
					}
					return nil
				}), testCase.expectedErr)
				if _, err := f.Complete(f.Context(), upload.Name, parts, blind); testCase.expectedErr == nil {
					require.ErrorIs(f, err, ErrNoSuchUpload)
				} else {
					require.NoError(f, err)
				}
			})
		})
	}
}
