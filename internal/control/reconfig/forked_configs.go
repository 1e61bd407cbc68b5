package reconfig

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// An earlier release could fork a partition's configs into two branches, and so can the restore of all of its sources from
// backups. The higher version then replaces the other branch. No rule can merge their writes, so its sources keep their data (R10).

// comparedConfigCount is the number of a removed source's last configs that are compared with the new set's history.
const comparedConfigCount = 16

// ForkMessage is logged when a removed source turns out to be on another branch.
const ForkMessage = "a removed source belongs to another branch of configs, and may hold writes that the bucket lacks; it is neither merged nor discarded"

// checkSameBranch returns CodeConflict if the removed source sourceID must not be discarded under config.
func (r *Reconfigurer) checkSameBranch(ctx context.Context, config *routing.Config, sourceID routing.SourceID) error {
	own, err := r.findOtherBranch(ctx, config, sourceID)
	if own == nil {
		return err
	}
	if _, isLogged := r.forkedSources.LoadOrStore(sourceID, true); !isLogged {
		r.Logger.Error(ForkMessage, "own_config", own.String(), "config", config.String())
	}
	return wire.NewError(wire.CodeConflict, "this copy is kept, because its config %s does not precede %s", own, config)
}

// findOtherBranch returns the last config in the history of the removed source sourceID, if one in that history differs from
// that of the same version on the new set of config. It returns nil for a source that a forced recovery has abandoned.
func (r *Reconfigurer) findOtherBranch(ctx context.Context, config *routing.Config, sourceID routing.SourceID) (*routing.Config, error) {
	history, err := r.Replicas.IterateHistory(sourceID)
	own := map[string]*routing.Config{}
	var last *routing.Config
	for earlier := range history {
		if earlier.PartitionID != config.PartitionID || config.WasForcedSince(earlier) || len(own) == comparedConfigCount {
			break
		}
		own[replica.FormatHistoryKey(earlier.Version)], last = earlier, cmp.Or(last, earlier)
	}
	if err != nil || len(own) == 0 {
		return nil, err
	}
	if isForked, err := r.compareWithNewSet(ctx, config, own); !isForked {
		return nil, err
	}
	return last, nil
}

// compareWithNewSet fetches the history keys of own from the new set of config, and reports whether one differs.
func (r *Reconfigurer) compareWithNewSet(ctx context.Context, config *routing.Config, own map[string]*routing.Config) (isForked bool, err error) {
	newSet := config.GetNewSet()
	_, err = peer.Gather(ctx, r.Caller, peer.Request{Config: config, Targets: newSet, Method: wire.MethodFetch, Timeout: peer.DefaultTimeout,
		Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: slices.Sorted(maps.Keys(own))},
	}, func(replies *peer.Replies[wire.FetchReply]) bool {
		var isComplete bool
		isForked, isComplete = compareHistories(own, replies)
		return isForked || isComplete && replies.Responders.HasMajorityOf(newSet) || replies.Voters.HasMajorityOf(newSet)
	})
	return isForked, err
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
