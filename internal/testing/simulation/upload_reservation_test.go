package simulation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
)

// uploadEnding is a Complete or Abort that runs in the background.
type uploadEnding struct {
	*upload
	attemptCount  atomic.Int32
	waitForResult func() error
}

// runUploadEndingScenarios runs script beside a Complete, and beside an Abort. Each of their attempts proposes after
// proposalDelay. script starts during the first attempt.
func runUploadEndingScenarios(t *testing.T, proposalDelay time.Duration, script func(*scenario, *uploadEnding)) {
	for name, isAbort := range map[string]bool{"complete": false, "abort": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				started, err := s.newClientVia(proposalDelay+dispatch.DefaultTimeout).startUpload(mainBucket, testKey, 100)
				require.NoError(s.t, err)
				ending, service := &uploadEnding{upload: started}, started.client.newUploadService()
				ctx := requester.WithWaitCheck(s.t.Context(), func(context.Context) error {
					ending.attemptCount.Add(1)
					time.Sleep(proposalDelay)
					return nil
				})
				if !isAbort {
					started.operation = new(started.client.beginWrite(started.write))
				}
				ending.waitForResult = startCall(func() error {
					if isAbort {
						return service.Abort(ctx, started.name)
					}
					_, err := service.Complete(ctx, started.name, started.references, multipart.CompleteOptions{Write: started.write.getOptions()})
					return err
				})
				s.waitForCondition("the first attempt", func() bool { return ending.attemptCount.Load() == 1 })
				script(s, ending)
				if !isAbort {
					require.NoError(s.t, started.completeUpload(started.client))
					s.requireRead(started.write.content)
				}
			})
		})
	}
}

// restartEnding rules out the first attempt of ending by a part, and waits for the second.
func (s *scenario) restartEnding(ending *uploadEnding) {
	require.NoError(s.t, ending.addUnusedPart())
	s.waitForCondition("the second attempt", func() bool { return ending.attemptCount.Load() == 2 })
}

// R6: a part leaves an unsettled record to its call for 3 s.
func TestPartWaitsForRunningEndOfUpload(t *testing.T) {
	runUploadEndingScenarios(t, 2*time.Second, func(s *scenario, ending *uploadEnding) {
		require.ErrorIs(s.t, ending.addUnusedPart(), multipart.ErrNoSuchUpload)
		require.NoError(s.t, ending.waitForResult())
		require.EqualValues(s.t, 1, ending.attemptCount.Load())
	})
}

// R6: a part restarts a slower call only once.
func TestPartWaitsForReservedUploadRecord(t *testing.T) {
	runUploadEndingScenarios(t, 4*time.Second, func(s *scenario, ending *uploadEnding) {
		s.restartEnding(ending)
		require.ErrorIs(s.t, ending.addUnusedPart(), multipart.ErrNoSuchUpload)
		require.NoError(s.t, ending.waitForResult())
		require.EqualValues(s.t, 2, ending.attemptCount.Load())
	})
}

// R6: a reserved record is unsettled, so the part's rewrite stores the proposal that a quorum has accepted on it.
func TestPartIsRefusedAfterAcceptedEndOfReservedUpload(t *testing.T) {
	runUploadEndingScenarios(t, 4*time.Second, func(s *scenario, ending *uploadEnding) {
		s.restartEnding(ending)
		s.leaveEndAccepted(ending.upload, ending.waitForResult)
		require.ErrorIs(s.t, ending.addUnusedPart(), multipart.ErrNoSuchUpload)
	})
}
