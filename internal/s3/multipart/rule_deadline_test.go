package multipart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestRuleAbortsUploadAtMidnight(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		rules, err := lifecycle.Rules{{ID: "abort", AbortUploadDays: 1}}.Encode()
		require.NoError(f, err)
		require.NoError(f, f.node.Admin.UpdateSettings(f.Context(), testBucket, func(settings *routing.Settings) { settings.Lifecycle = rules }))
		time.Sleep(time.Second) // The simulated clock starts at a midnight.
		f.createUpload("clip", "content")
		sweep := f.createSweeper(f.Dispatcher, f.node.Store)
		sweep(time.Until(time.Now().Truncate(lifecycle.Day).Add(2*lifecycle.Day - time.Minute)))
		require.Equal(f, 1, f.countEntries(object.UploadPrefix))
		sweep(time.Minute)
		require.Zero(f, f.countEntries(object.UploadPrefix))
	})
}
