package multipart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/wire"
)

// completeDuringUpdates runs a Complete whose first 100 attempts each lose to a conditional write of the key.
func (f *fixture) completeDuringUpdates(upload *Upload, parts []PartReference) error {
	f.putObject(upload.Key, "old", blind.Write)
	updateCount := 0
	service := &Service{Clock: f.Clock, Dispatcher: &racingDispatcher{f.Dispatcher, func() {
		if updateCount++; updateCount <= 100 {
			f.putObject(upload.Key, "updated", dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfPresent}})
			time.Sleep(500 * time.Millisecond)
		}
	}}}
	_, err := service.Complete(f.Context(), upload.Name, parts, blind)
	return err
}

func TestStarvedCompleteIsRefusedAndKeepsParts(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a", "b")
		err := f.completeDuringUpdates(upload, parts)
		require.Equal(f, wire.CodeOverloaded, wire.GetCode(err), "%v", err)
		require.Equal(f, "updated", f.readObject("key"))
		_, err = f.Complete(f.Context(), upload.Name, parts, blind)
		require.NoError(f, err)
		require.Equal(f, "ab", f.readObject("key"))
	})
}

func TestUnconditionalCompleteSucceedsDuringConditionalWrites(t *testing.T) {
	var err error
	runWithCluster(t, func(f *fixture) { err = f.completeDuringUpdates(f.createUpload("key", "a", "b")) })
	knownbug.ExpectFailure(t, "Conditional writes can starve a Complete", func(t require.TestingT) { require.NoError(t, err) })
}
