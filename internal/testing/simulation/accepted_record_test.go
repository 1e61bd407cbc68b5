package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// isEndOfUpload reports whether entry is the decision or the tombstone of an upload's record.
func isEndOfUpload(entry *object.Entry) bool {
	return strings.HasPrefix(entry.Key, object.UploadPrefix) && (entry.IsTombstone || entry.PartCount == object.DecidedUploadState)
}

// interruptUpload starts an upload of testKey, and leaves the record that call proposes accepted but not stored.
func (s *scenario) interruptUpload(call func(*upload, *client) error) *upload {
	started, err := s.newClientVia(dispatch.DefaultTimeout).startUpload(mainBucket, testKey, 100)
	require.NoError(s.t, err)
	s.leaveEndAccepted(started, func() error { return call(started, s.newClientVia(time.Second, "a")) })
	return started
}

// leaveEndAccepted leaves the record of started that call proposes accepted but not stored.
func (s *scenario) leaveEndAccepted(started *upload, call func() error) {
	acceptReplies := s.network.dropMessages(func(m *message) bool {
		request, isPaxos := m.decodeRequest().(*wire.InstancePaxosRequest)
		return isPaxos && m.response != nil && request.Value != nil && isEndOfUpload(request.Value)
	})
	require.Error(s.t, call())
	require.True(s.t, acceptReplies.hasCaptured())
	time.Sleep(dispatch.DefaultTimeout) // The coordinator gives up.
	acceptReplies.releaseMessages()
	_, err := started.client.newUploadService().GetUpload(s.t.Context(), started.name)
	require.NoError(s.t, err)
}

// R6: a quorum has accepted the record, so the part's rewrite stores it.
func TestPartIsRefusedAfterAcceptedEndOfUpload(t *testing.T) {
	for name, call := range map[string]func(*upload, *client) error{"complete": (*upload).completeUpload, "abort": (*upload).abortUpload} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				started := s.interruptUpload(call)
				require.ErrorIs(s.t, started.addUnusedPart(), multipart.ErrNoSuchUpload)
				started.recordOutcome()
			})
		})
	}
}

// R6: the retry stores the first decision, whose token the puts have overtaken.
func TestRetriedCompleteFollowsPutsAfterAcceptedDecision(t *testing.T) {
	runScenario(t, func(s *scenario) {
		started := s.interruptUpload((*upload).completeUpload)
		for range 2 {
			require.NoError(s.t, started.client.writeObject(s.newPut(testKey)))
		}
		require.NoError(s.t, started.completeUpload(started.client))
		s.requireRead(started.write.content)
	})
}

// The unsettled record that precedes the tombstone has the space of a delete.
func TestAbortSucceedsBelowTheFloorOfWriteBacks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		started, err := s.newClientVia(time.Second).startUpload(mainBucket, "upload", 100)
		require.NoError(s.t, err)
		s.fillDisksBelowFloorOfWriteBacks("a", "b", "c")
		require.NoError(s.t, started.abortUpload(started.client))
	})
}
