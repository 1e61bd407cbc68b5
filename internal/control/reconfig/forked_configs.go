package reconfig

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A node that was restored with its memory can vote twice in R2, which forks a partition's configs into two branches.
// The branch with the higher version replaces the other, whose sources merge their entries into it (R10).

// comparedConfigCount is the number of a removed source's last configs that are compared with the new set's history.
const comparedConfigCount = 16

// ConfigForkMessage is logged before the proposal that orders two branches.
const ConfigForkMessage = "two configs have one version, as after the restore of a machine with its memory; proposing a successor that replaces both"

// raiseForkedVersion orders two branches that have the same version. ConfirmFork is true on only one of them.
func (t *task) raiseForkedVersion(ctx context.Context) (time.Duration, error) {
	if isForked, err := t.Directory.ConfirmFork(ctx, t.config); !isForked {
		return minRetryDelay, err
	}
	t.Logger.Error(ConfigForkMessage, "config", t.config.String())
	return t.proposeSuccessor(ctx, t.config.CreateSuccessor())
}

// raiseForkedSystemVersion is raiseForkedVersion for the system bucket. It runs on a node whose restore is proven.
func (r *Reconfigurer) raiseForkedSystemVersion(ctx context.Context) error {
	// Two forced recoveries can share a version too, and neither may replace the other.
	for !r.Directory.GetSystemConfig().WasForced() && r.Directory.SurveySystemFork(ctx) {
		r.Logger.Error(ConfigForkMessage, "config", r.Directory.GetSystemConfig().String())
		if _, err := r.RaiseVersion(ctx, routing.SystemBucketID); err != nil {
			return err
		}
	}
	return nil
}

// RaiseVersion has an unchanged successor of the partition's config chosen.
func (r *Reconfigurer) RaiseVersion(ctx context.Context, partitionID routing.PartitionID) (*routing.Config, error) {
	return r.Propose(ctx, partitionID, func(current *routing.Config) (*routing.Config, error) { return current.CreateSuccessor(), nil })
}

// isOnOtherBranch reports whether the removed source sourceID has a config in its history that differs from that of the
// same version on the new set of config. It is false for a source that a forced recovery has abandoned.
func (r *Reconfigurer) isOnOtherBranch(ctx context.Context, config *routing.Config, sourceID routing.SourceID) (bool, error) {
	history, err := r.Replicas.IterateHistory(sourceID)
	own := map[string]*routing.Config{}
	var oldest, forced *routing.Config // forced is the first config since the last forced recovery, or nil.
	for earlier := range history {
		if earlier.PartitionID != config.PartitionID {
			break
		} else if config.WasForcedSince(earlier) {
			forced = oldest
			break
		}
		if oldest = earlier; len(own) < comparedConfigCount {
			own[replica.FormatHistoryKey(earlier.Version)] = earlier
		}
	}
	if err != nil || len(own) == 0 {
		return false, err
	}
	isForked, _, err := r.compareWithNewSet(ctx, config, own)
	if !isForked || forced == nil {
		return isForked, err
	}
	// Two forced recoveries by an earlier release can share an epoch. Then the branches do not share forced.
	isDifferent, isFound, err := r.compareWithNewSet(ctx, config, map[string]*routing.Config{replica.FormatHistoryKey(forced.Version): forced})
	return isFound && !isDifferent, err
}

// compareWithNewSet fetches the history keys of own from the new set of config, and returns the result of compareHistories.
func (r *Reconfigurer) compareWithNewSet(ctx context.Context, config *routing.Config, own map[string]*routing.Config) (isForked, isComplete bool, err error) {
	newSet := config.GetNewSet()
	_, err = peer.Gather(ctx, r.Caller, peer.Request{Config: config, Targets: newSet, Method: wire.MethodFetch, Timeout: peer.DefaultTimeout,
		Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: slices.Sorted(maps.Keys(own))},
	}, func(replies *peer.Replies[wire.FetchReply]) bool {
		isForked, isComplete = compareHistories(own, replies)
		return isForked || isComplete && replies.Responders.HasMajorityOf(newSet) || replies.Voters.HasMajorityOf(newSet)
	})
	return isForked, isComplete, err
}

// compareHistories reports whether replies contradict a config in own, and whether they contain every key of own.
func compareHistories(own map[string]*routing.Config, replies *peer.Replies[wire.FetchReply]) (isForked, isComplete bool) {
	missing := maps.Clone(own)
	for index := range replies.Responders.All() {
		items, _ := replica.SplitFetched(replies.Messages[index], replies.Bodies[index]) // A malformed reply has no items.
		for _, item := range items {
			fetched := new(routing.Config)
			if _, err := fetched.UnmarshalMsg(item.Body); err == nil && item.Entry != nil {
				isForked = isForked || !fetched.IsEqual(own[item.Entry.Key])
				delete(missing, item.Entry.Key)
			}
		}
	}
	return isForked, len(missing) == 0
}
