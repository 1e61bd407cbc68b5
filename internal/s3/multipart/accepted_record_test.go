package multipart

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// acceptRecord leaves record accepted as the successor of upload's, but not stored (R7).
func (f *fixture) acceptRecord(upload *Upload, record object.Entry) {
	synctest.Wait() // The accepting source must hold the chunks of record.
	config, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
	require.NoError(f, err)
	base := upload.record.Version.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch)
	record.Version, record.WriterID = base.GetSuccessor(), 1
	ballot := f.node.Replicas.Promises.DrawBallot(config.Version)
	reply, _, err := f.node.Replicas.GetReplica(config.PartitionID).VoteOnInstance(&wire.InstancePaxosRequest{Fence: wire.NewFence(config),
		Key: record.Key, Base: base, Ballot: ballot, Value: &record}, nil)
	require.NoError(f, err)
	require.Equal(f, ballot, reply.Acceptor.Accepted)
	time.Sleep(2 * time.Second) // The feed carries the value to the other sources.
}

// acceptingDispatcher leaves each decision or tombstone of upload's record accepted, as a coordinator does that crashes.
type acceptingDispatcher struct {
	Dispatcher
	fixture *fixture
	upload  Upload
}

func (d *acceptingDispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error) {
	if !entry.IsTombstone && state(entry.PartCount) == stateOpen {
		return d.Dispatcher.Write(ctx, bucket, entry, inline, options)
	}
	d.upload.record.Version = options.Condition.Version
	d.fixture.acceptRecord(&d.upload, *entry)
	return dispatch.WriteResult{}, errCrashed
}

func (f *fixture) createAcceptingService(upload *Upload) *Service {
	return &Service{Dispatcher: &acceptingDispatcher{f.Dispatcher, f, *upload}, Clock: f.Clock}
}

// acceptBlindDecision leaves the decision of an unconditional Complete with one part accepted.
func (f *fixture) acceptBlindDecision(upload *Upload, part PartReference) {
	_, err := f.createAcceptingService(upload).Complete(f.Context(), upload.Name, []PartReference{part}, blind)
	require.ErrorIs(f, err, errCrashed)
}

func TestPartReopensUploadWhoseAcceptedDecisionHasLost(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a")
		f.acceptBlindDecision(upload, parts[0])
		f.putObject("key", "first", blind.Write)
		f.putObject("key", "second", blind.Write)
		part, err := f.addPart(upload, 1, "corrected")
		require.NoError(f, err)
		_, err = f.Complete(f.Context(), upload.Name, []PartReference{part}, blind)
		require.NoError(f, err)
		require.Equal(f, "corrected", f.readObject("key"))
	})
}

func TestCompleteDoesNotUsePartThatIsReplacedBeforeItsDecision(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a")
		service := &Service{Clock: f.Clock, Dispatcher: &racingDispatcher{f.Dispatcher, func() {
			_, err := f.addPart(upload, 1, "corrected")
			require.NoError(f, err)
		}}}
		_, err := service.Complete(f.Context(), upload.Name, parts, blind)
		require.ErrorIs(f, err, ErrInvalidPart)
	})
}

func TestPartDoesNotRewriteRecordOfNewUpload(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		created, _ := f.createUpload("key", "a", "b")
		current, err := f.GetUpload(f.Context(), created.Name)
		require.NoError(f, err)
		require.Equal(f, created.record.Version, current.record.Version)
	})
}

func TestCompleteAfterAcceptedDecisionFollowsEarlierPuts(t *testing.T) {
	for name, options := range map[string]CompleteOptions{"blind": blind, "conditional": {Write: ifPresent}} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				upload, parts := f.createUpload("key", "a")
				f.acceptBlindDecision(upload, parts[0])
				f.putObject("key", "first", blind.Write)
				f.putObject("key", "second", blind.Write)
				_, err := f.GetUpload(f.Context(), upload.Name)
				require.NoError(f, err)
				_, err = f.Complete(f.Context(), upload.Name, parts, options)
				require.NoError(f, err)
				require.Equal(f, "a", f.readObject("key"))
			})
		})
	}
}

// The interrupted request may take effect before the part, which is then refused, but not after its acknowledgement.
func TestAcceptedRecordDoesNotDiscardLaterPart(t *testing.T) {
	for name, isAbort := range map[string]bool{"complete": false, "abort": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				upload, parts := f.createUpload("key", "a")
				contentIfEnded := "a"
				if isAbort {
					contentIfEnded = absent
					require.ErrorIs(f, f.createAcceptingService(upload).Abort(f.Context(), upload.Name), errCrashed)
				} else {
					f.acceptBlindDecision(upload, parts[0])
				}
				part, err := f.addPart(upload, 1, "corrected")
				if err != nil {
					require.ErrorIs(f, err, ErrNoSuchUpload)
					require.Equal(f, contentIfEnded, f.readObject("key"))
					return
				}
				_, err = f.Complete(f.Context(), upload.Name, []PartReference{part}, blind)
				require.NoError(f, err)
				require.Equal(f, "corrected", f.readObject("key"))
			})
		})
	}
}

func TestListPartsDoesNotShowUploadWhoseInterruptedAbortWins(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		upload, parts := f.createUpload("key", "a")
		require.ErrorIs(f, f.createAcceptingService(upload).Abort(f.Context(), upload.Name), errCrashed)
		current, err := f.GetUpload(f.Context(), upload.Name)
		if err == nil {
			_, _, err = f.ListParts(f.Context(), current, 0, 10)
		}
		_, completeErr := f.Complete(f.Context(), upload.Name, parts, blind)
		require.ErrorIs(f, completeErr, ErrNoSuchUpload)
		require.ErrorIs(f, err, ErrNoSuchUpload)
	})
}
