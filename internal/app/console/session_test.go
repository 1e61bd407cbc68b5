package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestSessionsAreBoundedAndExpire(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var table sessionTable
		oldestToken, newestToken := table.addSession("key", "secret"), ""
		for range maxSessionCount {
			newestToken = table.addSession("key", "secret")
		}
		_, isFound := table.findSession(func(candidate string) bool { return candidate == oldestToken })
		require.False(t, isFound)
		_, isFound = table.findSession(func(candidate string) bool { return candidate == newestToken })
		require.True(t, isFound)
		time.Sleep(sessionLifetime)
		_, isFound = table.findSession(func(candidate string) bool { return candidate == newestToken })
		require.False(t, isFound)
	})
}
