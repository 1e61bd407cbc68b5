package simulation

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The body's transit takes 2 s, and the conditional writes yield for 0.5 s.
func TestPutWithSlowBodySucceedsDuringConditionalWrites(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const key = "contended"
		updater, writer := s.newClientVia(time.Second), s.newClientVia(10*time.Second)
		body := make([]byte, 100_000)
		entry, empty := dispatch.DescribeInlineBody(body), dispatch.DescribeInlineBody(nil)
		entry.Key, empty.Key = key, key
		updateKey := func(condition wire.Condition) error {
			_, err := updater.dispatcher.Write(s.t.Context(), mainBucket, &empty, nil, dispatch.WriteOptions{Condition: condition})
			return err
		}
		require.NoError(s.t, updateKey(wire.Condition{Kind: wire.IfAbsent}))
		var isStopped atomic.Bool
		waitForUpdates := startCall(func() (err error) {
			for ; err == nil && !isStopped.Load(); time.Sleep(50 * time.Millisecond) {
				err = updateKey(wire.Condition{Kind: wire.IfETag, ETag: empty.GetETag()})
			}
			return err
		})
		s.delayMessages(func(*message) time.Duration { return 2 * time.Second }, matchSender(writer.name), func(m *message) bool { return len(m.request.Body) > 0 })
		_, err := writer.dispatcher.Write(s.t.Context(), mainBucket, &entry, body, dispatch.WriteOptions{MayStoreAsChunk: true})
		isStopped.Store(true)
		require.Contains(s.t, []wire.Code{wire.CodeOK, wire.CodePreconditionFailed}, wire.GetCode(waitForUpdates()))
		require.NoError(s.t, err)
		found, err := updater.dispatcher.Get(s.t.Context(), mainBucket, key, dispatch.GetOptions{})
		require.NoError(s.t, err)
		reader := updater.dispatcher.OpenBody(s.t.Context(), found, object.Range{})
		defer reader.Close()
		stored, err := io.ReadAll(reader)
		require.NoError(s.t, err)
		require.Equal(s.t, body, stored)
		require.Equal(s.t, entry.GetETag(), found.Entry.GetETag())
	})
}
