package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/restore"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The newer write follows the restore's listing, in a child partition, and its coordinator's clock is an hour slow.
func TestRestoreKeepsWriteThatFollowsItsListing(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.changeVersioning(routing.VersioningEnabled)
		writeText := func(key, text string) {
			entry := dispatch.DescribeInlineBody([]byte(text))
			entry.Key = key
			_, err := s.newClientVia(dispatch.DefaultTimeout).dispatcher.Write(context.Background(), mainBucket, &entry, []byte(text), dispatch.WriteOptions{})
			require.NoError(t, err)
		}
		job := restore.Restore{Dispatcher: s.newClientVia(stepTimeout).dispatcher, Bucket: mainBucket}
		for _, text := range []string{"good", "bad"} {
			job.At = time.Now()
			time.Sleep(time.Second)
			writeText(lowerKey, text)
			writeText(testKey, text)
		}
		s.changeVersioning(routing.VersioningEnabled)
		job.StateVersion = s.getConfig().StateVersion
		changes := s.network.holdMessages(matchRequests(wire.MethodChangeVersion))
		var counts restore.Counts
		waitForRestore := startCall(func() (err error) {
			counts, err = job.Run(context.Background(), func(restore.Counts) {})
			return err
		})
		s.waitForCapture(changes)
		s.completeSplit(splitPoint, "dei")
		for _, name := range []string{"d", "e", "i"} {
			s.getMachine(name).clockOffset.Store(int64(-time.Hour))
		}
		writeText(testKey, "newer")
		changes.releaseMessages()
		require.NoError(t, waitForRestore())
		require.Equal(t, restore.Counts{RestoredCount: 1, SkippedCount: 1}, counts)
		time.Sleep(observationTime)
		var bodies []string
		for item, err := range job.Dispatcher.IterateVersions(context.Background(), mainBucket, dispatch.ListOptions{}) {
			require.NoError(t, err)
			found, err := job.Dispatcher.GetVersion(context.Background(), mainBucket, item.Key, wire.VersionSelector{ID: item.VersionState.ID}, dispatch.GetOptions{})
			require.NoError(t, err)
			bodies = append(bodies, string(found.Body))
		}
		require.Equal(t, []string{"good", "bad", "good", "newer", "bad", "good"}, bodies)
	})
}

// The start of a restore changes the bucket's state, and so starts a sweep. That rewrites the heads of both keys.
func TestExpiryDoesNotDecideWhatRestoreSkips(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		dispatcher := s.newClientVia(stepTimeout).dispatcher
		writeEmptyObjects := func(keys ...string) {
			for _, key := range keys {
				entry := dispatch.DescribeInlineBody(nil)
				entry.Key = key
				_, err := dispatcher.Write(context.Background(), mainBucket, &entry, nil, dispatch.WriteOptions{})
				require.NoError(t, err)
			}
		}
		writeEmptyObjects(lowerKey, testKey, lowerKey, testKey)
		s.advanceClocks(10 * lifecycle.Day)
		writeEmptyObjects(lowerKey, testKey)
		s.setRules(lifecycle.Rule{NoncurrentDays: 5})
		job := restore.Restore{Dispatcher: dispatcher, Bucket: mainBucket, At: time.Now().Add(lifecycle.Day), StateVersion: s.getConfig().StateVersion}
		writeEmptyObjects(lowerKey)
		require.NoError(t, s.sweepOn("a"))
		require.Equal(t, 3, s.countArchiveRows("a"))
		counts, err := job.Run(context.Background(), func(restore.Counts) {})
		require.NoError(t, err)
		require.Equal(t, restore.Counts{RestoredCount: 1, SkippedCount: 1}, counts)
	})
}
