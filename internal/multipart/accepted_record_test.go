package multipart

import (
	"crypto/md5"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/paxos"
	"github.com/reelhouse/reelstore/internal/wire"
)

const acceptedRecordIssue = "A Complete or Abort that a crash interrupted can take effect at the upload's next Complete"

// acceptRecord leaves record accepted as the successor of upload's, but not stored (R7).
func (f *fixture) acceptRecord(upload *Upload, record object.Entry) {
	config, err := f.node.Dispatcher.GetConfig(f.Context(), testBucket)
	require.NoError(f, err)
	base := upload.record.Version.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch)
	record.Version, record.WriterID = base.GetSuccessor(), 1
	_, _, err = f.node.Replicas.GetReplica(config.PartitionID).VoteOnInstance(&wire.InstancePaxosRequest{Fence: wire.NewFence(config),
		Key: record.Key, Base: base, Ballot: paxos.Ballot{ConfigVersion: config.Version, Nonce: 1}, Value: &record}, nil)
	require.NoError(f, err)
	time.Sleep(2 * time.Second) // The feed carries the value to the other sources.
}

// acceptBlindDecision leaves the decision of an unconditional Complete with one part accepted.
func (f *fixture) acceptBlindDecision(upload *Upload, part PartReference) {
	entry, err := f.assembleEntry(f.Context(), upload, []PartReference{part}, blind)
	require.NoError(f, err)
	entry.MD5 = md5.Sum(part.MD5[:])
	token, err := f.Dispatcher.CreateToken(f.Context(), testBucket, entry, blind.Write)
	require.NoError(f, err)
	f.acceptRecord(upload, upload.createDecidedRecord(entry, token))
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
				content := f.readObject("key")
				knownbug.ExpectFailure(f.T, acceptedRecordIssue, func(t require.TestingT) { require.Equal(t, "a", content) })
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
					f.acceptRecord(upload, upload.createTombstone())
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
				knownbug.ExpectFailure(f.T, acceptedRecordIssue, func(t require.TestingT) { require.NoError(t, err) })
				require.Equal(f, "corrected", f.readObject("key"))
			})
		})
	}
}
