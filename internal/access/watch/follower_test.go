package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestOnlyIdleFollowerFreesRecentChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f follower
		isDelivered := func(key string, casCount uint64) bool {
			return len(f.removeRepeatedChanges([]wire.Change{{ListItem: wire.ListItem{Key: key, Version: object.Version{CASCount: casCount}}}})) == 1
		}
		require.True(t, isDelivered("key", 1))
		require.True(t, isDelivered("other", 1))
		require.True(t, isDelivered("key", 2))
		for range 4 {
			time.Sleep(maxRecentIdleTime / 2)
			f.removeRepeatedChanges(nil)
			require.False(t, isDelivered("key", 2))
		}
		time.Sleep(maxRecentIdleTime + time.Second)
		f.removeRepeatedChanges(nil)
		require.Zero(t, f.recent)
	})
}
