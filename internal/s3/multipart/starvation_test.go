package multipart

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// completeDuringUpdates runs a Complete whose first 100 attempts each meet a conditional write of the key, at the step
// at which intercept makes it.
func (f *fixture) completeDuringUpdates(upload *Upload, parts []PartReference, intercept func(update func()) Dispatcher) error {
	f.putObject(upload.Key, "old", blind.Write)
	updateCount := 0
	service := &Service{Clock: f.Clock, Dispatcher: intercept(func() {
		if updateCount++; updateCount <= 100 {
			f.putObject(upload.Key, "updated", ifPresent)
			time.Sleep(500 * time.Millisecond)
		}
	})}
	_, err := service.Complete(f.Context(), upload.Name, parts, blind)
	return err
}

var ifPresent = dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfPresent}}

// Each attempt outlasts its priority.
func TestStarvedCompleteIsRefusedAndKeepsParts(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		err := f.completeDuringUpdates(upload, parts, func(update func()) Dispatcher { return &racingDispatcher{f.Dispatcher, update} })
		require.Equal(f, wire.CodeOverloaded, wire.GetCode(err), "%v", err)
		require.Equal(f, "updated", f.readObject("key"))
		_, err = f.Complete(f.Context(), upload.Name, parts, blind)
		require.NoError(f, err)
		require.Equal(f, "ab", f.readObject("key"))
	})
}

func TestCompleteThatOutlastsItsPrioritySucceeds(t *testing.T) {
	var err error
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		err = f.completeDuringUpdates(upload, parts, func(update func()) Dispatcher { return &racingDispatcher{f.Dispatcher, update} })
	})
	knownbug.ExpectFailure(t, "Conditional writes can starve a very slow write", func(t require.TestingT) { require.NoError(t, err) })
}

func TestUnconditionalCompleteSucceedsDuringConditionalWrites(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		require.NoError(f, f.completeDuringUpdates(upload, parts, func(update func()) Dispatcher { return &pausingDispatcher{f.Dispatcher, update} }))
	})
}

// startUpdates repeats conditional writes of key, each of which takes 10 ms, until the result is called.
func (f *fixture) startUpdates(key string) (stop func()) {
	f.putObject(key, "old", blind.Write)
	var isStopped atomic.Bool
	var updates sync.WaitGroup
	updates.Go(func() {
		options := ifPresent
		options.BeforeStore = func() error { time.Sleep(10 * time.Millisecond); return nil }
		for !isStopped.Load() {
			_, err := f.childNode.Dispatcher.Write(f.Context(), testBucket, &object.Entry{Key: key}, nil, options)
			assert.NoError(f, err)
		}
	})
	time.Sleep(105 * time.Millisecond)
	return func() { isStopped.Store(true); updates.Wait() }
}

func TestSlowBlindWritesSucceedDuringConditionalWrites(t *testing.T) {
	for _, name := range []string{"put", "Complete"} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				upload, parts := f.createUpload("key", "a", "b")
				defer f.startUpdates("key")()
				tokenCount := 0
				slow := dispatch.WriteOptions{BeforeStore: func() error { tokenCount++; time.Sleep(203 * time.Millisecond); return nil }}
				if name == "put" {
					f.putObject("key", "put", slow)
				} else {
					_, err := f.Complete(f.Context(), upload.Name, parts, CompleteOptions{Write: slow})
					require.NoError(f, err)
				}
				require.LessOrEqual(f, tokenCount, 3)
				startedAt := time.Now()
				f.putObject("key", "conditional", ifPresent)
				require.Less(f, time.Since(startedAt), 200*time.Millisecond, "the priority has ended")
			})
		})
	}
}
