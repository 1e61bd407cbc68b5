package simulation

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// removalFixture is a bucket whose deletes go to a webhook. It runs in real time, because the receiver has a socket.
type removalFixture struct {
	*scenario
	isFailing, hasEvent atomic.Bool
}

func startRemovalFixture(t *testing.T) *removalFixture {
	f := new(removalFixture)
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); f.isFailing.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if strings.Contains(string(body), testKey) {
			f.hasEvent.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	f.scenario = startGatewayScenario(t)
	f.retryCommand(func(ctx context.Context) error {
		_, err := f.newAdminVia("e").SetWebhook(ctx, "receiver", receiver.URL)
		return err
	})
	f.writeKey(false)
	f.replaceRules(webhook.Rule{ID: "removals", TargetName: "receiver", Events: []string{"s3:ObjectRemoved:*"}})
	return f
}

func (f *removalFixture) retryCommand(run func(context.Context) error) {
	f.t.Helper()
	require.NoError(f.t, waitUntil(progressTimeout, func() error { return run(f.t.Context()) }))
}

func (f *removalFixture) replaceRules(rules ...webhook.Rule) {
	f.retryCommand(func(ctx context.Context) error {
		return f.getMachine("e").getNode().Webhooks.ReplaceRules(ctx, f.getConfig(), rules)
	})
}

func (f *removalFixture) writeKey(isTombstone bool) {
	entry := dispatch.DescribeInlineBody(nil)
	if entry.Key = testKey; isTombstone {
		entry = object.Entry{Key: testKey, IsTombstone: true}
	}
	f.retryCommand(func(ctx context.Context) error {
		_, err := f.getMachine("e").getNode().Dispatcher.Write(ctx, mainBucket, new(entry), nil, dispatch.WriteOptions{})
		return err
	})
}

// tryDeletion repeats the deletion of the bucket, with a doubling timeout, while that leaves it without a definite result.
func (f *removalFixture) tryDeletion() error {
	for timeout := 500 * time.Millisecond; ; timeout *= 2 {
		ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
		err := f.getMachine("e").getNode().Admin.DeleteBucket(ctx, mainBucket)
		cancel()
		if code := wire.GetCode(err); code == wire.CodeNoSuchBucket { // An earlier attempt has succeeded.
			return nil
		} else if code == wire.CodeOK || code == wire.CodeNotEmpty || timeout > progressTimeout {
			return err
		}
	}
}

func (f *removalFixture) waitForDeletion() {
	f.t.Helper()
	require.NoError(f.t, waitUntil(progressTimeout, f.tryDeletion))
}

// R21
func TestBucketIsDeletedOnlyAfterItsEvents(t *testing.T) {
	f := startRemovalFixture(t)
	require.ErrorContains(t, f.tryDeletion(), "holds objects")
	f.isFailing.Store(true)
	f.writeKey(true)
	require.ErrorContains(t, f.tryDeletion(), `events that webhook "receiver" has not accepted`)
	f.isFailing.Store(false)
	f.waitForDeletion()
	require.True(t, f.hasEvent.Load())
}

func TestBucketWithoutRulesIsDeletedDespiteEvents(t *testing.T) {
	f := startRemovalFixture(t)
	f.isFailing.Store(true)
	f.writeKey(true)
	require.Equal(t, wire.CodeNotEmpty, wire.GetCode(f.tryDeletion()))
	f.replaceRules()
	require.NoError(t, f.tryDeletion())
}

// checkSavedCursor returns errChangeFound if a watch from the saved cursor of the subscription reports a change.
func (f *removalFixture) checkSavedCursor() error {
	ctx, cancel := context.WithTimeout(f.t.Context(), stepTimeout)
	defer cancel()
	dispatcher := f.getMachine("e").getNode().Dispatcher
	page, err := dispatcher.List(ctx, mainBucket, dispatch.ListOptions{Prefix: object.SubscriptionPrefix, Limit: wire.MaxListLimit})
	if err != nil {
		return err
	}
	err = errChangeFound
	for _, item := range page.Items { // A repeated ReplaceRules may have left a cursor without a subscription.
		cursor, loadErr := assignment.LoadState(ctx, dispatcher, mainBucket, item.Key)
		if loadErr != nil {
			return loadErr
		}
		err = watch.Run(ctx, dispatcher, watch.Options{Bucket: mainBucket, Cursor: string(cursor)}, func(batch watch.Batch) error {
			if len(batch.Changes) > 0 {
				return errChangeFound
			} else if !batch.CaughtUpAt.IsZero() {
				return io.EOF
			}
			return nil
		})
		if errors.Is(err, io.EOF) {
			return nil
		}
	}
	return err
}

// The worker reads the delete while that is only accepted, so the cursor of its batch does not pass it. If that cursor stayed, a
// receiver that stops later would prevent the deletion of the bucket.
func TestSavedCursorPassesDeliveredEvent(t *testing.T) {
	f := startRemovalFixture(t)
	time.Sleep(3 * time.Second) // The worker saves the cursor of the next batch only if it has saved none for a second.
	commits := f.network.holdMessages(matchRequests(wire.MethodCommit))
	f.writeKey(true)
	require.NoError(t, waitUntil(progressTimeout, func() error {
		if !f.hasEvent.Load() {
			return errors.New("the event has not arrived")
		}
		return nil
	}))
	commits.releaseMessages()
	require.NoError(t, waitUntil(progressTimeout, f.checkSavedCursor))
}
