package multipart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// B1: the sweeper's node has not learned of the new rule, as after a pause or in the middle of a sweep.
func TestSweeperAbortsNoUploadUnderReplacedRules(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, references := f.createUpload("clip", "content")
		time.Sleep(time.Second) // The local copy receives the upload.
		outdatedConfigs := f.node.Directory.ListPartitions()
		rules, err := lifecycle.Rules{{ID: "keep", AbortUploadDays: 30}}.Encode()
		require.NoError(f, err)
		require.NoError(f, f.node.Admin.UpdateSettings(f.Context(), testBucket, func(settings *routing.Settings) { settings.Lifecycle = rules }))

		var offset time.Duration
		sweeper := NewSweeper(SweeperOptions{NodeID: "n1", Dispatcher: f.Dispatcher, Store: f.node.Store,
			ListPartitions: func() []*routing.Config { return outdatedConfigs },
			Clock:          func() time.Time { return time.Now().Add(offset) }, GetUptime: func() time.Duration { return offset }})
		for _, offset = range []time.Duration{0, DefaultExpiry + time.Hour} {
			sweeper.Sweep(f.Context())
		}

		_, err = f.Complete(f.Context(), upload.Name, references, CompleteOptions{})
		require.NoError(f, err)
		require.Equal(f, "content", f.readObject("clip"))
	})
}
