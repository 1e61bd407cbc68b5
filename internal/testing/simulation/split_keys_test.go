package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The scripts in this file check which rows follow a split (R15), and how clients find them (R16).

func TestUploadInProgressFollowsItsKey(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		gateway := s.newClientVia(time.Second)
		var uploads []*upload
		for _, key := range []string{lowerKey, splitPoint, testKey} {
			started, err := gateway.startUpload(mainBucket, key, 100)
			require.NoError(s.t, err)
			uploads = append(uploads, started)
		}
		s.completeSplit(splitPoint, childSourceNames)
		s.healCluster()
		time.Sleep(maxChunkRetention)
		for _, started := range uploads {
			require.NoError(s.t, started.completeUpload(gateway))
			actual, err := gateway.getObject(mainBucket, started.write.key, dispatch.GetOptions{})
			require.NoError(s.t, err)
			require.Same(s.t, started.write.content, actual)
		}
	})
}

// The upload stalls for longer than its chunks last without renewals, while the child's sources have copied them.
func TestUnpinnedChunksFollowSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		w, writer := s.newLargePut(), s.newClientVia(3*time.Second)
		body, waitForUpload := s.startStalledUpload(writer, w)
		_, block := s.stopSplitBefore(routing.SplitJoint)
		time.Sleep(maxChunkRetention)
		block.releaseMessages()
		s.waitForSplitStep(routing.SplitNone)
		_, err := body.Write(w.content.body[object.ChunkSize:])
		require.NoError(s.t, errors.Join(err, body.Close()))
		entry, err := waitForUpload()
		require.NoError(s.t, err)
		entry.Key = w.key
		operation := writer.beginWrite(w)
		_, err = writer.dispatcher.Write(s.t.Context(), mainBucket, &entry, nil, dispatch.WriteOptions{})
		writer.endOperation(operation, err)
		require.NoError(s.t, err)
		s.requireRead(w.content)
	})
}

// The parent's next split would otherwise copy them as unpinned chunks.
func TestParentFreesChunksOfChildAtOnce(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		w := s.newLargePut()
		s.writeOn(w, "a", "b", "c")
		s.completeSplit(splitPoint, "ijk")
		s.healCluster()
		s.waitForCondition("the parent has freed the chunks", func() bool { return s.sumUnreferencedBytes("a", "b", "c") == 0 })
		s.requireRead(w.content)
	})
}

func TestChildCopiesNeitherChunksNorHistoryOfParent(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		lower := s.newPut(lowerKey)
		lower.isChunked = true
		s.writeOn(lower, "a", "b", "c")
		childID, _ := s.stopSplitBefore(routing.SplitCommitted)
		require.Zero(s.t, s.sumUnreferencedBytes("i", "j", "k"))
		rows, _, err := s.getMachine("j").getNode().Store.Scan(s.getPartitionReplica("j", childID).GetSourceID(), storage.ScanOptions{IncludeHidden: true})
		require.NoError(s.t, err)
		require.Empty(s.t, rows)
	})
}

// R7: the parent's acceptors have chosen a value that no source has committed.
func TestChosenConditionalWriteFollowsSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		chosen := s.newCreate()
		resolution := s.writeUncommitted(chosen)
		s.completeSplit(splitPoint, childSourceNames)
		resolution.releaseMessages()
		err := s.newClientVia(time.Second).writeObject(s.newCreate())
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		s.requireRead(chosen.content)
	})
}

// requireListing requires that pages of every size add up to expected, for a client that has cached only known.
func (s *scenario) requireListing(known *routing.Config, options dispatch.ListOptions, expected ...string) {
	s.t.Helper()
	for limit := 1; limit <= len(expected)+1; limit++ {
		lister, page := s.newClientVia(time.Second), options
		lister.dispatcher.AdvanceConfig(known)
		var keys []string
		for isTruncated := true; isTruncated && len(keys) <= len(expected); {
			page.Limit = limit
			reply, err := lister.dispatcher.List(s.t.Context(), mainBucket, page)
			require.NoError(s.t, err)
			require.Len(s.t, reply.Items, min(limit, len(expected)-len(keys)), "the page of %+v", page)
			for _, item := range reply.Items {
				keys, page.StartAfter = append(keys, item.Key), item.Key
			}
			isTruncated = reply.IsTruncated
			require.Equal(s.t, len(keys) < len(expected), isTruncated, "the page of %+v", page)
		}
		require.Equal(s.t, expected, keys, "the pages of %+v", page)
	}
}

func TestListingCrossesSplitPoint(t *testing.T) {
	const point = "p/m"
	for name, keys := range map[string][]string{"prefix on both sides": {"a", "p/a", point, "p/z", "q"}, "prefix at the point only": {"a", point, "q"}} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				for _, key := range keys {
					s.writeOn(s.newPut(key), "a", "b")
				}
				unsplit, commit := s.getConfig(), s.network.rejectMessages(matchSplitProposal(routing.SplitCommitted))
				requireListings := func() {
					s.requireListing(unsplit, dispatch.ListOptions{}, keys...)
					s.requireListing(unsplit, dispatch.ListOptions{Delimiter: "/"}, "a", "p/", "q")
					s.requireListing(unsplit, dispatch.ListOptions{Prefix: "p/"}, keys[1:len(keys)-1]...)
					s.requireListing(unsplit, dispatch.ListOptions{StartAfter: "p/b", Delimiter: "/"}, "q")
				}
				s.beginSplit(point, childSourceNames)
				s.waitForCapture(commit)
				requireListings()
				s.healCluster()
				requireListings()
			})
		})
	}
}

// b and c keep the joint config, and with it a quorum for the lower keys, while the child takes a write.
func TestPageOfJointParentStopsAtSplitPoint(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.writeOn(s.newPut(lowerKey), "b", "c")
		s.putOn("b", "c")
		_, commit := s.holdSplitCommit()
		s.hideConfigsFrom("b", "c")
		commit.releaseMessages()
		s.waitForSplitStep(routing.SplitCommitted)
		s.crashMachines("a")
		require.NoError(s.t, s.newClientVia(time.Second, "j").writeObject(write{bucket: mainBucket, key: testKey}))
		require.Equal(s.t, routing.SplitJoint, s.getReplica("b").GetConfig().GetSplitStep())
		lister := s.newClientVia(time.Second)
		lister.dispatcher.AdvanceConfig(s.getReplica("b").GetConfig())
		items, err := lister.listObjects(mainBucket, dispatch.ListOptions{})
		require.NoError(s.t, err)
		require.Len(s.t, items, 1)
	})
}

// The split has committed and cannot settle, so a and b still hold a key that the child has deleted.
func TestLeftoverRowsAreNeitherServedNorCopied(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.writeOn(s.newPut(lowerKey), "a", "b")
		leftover, unsplit := s.putOn("a", "b"), s.getConfig()
		s.stopSplitBefore(routing.SplitNone)
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(write{bucket: mainBucket, key: testKey}))
		s.requireHolder("a", leftover)
		s.requireListing(unsplit, dispatch.ListOptions{}, lowerKey)
		stale := s.newClientVia(time.Second)
		stale.dispatcher.AdvanceConfig(unsplit)
		actual, err := stale.getObject(mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.Nil(s.t, actual)

		// The fence refuses the key even to a coordinator that has not checked it.
		parent := s.getConfig()
		answer := s.getMachine("a").getNode().Replicas.AnswerQuery(&wire.VersionQuery{Fence: wire.NewFence(parent), Key: testKey})
		require.Equal(s.t, wire.CodeInvalid, answer.Code)
		err = s.getReplica("c").Apply(parent.Version, replica.Item{Entry: &object.Entry{Key: testKey, Version: object.Version{Timestamp: 1}, IsTombstone: true}})
		require.Equal(s.t, wire.CodeInvalid, wire.GetCode(err), "%v", err)

		require.NoError(s.t, s.syncCopy("c", "a"))
		s.movePartitionSource(s.partitionID, "b", "d")
		for _, name := range []string{"c", "d"} {
			require.True(s.t, s.isLiveOn(name, lowerKey))
			require.False(s.t, s.isLiveOn(name, testKey))
		}
		s.healCluster()
	})
}

// The write is admitted under the unsplit config, and its entry reaches the other sources after the split has settled.
func TestRestartedWriteFollowsItsKey(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		w, writer := s.newPut(testKey), s.newClientVia(3*time.Second, "a")
		delayed := s.network.holdMessages(matchValues(), matchBucket(s.partitionID))
		waitForWrite := startCall(func() error { return writer.writeObject(w) })
		s.waitForCapture(delayed)
		s.completeSplit(splitPoint, childSourceNames)
		s.removeFaults()
		require.NoError(s.t, waitForWrite())
		s.requireRead(w.content)
	})
}

// No source checks the key of a chunk, so only its coordinator keeps it from the parent.
func TestRestartedOperationStopsAtEndOfInterval(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		unsplit, body := s.getConfig(), []byte("body")
		s.completeSplit(splitPoint, childSourceNames)
		s.healCluster()
		err := s.runCommand("a", func(ctx context.Context, running *node.Node) error {
			request := &wire.PutChunkRequest{Key: testKey, Chunk: object.ChunkID{Blob: object.BlobID{1}}, Checksum: object.ComputeChecksum(body)}
			return running.Reconfigurer.Coordinator.WriteChunk(ctx, unsplit, request, body, nil, func() {})
		})
		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(err), "%v", err)
		require.Zero(s.t, s.sumUnreferencedBytes("a", "b", "c"))
	})
}

func TestParentRedirectsStaleClientToChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		unsplit, childID := s.getConfig(), s.completeSplit(splitPoint, childSourceNames)
		s.healCluster()
		status := wire.GetStatus(s.readWithKey(accessKeyID, "a", unsplit))
		require.Equal(s.t, wire.CodeRedirect, status.Code)
		require.Equal(s.t, childID, status.Config.PartitionID)
	})
}

// The old bucket's child has a higher version than any config of the new bucket.
func TestRecreatedBucketReplacesCachedChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		childID := s.completeSplit(splitPoint, childSourceNames)
		for range 20 {
			s.advanceVersion(childID)
		}
		child, cached := s.getOwner(testKey), s.newClientVia(3*time.Second)
		cached.dispatcher.AdvanceConfig(child)
		require.NoError(s.t, s.deleteBucket("e", s.partitionID))
		recreated, err := s.createBucket("e", mainBucket, []string{"a", "d", "i"})
		require.NoError(s.t, err)
		require.Greater(s.t, recreated.Version, child.Version)
		s.partitionID = recreated.PartitionID
		s.waitForCondition("a has the first config", func() bool { return s.getReplica("a") != nil }) // A creation waits for a majority only.
		expected := s.putOn("a", "d")
		actual, err := cached.getObject(mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.Same(s.t, expected, actual)

		cached.dispatcher.AdvanceConfig(child) // A late reply.
		state, err := cached.dispatcher.GetState(s.t.Context(), mainBucket)
		require.NoError(s.t, err)
		require.Equal(s.t, recreated.PartitionID, state.PartitionID)
		s.healCluster()
	})
}
