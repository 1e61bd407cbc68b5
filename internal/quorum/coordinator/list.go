package coordinator

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	scanHedgeDelay       = 5 * time.Millisecond
	scanHedgeDelayPerRow = 2 * time.Microsecond
	bulkScanRowCount     = 2000
	minScanRowCount      = 16
	maxExtraRowCount     = 1024
	resolveConcurrency   = 64
	scanGrowthFactor     = 4
	maxHeadScanCount     = 8 // A page of versions ends after that many scans, which may each pass only deleted keys.
	maxListBytes         = rpc.MaxFrameSize / 2
)

// List returns one page of live keys and common prefixes that reflects every operation acknowledged before it (R4). It lacks the
// objects that an import has yet to copy.
func (c *Coordinator) List(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error) {
	return c.listAfterStep(ctx, config, request, func(*routing.Config) error { return nil })
}

// ListForClient is List, but fails during an import unless the objects with its prefix have arrived (R24).
func (c *Coordinator) ListForClient(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error) {
	return c.listAfterStep(ctx, config, request, func(config *routing.Config) error { return c.importPrefix(ctx, config, request) })
}

// listAfterStep calls prepare before the listing under each config. It lists even if that fails, to learn whether the config is outdated.
func (c *Coordinator) listAfterStep(ctx context.Context, config *routing.Config, request *wire.ListRequest, prepare func(*routing.Config) error) (reply *wire.ListReply, err error) {
	err = runOperation(config, request.ComputeRoutingKey(config.Interval), func(config *routing.Config) (err error) {
		if err = checkReadRole(config, request.Prefix); err != nil {
			return err
		}
		prepareErr := prepare(config)
		if prepareErr != nil && ctx.Err() != nil {
			return prepareErr
		}
		reply, err = c.listPage(ctx, config, request)
		return cmp.Or(err, prepareErr)
	})
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// ListAtVersion is List under exactly this config, which covers the request's routing key and may be sealed (R13).
func (c *Coordinator) ListAtVersion(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error) {
	if request.IncludeVersions {
		return c.scanPages(ctx, config, request, nil)
	}
	queue := newWriteBackQueue(ctx, c, config)
	reply, err := c.scanPages(queue.ctx, config, request, queue)
	if err := queue.waitForWriteBacks(err); err != nil {
		return nil, err
	}
	if queue.hasLiveKey.Load() {
		return c.scanPages(ctx, config, request, nil)
	}
	return reply, nil
}

// scanPages is ListAtVersion, except that it leaves the tombstones of truncated scans to queue, unless that is nil.
func (c *Coordinator) scanPages(ctx context.Context, config *routing.Config, request *wire.ListRequest, queue *writeBackQueue) (*wire.ListReply, error) {
	from := request.ComputeRoutingKey(config.Interval)
	config = config.SelectQuorums(from)
	listing := newListing(request)
	extraRowCount := 0 // A voter that has missed deletes fills its pages with their keys.
	mayReplaceVoter := true
	var lastDeletedAt int64
	for scanCount := 0; !listing.isExhausted && len(listing.items) <= request.Limit && listing.byteCount <= maxListBytes; scanCount++ {
		if request.IncludeVersions && scanCount >= maxHeadScanCount && listing.markPosition() {
			break
		}
		limit := max(request.Limit+1-len(listing.items), minScanRowCount, extraRowCount)
		replies, err := c.scanQuorum(ctx, config, wire.ScanRequest{Fence: wire.NewFence(config), Prefix: request.Prefix,
			Delimiter: request.Delimiter, StartAfter: listing.position, Limit: limit, From: from, DeletedKeys: listing.deletedKeys,
			IncludeVersions: request.IncludeVersions}, &mayReplaceVoter)
		if err != nil {
			return nil, err
		}
		for index := range replies.Voters.All() {
			lastDeletedAt = max(lastDeletedAt, replies.Messages[index].LastDeletedAt)
		}
		candidates, isTruncated := mergePages(config, replies.Voters, replies.Messages)
		candidates, isTruncated = addAcceptedKeys(candidates, isTruncated, replies.Voters, replies.Messages)
		if queue != nil && isTruncated {
			queue.addTombstones(candidates)
		}
		if err := c.resolveCandidates(ctx, config, candidates, request.IncludeVersions); err != nil {
			return nil, err
		}
		for index := range candidates { // A tombstone that is only accepted is in no voter's LastDeletedAt.
			if candidates[index].isAccepted && !candidates[index].isLive {
				lastDeletedAt = max(lastDeletedAt, candidates[index].ModifiedAt)
			}
		}
		listing.addCandidates(candidates, isTruncated)
		extraRowCount = min(scanGrowthFactor*countMissedDeletes(candidates), maxExtraRowCount)
	}
	reply := listing.createReply()
	reply.End, reply.LastDeletedAt = config.GetIntervalFrom(from).End, lastDeletedAt
	return reply, nil
}

// countMissedDeletes returns how many of the resolved candidates are deleted although a voter lists them as live.
func countMissedDeletes(candidates []candidate) (count int) {
	for index := range candidates {
		if candidates[index].hasLiveRow && !candidates[index].isLive {
			count++
		}
	}
	return count
}

// scanQuorum returns the pages of a quorum with their unsynced tombstones. If a voter fails between its two replies, it
// starts again, so that another can replace it. It also tries once to replace a voter that lacks many tombstones, because
// each of those must be written back. If no other voter answers, it clears *mayReplaceVoter, which spares later scans that attempt.
func (c *Coordinator) scanQuorum(ctx context.Context, config *routing.Config, scan wire.ScanRequest, mayReplaceVoter *bool) (*peer.Replies[wire.ScanReply], error) {
	var currentVoters routing.Set
	for attempt := 1; ; attempt++ {
		targets := c.Caller.SelectQuorum(config)
		if attempt == 2 && currentVoters != 0 {
			targets = currentVoters
		}
		replies, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: targets, Reserves: config.GetPossibleVoters(),
			HedgeDelay: scanHedgeDelay + time.Duration(scan.Limit)*scanHedgeDelayPerRow, Method: wire.MethodScan, IsBulk: scan.Limit > bulkScanRowCount, Message: &scan,
		}, func(replies *peer.Replies[wire.ScanReply]) bool { return config.HasQuorum(replies.Voters) })
		if err != nil || scan.IncludeVersions { // R7 has chosen every head that ends a version, so no read can undo its tombstone.
			return replies, err
		}
		timeout := fetchTimeout << attempt / 2
		if attempt == readAttemptCount {
			timeout = getTimeout(ctx)
		}
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		outdatedVoters, err := c.addUnsyncedTombstones(attemptContext, config, scan, replies)
		cancel()
		if attempt == 2 && currentVoters != 0 && !config.HasQuorum(replies.Voters&currentVoters) {
			*mayReplaceVoter = false
		}
		if others := config.GetPossibleVoters() &^ outdatedVoters; err == nil && attempt == 1 && *mayReplaceVoter && outdatedVoters != 0 && config.HasQuorum(others) {
			currentVoters = others
			continue
		}
		if err == nil || peer.GetNewerConfig(config, err) != nil {
			return replies, err
		}
		if attempt == readAttemptCount || ctx.Err() != nil {
			return nil, wire.NewError(wire.CodeUnavailable, "a source of bucket %s did not report its tombstones: %v", config.Name, err)
		}
	}
}

// resolveCandidates reads each key on which the quorum disagrees, unless resolveTombstones resolves it.
func (c *Coordinator) resolveCandidates(ctx context.Context, config *routing.Config, candidates []candidate, includeVersions bool) error {
	if err := c.resolveTombstones(ctx, config, candidates); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(resolveConcurrency)
	for index := range candidates {
		candidate := &candidates[index]
		if candidate.isResolved || ctx.Err() != nil {
			continue
		}
		group.Go(func() error {
			entry, _, err := c.readKey(ctx, config, &wire.GetRequest{Key: candidate.Key, IsHeadOnly: true})
			if err == nil {
				item := wire.DescribeEntry(entry, includeVersions)
				item.Key = candidate.Key
				candidate.ListItem, candidate.isResolved, candidate.isLive = item, true, entry.IsLive() || item.IsVersion()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range candidates {
		if !candidates[index].isResolved {
			return wire.NewError(wire.CodeUnavailable, "the listing of bucket %s timed out", config.Name)
		}
	}
	return nil
}
