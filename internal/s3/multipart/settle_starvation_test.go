package multipart

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const starvedUploadTitle = "Other requests on an upload can starve its Complete or Abort"

// startRequestLoop repeats sendRequest until the result is called. It returns 5 ms after the first request has started.
func startRequestLoop(sendRequest func()) (stop func()) {
	var isStopped atomic.Bool
	var loop sync.WaitGroup
	loop.Go(func() {
		for !isStopped.Load() {
			sendRequest()
		}
	})
	time.Sleep(5 * time.Millisecond)
	return func() { isStopped.Store(true); loop.Wait() }
}

// createS3Context returns a context that allows four wait checks, as an S3 request does. Each takes 100 ms.
func (f *fixture) createS3Context() context.Context {
	checkCount := 0
	return requester.WithWaitCheck(f.Context(), func(context.Context) error {
		if checkCount++; checkCount > 4 {
			return errors.New("the request exceeded 4 wait checks")
		}
		time.Sleep(100 * time.Millisecond)
		return nil
	})
}

// createSlowOptions returns the options of a Complete that needs duration to check its parts.
func createSlowOptions(duration time.Duration) CompleteOptions {
	return CompleteOptions{Finalize: func(*Upload, []Part) ([]object.Attribute, error) {
		time.Sleep(duration)
		return nil, nil
	}}
}

func TestRefusedCompletesDoNotStarveCompleteOrAbort(t *testing.T) {
	for name, isAbort := range map[string]bool{"complete": false, "abort": true} {
		t.Run(name, func(t *testing.T) {
			var err error
			runWithCluster(t, func(f *fixture) {
				upload, parts := f.createUpload("key", "a")
				f.putObject("key", "existing", blind.Write)
				ifAbsent := createSlowOptions(10 * time.Millisecond)
				ifAbsent.Write.Condition.Kind = wire.IfAbsent
				defer startRequestLoop(func() {
					if _, err := f.Complete(f.Context(), upload.Name, parts, ifAbsent); wire.GetCode(err) != wire.CodePreconditionFailed {
						time.Sleep(10 * time.Millisecond) // The upload has ended, so Finalize no longer advances the clock.
					}
				})()
				if isAbort {
					err = f.Abort(f.createS3Context(), upload.Name)
				} else {
					_, err = f.Complete(f.createS3Context(), upload.Name, parts, blind)
				}
			})
			require.NoError(t, err)
		})
	}
}

// completeDuringParts returns the result of a Complete that needs duration to check its parts, beside a stream of other parts.
func completeDuringParts(t *testing.T, duration time.Duration) (err error) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a")
		defer startRequestLoop(func() {
			if _, err := f.addPart(upload, 2, "b"); err != nil {
				assert.ErrorIs(f, err, ErrNoSuchUpload)
			}
			time.Sleep(100 * time.Millisecond)
		})()
		_, err = f.Complete(f.createS3Context(), upload.Name, parts, createSlowOptions(duration))
	})
	return err
}

func TestPartsDoNotStarveSlowComplete(t *testing.T) {
	require.NoError(t, completeDuringParts(t, proposalTimeout+time.Second))
	require.NoError(t, completeDuringParts(t, 4*proposalTimeout))
}

func TestPartsDoNotStarveCompleteThatOutlastsReservation(t *testing.T) {
	err := completeDuringParts(t, maxReservationDuration+2*time.Second)
	knownbug.ExpectFailure(t, starvedUploadTitle, func(t require.TestingT) { require.NoError(t, err) })
}

func TestPartSettlesAbandonedReservation(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, _ := f.createUpload("key", "a")
		reserved, err := f.rewriteOpenRecord(f.Context(), upload, object.EncodeUploadReservation(maxReservationDuration), false)
		require.NoError(f, err)
		require.Equal(f, wire.WriteTombstone, wire.GetWriteKind(&reserved.record), "an Abort must succeed on full disks")
		time.Sleep(maxReservationDuration)
		startedAt := time.Now()
		_, err = f.addPart(upload, 2, "b")
		require.NoError(f, err)
		require.Less(f, time.Since(startedAt), proposalTimeout+time.Second)
		current, err := f.GetUpload(f.Context(), upload.Name)
		require.NoError(f, err)
		require.True(f, current.isSettled())
	})
}
