package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestHistoryStartAdvancesOnlyIfRuleThatExpiresVersionsIsRemoved(t *testing.T) {
	now, expiring := time.Unix(1e9, 0), lifecycle.Rule{Prefix: "logs/", NoncurrentDays: 5}
	createSettings := func(rules ...lifecycle.Rule) *routing.Settings {
		encoded, err := lifecycle.Rules(rules).Encode()
		require.NoError(t, err)
		return &routing.Settings{Versioning: routing.VersioningEnabled, Lifecycle: encoded, HistoryStart: 1}
	}
	require.Zero(t, computeHistoryStart(new(routing.Settings), new(routing.Settings), now))
	require.Equal(t, now.UnixNano(), computeHistoryStart(new(routing.Settings), createSettings(), now))
	require.EqualValues(t, 1, computeHistoryStart(createSettings(expiring), createSettings(lifecycle.Rule{ExpirationDays: 1}, expiring), now))
	require.EqualValues(t, 1, computeHistoryStart(createSettings(lifecycle.Rule{ExpirationDays: 1}), createSettings(), now))
	require.Equal(t, now.Add(-5*lifecycle.Day).UnixNano(), computeHistoryStart(createSettings(expiring), createSettings(), now))
}
