package multipart

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// forgetfulDispatcher answers the first write of an object as sources do that have restarted since its instance was closed.
type forgetfulDispatcher struct {
	Dispatcher
	hasRefused bool
}

func (d *forgetfulDispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (dispatch.WriteResult, error) {
	if !d.hasRefused {
		d.hasRefused = true
		return dispatch.WriteResult{}, wire.NewError(wire.CodeSuperseded, "the instance is closed")
	}
	return d.Dispatcher.WriteWithToken(ctx, bucket, token, entry, inline)
}

func TestInterruptedCompleteThatHasLostKeepsParts(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		sweep := f.createSweeper(f.Dispatcher, f.node.Store)
		for name, writes := range map[string][]dispatch.WriteOptions{"put": {{}}, "creation": {ifAbsent.Write}, "updates": {{}, ifPresent, ifPresent}} {
			for _, finisher := range []string{"retry", "forgetful retry", "sweep", "listing"} {
				key := name + ", " + finisher
				upload, parts := f.createUpload(key, "a", "b")
				crashing := f.createRacingService(key, writes)
				crashing.Dispatcher = &crashingDispatcher{Dispatcher: crashing.Dispatcher, remainingWriteCount: 1}
				_, err := crashing.Complete(f.Context(), upload.Name, parts, blind)
				require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err), key)
				service := *f.Service
				switch finisher {
				case "forgetful retry":
					service.Dispatcher = &forgetfulDispatcher{Dispatcher: f.Dispatcher}
				case "sweep":
					sweep(2 * decisionGrace)
				case "listing":
					names, _, err := f.ListUploads(f.Context(), testBucket, ListOptions{Limit: 10})
					require.NoError(f, err)
					require.Equal(f, []Name{upload.Name}, names)
				}
				require.Equal(f, "put", f.readObject(key), key)
				_, err = service.Complete(f.Context(), upload.Name, parts, blind)
				require.NoError(f, err, key)
				require.Equal(f, "ab", f.readObject(key), key)
			}
		}
	})
}

func TestInterruptedCompleteSucceedsAfterItsObjectWasReplaced(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for index, options := range []CompleteOptions{blind, ifAbsent} {
			key := fmt.Sprint(index)
			upload, parts := f.createUpload(key, "a", "b")
			_, _ = f.createCrashingService(2).Complete(f.Context(), upload.Name, parts, options)
			f.putObject(key, "later", ifPresent)
			service := &Service{Dispatcher: &forgetfulDispatcher{Dispatcher: f.Dispatcher}, Clock: f.Clock}
			_, err := service.Complete(f.Context(), upload.Name, parts, options)
			require.NoError(f, err, key)
			require.Equal(f, "later", f.readObject(key), key)
			require.Zero(f, f.countEntries(object.PartPrefix), key)
		}
	})
}

// stallingDispatcher lets one put win against the first token and makes another before the second, whose write times out.
type stallingDispatcher struct {
	Dispatcher
	put        func()
	tokenCount int
}

func (d *stallingDispatcher) CreateToken(ctx context.Context, bucket string, entry *object.Entry, options dispatch.WriteOptions) (wire.Token, error) {
	if d.tokenCount++; d.tokenCount == 1 {
		defer d.put()
	} else {
		d.put()
	}
	return d.Dispatcher.CreateToken(ctx, bucket, entry, options)
}

func (d *stallingDispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (dispatch.WriteResult, error) {
	if d.tokenCount > 1 {
		return dispatch.WriteResult{}, wire.NewError(wire.CodeOutcomeUnknown, "timeout")
	}
	return d.Dispatcher.WriteWithToken(ctx, bucket, token, entry, inline)
}

func TestCompleteIsNotAcknowledgedWhileItsWriteIsPending(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		stalling := &stallingDispatcher{Dispatcher: f.Dispatcher, put: func() { f.putObject("key", "put", blind.Write) }}
		_, err := (&Service{Dispatcher: stalling, Clock: f.Clock}).Complete(f.Context(), upload.Name, parts, blind)
		require.Equal(f, wire.CodeOutcomeUnknown, wire.GetCode(err), "%v", err)
		_, err = f.Complete(f.Context(), upload.Name, parts, blind)
		require.NoError(f, err)
		require.Equal(f, "ab", f.readObject("key"))
	})
}
