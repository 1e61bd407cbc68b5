package simulation

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestGuestWithOldConfigReachesRecreatedPublicBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.setPublicRead(true))
		guest := s.newClientAs(dispatch.Options{}, rpc.Principal{AccessKey: s.createKey("other", adminapi.RightRead).AccessKey})
		listBucket := func() error {
			_, err := guest.dispatcher.List(s.t.Context(), mainBucket, dispatch.ListOptions{Limit: 1})
			return err
		}
		require.NoError(s.t, listBucket())
		require.NoError(s.t, s.setPublicRead(false))
		require.NoError(s.t, s.deleteBucket("e", s.partitionID))
		_, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		require.NoError(s.t, s.setPublicRead(true))
		time.Sleep(time.Second) // The nodes poll the directory.
		require.NoError(s.t, listBucket())
	})
}

func TestRecreatedBucketStartsAboveEveryPartition(t *testing.T) {
	runScenario(t, func(s *scenario) {
		started, err := s.startSplit("e", s.partitionID, "m", []string{"d", "e", "f"})
		require.NoError(s.t, err)
		s.waitForCondition("the split has settled", func() bool { return s.getConfig().GetSplitStep() == routing.SplitNone })
		var child *routing.Config
		for range 10 {
			child, err = s.proposeConfig("e", started.Split.ChildID, func(current *routing.Config, _ int64) (*routing.Config, error) { return current.CreateSuccessor(), nil })
			require.NoError(s.t, err)
		}
		require.NoError(s.t, s.deleteBucket("e", s.partitionID))
		recreated, err := s.createBucket("a", mainBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		require.Greater(s.t, recreated.Version, s.getMachine("e").getNode().Directory.GetConfig(child.PartitionID).Version)
	})
}

func TestBucketListNeedsSystemBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.cutOffFromDirectory("d")
		require.NoError(s.t, s.createSecondBucket(s.t.Context(), "e", "a", "b", "c"))
		buckets, err := s.newAdminVia("d").ListBuckets(s.t.Context())
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "the list is %v", buckets)
	})
}

func TestRefusedDeletionHasKnownOutcome(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos))
		err := s.runCommand("e", func(ctx context.Context, via *node.Node) error { return via.Admin.DeleteBucket(ctx, mainBucket) })
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
	})
}

func TestDeletionJoinsConcurrentDeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		held := s.network.holdMessages(matchRequests(wire.MethodScan), matchSender("d"))
		wait := startCall(func() error { return s.deleteBucket("d", s.partitionID) })
		s.waitForCapture(held)
		_, err := s.proposeConfig("e", s.partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
			return current.ChangeStatus(routing.StatusSealed), nil
		})
		require.NoError(s.t, err)
		held.releaseMessages()
		require.NoError(s.t, wait())
	})
}

// Another request of the same client learns of the new bucket between the token and the put.
func TestPutWithTokenOfDeletedBucketIsNotInvalid(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writer := s.newClientVia(time.Second)
		entry := dispatch.DescribeInlineBody([]byte("body"))
		entry.Key = testKey
		recreateBucket := sync.OnceValue(func() error {
			require.NoError(s.t, s.deleteBucket("e", s.partitionID))
			recreated, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
			require.NoError(s.t, err)
			writer.dispatcher.AdvanceConfig(recreated)
			return nil
		})
		_, err := writer.dispatcher.Write(s.t.Context(), mainBucket, &entry, []byte("body"), dispatch.WriteOptions{BeforeStore: recreateBucket})
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err), "%v", err)
	})
}
