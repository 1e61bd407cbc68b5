package simulation

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/restore"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// restoreFixture writes keys that the scenario's checker does not know, and restores them.
type restoreFixture struct {
	*scenario
	job restore.Restore
}

func newRestoreFixture(s *scenario) *restoreFixture {
	return &restoreFixture{s, restore.Restore{Dispatcher: s.newClientVia(stepTimeout).dispatcher, Bucket: mainBucket}}
}

// putText returns the selector of the new version.
func (f *restoreFixture) putText(key, text string) wire.VersionSelector {
	f.t.Helper()
	entry := dispatch.DescribeInlineBody([]byte(text))
	entry.Key = key
	result, err := f.job.Dispatcher.Write(f.t.Context(), mainBucket, &entry, []byte(text), dispatch.WriteOptions{NeedsVersion: true})
	require.NoError(f.t, err)
	time.Sleep(commitTime)
	return wire.VersionSelector{ID: result.Version}
}

func (f *restoreFixture) deleteKey(key string) {
	f.t.Helper()
	_, err := f.job.Dispatcher.Write(f.t.Context(), mainBucket, &object.Entry{Key: key, IsTombstone: true}, nil, dispatch.WriteOptions{})
	require.NoError(f.t, err)
	time.Sleep(commitTime)
}

func (f *restoreFixture) removeVersion(key string, selector wire.VersionSelector) {
	f.t.Helper()
	_, err := f.job.Dispatcher.RemoveSelectedVersion(f.t.Context(), mainBucket, key, selector, nil)
	require.NoError(f.t, err)
}

func (f *restoreFixture) tagVersion(key string, selector wire.VersionSelector) {
	f.t.Helper()
	_, err := f.job.Dispatcher.TagVersion(f.t.Context(), mainBucket, key, selector, "state=reviewed", nil)
	require.NoError(f.t, err)
}

// selectTime makes now the time to restore.
func (f *restoreFixture) selectTime() {
	time.Sleep(2 * time.Second)
	f.job.At = time.Now()
	time.Sleep(2 * time.Second)
}

func (f *restoreFixture) startRestore() {
	f.t.Helper()
	require.NoError(f.t, f.job.Check(f.t.Context()))
	require.NoError(f.t, f.job.Start(f.t.Context(), f.newAdminVia("e")))
}

func (f *restoreFixture) runRestore() (restore.Counts, error) {
	return f.job.Run(f.t.Context(), func(restore.Counts) {})
}

// requireTexts takes "" for an absent key.
func (f *restoreFixture) requireTexts(expected map[string]string) {
	f.t.Helper()
	actual := map[string]string{}
	for key := range expected {
		if found, err := f.job.Dispatcher.Get(f.t.Context(), mainBucket, key, dispatch.GetOptions{}); wire.GetCode(err) == wire.CodeNotFound {
			actual[key] = ""
		} else {
			require.NoError(f.t, err)
			actual[key] = string(found.Body)
		}
	}
	require.Equal(f.t, expected, actual)
}

func TestRestoreLeavesKeysThatWereReplacedWithoutVersioning(t *testing.T) {
	runScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		for _, key := range []string{"kept", "overwritten", "recreated", "restored"} {
			f.putText(key, "old")
		}
		f.selectTime()
		f.putText("added", "new")
		f.putText("overwritten", "new")
		f.deleteKey("recreated")
		s.changeVersioning(routing.VersioningEnabled)
		f.putText("recreated", "new")
		f.putText("restored", "new")
		f.startRestore()
		counts, err := f.runRestore()
		require.ErrorIs(s.t, err, restore.ErrIncomplete)
		require.ErrorContains(s.t, err, `"overwritten"`)
		require.Equal(s.t, restore.Counts{RestoredCount: 1, DeletedCount: 1, KeptCount: 1, UnknownCount: 2}, counts)
		f.requireTexts(map[string]string{"added": "", "kept": "old", "overwritten": "new", "recreated": "new", "restored": "old"})
	})
}

func TestRestoreReportsThatKeyMayHaveBeenDeletedWithoutVersioning(t *testing.T) {
	runScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		f.putText("deleted", "old")
		f.selectTime()
		f.deleteKey("deleted")
		s.changeVersioning(routing.VersioningEnabled)
		f.startRestore()
		_, err := f.runRestore()
		require.ErrorIs(s.t, err, restore.ErrIncomplete)
		f.job.At = time.Unix(0, s.getConfig().Settings.CreatedAt-1)
		_, err = f.runRestore()
		require.NoError(s.t, err, "the bucket had no keys before its creation")
	})
}

func TestRestoreDoesNotSubstituteOlderVersionForReplacedNullVersion(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		f.putText("replaced", "oldest")
		f.putText("tagged", "old")
		s.changeVersioning(routing.VersioningSuspended)
		f.putText("replaced", "old")
		f.selectTime()
		f.tagVersion("tagged", wire.VersionSelector{})
		f.putText("replaced", "new")
		f.putText("tagged", "new")
		s.changeVersioning(routing.VersioningEnabled)
		f.startRestore()
		_, err := f.runRestore()
		require.ErrorIs(s.t, err, restore.ErrIncomplete)
		f.requireTexts(map[string]string{"replaced": "new", "tagged": "old"})
	})
}

func TestRestoreLeavesKeyWhoseVersionHasExpired(t *testing.T) {
	for name, isRuleRemoved := range map[string]bool{"current rule": false, "removed rule": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				f := newRestoreFixture(s)
				s.advanceClocks(-10 * lifecycle.Day)
				s.changeVersioning(routing.VersioningEnabled)
				f.putText("logs/expired", "old")
				f.putText("other", "old")
				f.selectTime()
				f.job.At = f.job.At.Add(-10 * lifecycle.Day)
				f.putText("logs/expired", "new")
				f.putText("other", "new")
				s.advanceClocks(10 * lifecycle.Day)
				// The delete has the effect of an expiry, and does not depend on when a sweep runs.
				for item, err := range f.job.Dispatcher.IterateVersions(s.t.Context(), mainBucket, dispatch.ListOptions{Prefix: "logs/"}) {
					if require.NoError(s.t, err); !item.IsLatest {
						f.removeVersion(item.Key, wire.VersionSelector{ID: item.VersionState.ID})
					}
				}
				s.setRules(lifecycle.Rule{Prefix: "logs/", NoncurrentDays: 5})
				if isRuleRemoved {
					s.setRules()
				}
				f.startRestore()
				_, err := f.runRestore()
				require.ErrorIs(s.t, err, restore.ErrIncomplete)
				f.requireTexts(map[string]string{"logs/expired": "new", "other": "old"})
				if f.job.Prefix = "other"; !isRuleRemoved {
					_, err = f.runRestore()
					require.NoError(s.t, err)
				}
			})
		})
	}
}

func TestChangeOfNoncurrentVersionDoesNotMakeRestoreSkipKey(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		oldest := map[string]wire.VersionSelector{}
		keys := []string{"removed", "tagged", "written"}
		for _, key := range keys {
			oldest[key] = f.putText(key, "oldest")
			f.putText(key, "good")
		}
		f.selectTime()
		for _, key := range keys {
			f.deleteKey(key)
		}
		f.startRestore()
		f.removeVersion("removed", oldest["removed"])
		f.tagVersion("tagged", oldest["tagged"])
		f.putText("written", "newer")
		f.removeVersion("written", oldest["written"])
		_, err := f.runRestore()
		require.NoError(s.t, err)
		f.requireTexts(map[string]string{"removed": "good", "tagged": "good", "written": "newer"})
	})
}

func TestRestoreFailsIfItsVersionIsDeletedAfterListing(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		good := f.putText("key", "good")
		f.selectTime()
		f.putText("key", "bad")
		f.startRestore()
		f.removeVersion("key", good)
		_, err := f.job.Dispatcher.ChangeVersion(s.t.Context(), mainBucket,
			wire.ChangeVersionRequest{Key: "key", ID: good.ID, Action: wire.RestoreVersion, StateVersion: f.job.StateVersion})
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err))
	})
}

func TestRestoreRespectsQuota(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f, large := newRestoreFixture(s), strings.Repeat("x", 10_000)
		f.putText("large", large)
		f.selectTime()
		f.deleteKey("large")
		f.putText("added", "bad")
		s.setQuota(15_000, 0)
		f.startRestore()
		_, err := f.runRestore()
		require.Equal(s.t, wire.CodeQuotaExceeded, wire.GetCode(err))
		f.requireTexts(map[string]string{"added": "", "large": ""})
		s.setQuota(25_000, 0)
		_, err = f.runRestore()
		require.NoError(s.t, err)
		f.requireTexts(map[string]string{"large": large})
	})
}

func TestRestoreRepeatsFailedPage(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		f := newRestoreFixture(s)
		f.putText("key", "good")
		f.selectTime()
		f.putText("key", "bad")
		f.startRestore()
		var isOver atomic.Bool
		time.AfterFunc(stepTimeout*3/2, func() { isOver.Store(true) })
		s.network.rejectMessages(matchRequests(wire.MethodList), func(*message) bool { return !isOver.Load() })
		_, err := f.runRestore()
		require.NoError(s.t, err)
		f.requireTexts(map[string]string{"key": "good"})
	})
}

func TestStandbyAdoptsHistoryStart(t *testing.T) {
	runSitePair(t, func(p *sitePair) {
		p.origin.changeVersioning(routing.VersioningEnabled)
		p.addVersion(100)
		p.waitForCatchUp()
		expected := p.origin.getConfig().Settings.HistoryStart
		require.NotZero(p.t, expected)
		require.Equal(p.t, expected, p.standby.getConfig().Settings.HistoryStart)
	})
}

func TestHistoryStartIsNotStoredBeforeFinalization(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) {
		s.changeVersioning(routing.VersioningEnabled)
		require.Zero(s.t, s.getConfig().Settings.HistoryStart)
	})
}
