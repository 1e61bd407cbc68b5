package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	fetchHedgeDelay = 5 * time.Millisecond
	// A fetch that no holder answers is abandoned after fetchTimeout, so that the read can use another quorum.
	fetchTimeout     = 250 * time.Millisecond
	readAttemptCount = 3
)

// Read returns the entry of request.Key and the requested range of its inline body (R4). The entry may be a tombstone,
// or have the zero version.
func (c *Coordinator) Read(ctx context.Context, config *routing.Config, request *wire.GetRequest) (entry *object.Entry, body []byte, err error) {
	err = runOperation(config, config.Interval.ComputeRoutingKey(request.Key), func(config *routing.Config) (err error) {
		entry, body, err = c.readEntry(ctx, config, request, new(readOptions), c.writeBackWithinLimit)
		return err
	})
	return entry, body, err
}

// isLocalCopyConfirmed reports whether a quorum that includes this node holds the highest version.
func isLocalCopyConfirmed(round *peer.VersionRound, versions *peer.Versions) bool {
	return versions.Holders&round.Known.Voters != 0 && round.Config.HasQuorum(versions.Holders)
}

// readKey implements R4 under one config version.
func (c *Coordinator) readKey(ctx context.Context, config *routing.Config, request *wire.GetRequest) (*object.Entry, []byte, error) {
	return c.readEntry(ctx, config, request, new(readOptions), c.writeBack)
}

// writeBackFunc has the signature of Coordinator.writeBack.
type writeBackFunc func(ctx context.Context, config *routing.Config, item replica.Item, holders routing.Set) error

// readOptions modify readEntry.
type readOptions struct {
	// acceptsDamage returns an entry that a quorum holds damaged with only its key, version and time, so that a blind
	// write can replace it.
	acceptsDamage bool
	// token is the request for which an object's base is read, or nil. preceding then receives the quorum's report.
	token     *wire.TokenRequest
	preceding wire.PrecedingWrites
}

// readEntry is readKey with options.
func (c *Coordinator) readEntry(ctx context.Context, config *routing.Config, request *wire.GetRequest, options *readOptions, writeBack writeBackFunc) (*object.Entry, []byte, error) {
	for attempt := 1; ; attempt++ {
		round := &peer.VersionRound{Config: config, Key: request.Key, IsRead: true, AcceptsDamage: options.acceptsDamage}
		if options.token != nil {
			round.IsForToken, round.PriorityMillis = true, options.token.PriorityMillis
			round.Known.Preceding = c.Replicas.AnswerQuery(new(round.GetQuery())).Preceding
		}
		stored, body, err := c.readLocalCopy(round, request)
		if err != nil {
			return nil, nil, err
		}
		body, isHeld := c.holdWaitingBody(body)
		versions, err := c.Caller.CollectVersions(ctx, round)
		if c.releaseWaitingBody(body); err != nil {
			return nil, nil, err
		}
		options.preceding = versions.Preceding
		if isLocalCopyConfirmed(round, &versions) || versions.Highest.IsZero() && stored.Version.IsZero() {
			if !isHeld {
				body, isHeld = c.reloadBody(config, request, stored.Version)
			}
			if isHeld {
				return &stored.Entry, body, nil
			}
		}
		if options.acceptsDamage && versions.Holders == 0 {
			return &object.Entry{Key: request.Key, Version: versions.Highest, ModifiedAt: versions.ModifiedAt}, nil, nil
		}
		item, holders, err := c.fetchHighest(ctx, config, request.Key, versions, attempt)
		if wire.GetCode(err) == wire.CodeUnavailable && attempt < readAttemptCount && ctx.Err() == nil {
			continue
		}
		if err == nil && !config.HasQuorum(holders) && !item.Entry.Version.IsZero() {
			err = writeBack(ctx, config, item, holders)
		}
		if err != nil {
			return nil, nil, err
		}
		if request.IsHeadOnly {
			return item.Entry, nil, nil
		}
		return item.Entry, request.Range.Slice(item.Body), nil
	}
}

// readLocalCopy reads this node's own entry, if it is a voter, and records its answer in round.
func (c *Coordinator) readLocalCopy(round *peer.VersionRound, request *wire.GetRequest) (stored storage.Stored, body []byte, err error) {
	config := round.Config
	local := c.getLocalVoter(config)
	switch {
	case local == nil:
		return stored, nil, nil
	case request.IsHeadOnly:
		stored, err = local.GetEntry(config.Version, request.Key)
	default:
		stored, body, err = local.ReadEntry(config.Version, request.Key, request.Range)
	}
	if peer.GetNewerConfig(config, err) != nil {
		return storage.Stored{}, nil, err
	}
	if err != nil || local.IsFenced(config.Version) { // The other voters can still form a quorum.
		return storage.Stored{}, nil, nil
	}
	round.Known.Add(config.FindIndex(c.Caller.NodeID), &wire.VersionAnswer{Version: stored.Version, IsDamaged: stored.IsDamaged, ModifiedAt: stored.ModifiedAt})
	return stored, body, nil
}

// fetchHighest returns a whole entry whose version is at least versions.Highest, and the voters known to hold it. Every
// voter may answer, because the holders may have fallen silent since they reported the version.
func (c *Coordinator) fetchHighest(ctx context.Context, config *routing.Config, key string, versions peer.Versions, attempt int) (replica.Item, routing.Set, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout<<attempt/2)
	defer cancel()
	var item replica.Item
	var holders routing.Set
	fastest := c.Caller.SortByLatency(nil, config, versions.Holders)[0]
	_, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: routing.NewSet(fastest),
		Reserves: config.GetPossibleVoters(), HedgeDelay: fetchHedgeDelay,
		Method: wire.MethodFetch, Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: []string{key}},
	}, func(replies *peer.Replies[wire.FetchReply]) bool {
		item, holders = selectFetched(config, replies, versions)
		return item.Entry != nil
	})
	return item, holders, err
}

// selectFetched returns the entry that a read may return after a write-back, or a nil Entry if more replies are needed.
// That is the highest fetched entry, once it reaches versions.Highest or the replies form a quorum of their own.
func selectFetched(config *routing.Config, replies *peer.Replies[wire.FetchReply], versions peer.Versions) (highest replica.Item, holders routing.Set) {
	var intact routing.Set
	for index := range replies.Voters.All() {
		items, err := replica.SplitFetched(replies.Messages[index], replies.Bodies[index])
		if err != nil || items[0].Entry == nil {
			continue
		}
		intact |= routing.NewSet(index)
		if highest.Entry == nil || highest.Entry.Version.IsBelow(items[0].Entry.Version) {
			highest, holders = items[0], 0
		}
		if highest.Entry.Version == items[0].Entry.Version {
			holders |= routing.NewSet(index)
		}
	}
	switch {
	case highest.Entry == nil || highest.Entry.Version.IsBelow(versions.Highest) && !config.HasQuorum(intact):
		return replica.Item{}, 0
	case highest.Entry.Version == versions.Highest:
		holders |= versions.Holders
	}
	return highest, holders
}
