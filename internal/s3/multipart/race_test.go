package multipart

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var blind = CompleteOptions{Write: dispatch.WriteOptions{ShouldReserve: true}}

func (f *fixture) putObject(key, content string, options dispatch.WriteOptions) {
	entry, inline, err := f.node.Dispatcher.UploadBody(f.Context(), testBucket, key, strings.NewReader(content), int64(len(content)))
	require.NoError(f, err)
	entry.Key = key
	_, err = f.node.Dispatcher.Write(f.Context(), testBucket, &entry, inline, options)
	require.NoError(f, err)
}

// racingDispatcher calls race after each token of an object has been issued, and so before the decision.
type racingDispatcher struct {
	Dispatcher
	race func()
}

func (d *racingDispatcher) CreateToken(ctx context.Context, bucket string, entry *object.Entry, options dispatch.WriteOptions) (wire.Token, error) {
	token, err := d.Dispatcher.CreateToken(ctx, bucket, entry, options)
	if err == nil {
		d.race()
	}
	return token, err
}

// pausingDispatcher calls pause between each decision and the write of its object.
type pausingDispatcher struct {
	Dispatcher
	pause func()
}

func (d *pausingDispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (dispatch.WriteResult, error) {
	d.pause()
	return d.Dispatcher.WriteWithToken(ctx, bucket, token, entry, inline)
}

// racingWrites are the writes that overlap a Complete.
var racingWrites = map[string][]dispatch.WriteOptions{
	"native put": {{}}, "S3 put": {blind.Write}, "two S3 puts": {blind.Write, blind.Write}, "creation": {ifAbsent.Write},
}

func (f *fixture) createRacingService(key string, writes []dispatch.WriteOptions) *Service {
	return &Service{Clock: f.Clock, Dispatcher: &racingDispatcher{f.Dispatcher, func() {
		for _, options := range writes {
			if options.Condition.Kind != wire.IfAbsent || f.readObject(key) == absent {
				f.putObject(key, "put", options)
			}
		}
	}}}
}

func TestConditionalCompleteThatLosesRaceKeepsParts(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for key, writes := range racingWrites {
			upload, parts := f.createUpload(key, "a", "b")
			_, err := f.createRacingService(key, writes).Complete(f.Context(), upload.Name, parts, ifAbsent)
			require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err), "%s: %v", key, err)
			require.Equal(f, "put", f.readObject(key))
			_, err = f.Complete(f.Context(), upload.Name, parts, blind)
			require.NoError(f, err, key)
			require.Equal(f, "ab", f.readObject(key))
		}
	})
}

// Another call finds the upload decided while the deciding one is still running.
func TestConcurrentCallDoesNotDiscardUploadThatLosesRace(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		var calls sync.WaitGroup
		var concurrentErr error
		service := &Service{Clock: f.Clock, Dispatcher: &pausingDispatcher{f.createRacingService("key", racingWrites["native put"]).Dispatcher, func() {
			calls.Go(func() { _, concurrentErr = f.GetUpload(f.Context(), upload.Name) })
			time.Sleep(200 * time.Millisecond)
		}}}
		_, err := service.Complete(f.Context(), upload.Name, parts, ifAbsent)
		calls.Wait()
		require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		require.NoError(f, concurrentErr)
		require.Equal(f, len(parts), f.countEntries(object.PartPrefix))
	})
}

func TestCompleteSucceedsAlthoughEachAttemptLosesRace(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for key, writes := range racingWrites {
			upload, parts := f.createUpload(key, "a", "b")
			_, err := f.createRacingService(key, writes).Complete(f.Context(), upload.Name, parts, blind)
			require.NoError(f, err, key)
			require.Zero(f, f.countEntries(object.PartPrefix))
		}
	})
}

func TestInterruptedCompleteNeverOverwritesLaterWrite(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		sweep := f.createSweeper(f.Dispatcher, f.node.Store)
		for name, writes := range racingWrites {
			for _, isSwept := range []bool{false, true} {
				key := fmt.Sprint(name, isSwept)
				upload, parts := f.createUpload(key, "a", "b")
				_, err := f.createCrashingService(1).Complete(f.Context(), upload.Name, parts, blind)
				require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err))
				for _, options := range writes {
					if options.Condition.Kind == wire.IfAbsent { // The Complete has won, so the key exists.
						_, err := f.Dispatcher.Write(f.Context(), testBucket, &object.Entry{Key: key}, nil, options)
						require.Equal(f, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
						options.Condition.Kind = wire.IfPresent
					}
					f.putObject(key, "later", options)
				}
				if isSwept {
					sweep(2 * decisionGrace)
				}
				for range 2 {
					_, err = f.Complete(f.Context(), upload.Name, parts, blind)
					require.NoError(f, err, key)
					require.Equal(f, "later", f.readObject(key), key)
				}
				require.Zero(f, f.countEntries(object.PartPrefix), key)
			}
		}
	})
}

// unreadableDispatcher refuses reads once it has made a write.
type unreadableDispatcher struct {
	Dispatcher
	hasWritten bool
}

func (d *unreadableDispatcher) Get(ctx context.Context, bucket, key string, options dispatch.GetOptions) (*dispatch.Object, error) {
	if d.hasWritten {
		return nil, wire.NewError(wire.CodeUnavailable, "no quorum")
	}
	return d.Dispatcher.Get(ctx, bucket, key, options)
}

func (d *unreadableDispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	d.hasWritten = true
	return d.Dispatcher.Write(ctx, bucket, entry, inline, options)
}

func TestStoredPartIsNotReportedAsRefused(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, _ := f.createUpload("key", "a")
		f.Service = &Service{Dispatcher: &unreadableDispatcher{Dispatcher: f.Dispatcher}, Clock: f.Clock}
		_, err := f.addPart(upload, 1, "b")
		require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err), "%v", err)
	})
}

func TestAbandonedCallLeavesUploadUnchanged(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		errClosed := errors.New("the client has closed its connection")
		abandoned := requester.WithWaitCheck(f.Context(), func(context.Context) error { return errClosed })
		upload, parts := f.createUpload("key", "a")
		require.ErrorIs(f, f.Abort(abandoned, upload.Name), errClosed)
		_, err := f.Complete(abandoned, upload.Name, parts, blind)
		require.ErrorIs(f, err, errClosed)
		_, err = f.Create(abandoned, testBucket, "key", nil)
		require.ErrorIs(f, err, errClosed)
		names, _, err := f.ListUploads(f.Context(), testBucket, ListOptions{Limit: 10})
		require.NoError(f, err)
		require.Equal(f, []Name{upload.Name}, names)
	})
}
