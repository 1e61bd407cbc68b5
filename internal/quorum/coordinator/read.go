package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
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
	// maxRaceCount bounds the further attempts of a read whose completion of an instance has met another proposer.
	maxRaceCount = 16
)

// Read returns the entry of request.Key and the requested range of its inline body (R4). The entry may be a tombstone,
// or have the zero version.
func (c *Coordinator) Read(ctx context.Context, config *routing.Config, request *wire.GetRequest) (*object.Entry, []byte, error) {
	return c.readIfAdmitted(ctx, config, request, func(config *routing.Config, key string) error { return c.prepareRead(ctx, config, key) })
}

func (c *Coordinator) readIfAdmitted(ctx context.Context, config *routing.Config, request *wire.GetRequest, checkRole roleCheck) (entry *object.Entry, body []byte, err error) {
	err = runOperation(config, config.Interval.ComputeRoutingKey(request.Key), func(config *routing.Config) (err error) {
		if err := checkRole(config, request.Key); err != nil {
			return err
		}
		entry, body, err = c.readEntry(ctx, config, request, new(readOptions), c.writeBackWithinLimit)
		return err
	})
	return entry, body, err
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
	// token is the request for which an object's base is read, or nil.
	token *wire.TokenRequest
	// prepare is nil, or a ballot that the sources are asked to promise (W1).
	prepare *paxos.Ballot
	// versions receives the result of the last round.
	versions consensus.Versions
	// isDamaged is set if the result is due to acceptsDamage.
	isDamaged bool
}

// readEntry is readKey with options.
func (c *Coordinator) readEntry(ctx context.Context, config *routing.Config, request *wire.GetRequest, options *readOptions, writeBack writeBackFunc) (*object.Entry, []byte, error) {
	var excluded routing.Set
	var unreadable consensus.UnreadableInstance
	for attempt, raceCount := 1, 0; ; {
		round := &peer.VersionRound{Config: config, Key: request.Key, IsRead: true, AcceptsDamage: options.acceptsDamage, Prepare: options.prepare, Excluded: excluded}
		if options.token != nil {
			round.IsForToken, round.PriorityMillis = true, options.token.PriorityMillis
		}
		stored, body, err := c.readLocalCopy(round, request)
		if err != nil {
			return nil, nil, err
		}
		body, isHeld := c.holdWaitingBody(body)
		options.versions, err = c.Caller.CollectVersions(ctx, round)
		if c.releaseWaitingBody(body); err != nil {
			return nil, nil, err
		}
		versions := &options.versions
		var item replica.Item
		var holders routing.Set
		reporters := versions.Holders
		if pending := versions.FindPending(config, request.Key); pending != nil {
			start := time.Now()
			item, holders, err = c.readPending(ctx, round, versions, pending, request.IsHeadOnly, attempt)
			if (errors.Is(err, peer.ErrPreempted) || errors.Is(err, errSuperseded)) && raceCount < maxRaceCount {
				if clock.Sleep(ctx, paxos.ComputeBackoff(raceCount, time.Since(start), maxRoundBackoff)) == nil {
					raceCount++
					continue
				}
			}
			if reporters = pending.Reporters; options.acceptsDamage && errors.Is(err, errValueUnavailable) && unreadable.AddReporters(config, pending) {
				options.isDamaged = true
				return &object.Entry{Key: request.Key, Version: pending.Version, ModifiedAt: max(versions.ModifiedAt, unreadable.ModifiedAt)}, nil, nil
			}
		} else {
			if versions.IsConfirmed(config, &stored.Entry, round.Known.Voters) || versions.Highest.IsZero() && stored.Version.IsZero() {
				if !isHeld {
					body, isHeld = c.reloadBody(config, request, stored.Version)
				}
				if isHeld {
					return &stored.Entry, body, nil
				}
			}
			if options.acceptsDamage && versions.Holders == 0 {
				options.isDamaged = true
				return &object.Entry{Key: request.Key, Version: versions.Highest, ModifiedAt: versions.ModifiedAt}, nil, nil
			}
			item, holders, err = c.fetchHighest(ctx, config, request.Key, versions, attempt)
		}
		if err == nil && !config.HasQuorum(holders) && !item.Entry.Version.IsZero() {
			if err := writeBack(ctx, config, item, holders); err != nil {
				return nil, nil, err
			}
		}
		if excluded = 0; errors.Is(err, errValueUnavailable) && config.HasQuorum(config.GetPossibleVoters()&^reporters) {
			excluded = reporters
		}
		switch {
		case wire.GetCode(err) == wire.CodeUnavailable && attempt < readAttemptCount && ctx.Err() == nil:
			attempt++
		case err != nil:
			return nil, nil, err
		case request.IsHeadOnly:
			return item.Entry, nil, nil
		default:
			return item.Entry, request.Range.Slice(item.Body), nil
		}
	}
}

// readLocalCopy reads this node's own entry, if it is a voter, and records its answer in round.
func (c *Coordinator) readLocalCopy(round *peer.VersionRound, request *wire.GetRequest) (stored storage.Stored, body []byte, err error) {
	config := round.Config
	local, index := c.getLocalVoter(config), config.FindIndex(c.Caller.NodeID)
	if local == nil || round.Excluded.Contains(index) {
		return stored, nil, nil
	}
	var answer wire.VersionAnswer
	if round.IsForToken || round.Prepare != nil {
		if answer = c.Replicas.AnswerQuery(new(round.GetQuery())); answer.Code != wire.CodeOK {
			return stored, nil, nil // CollectVersions asks this node again like any other, and handles the cause.
		} else if answer.Version.IsZero() {
			round.Known.Add(index, &answer)
			return storage.Stored{Entry: object.Entry{Key: request.Key}}, nil, nil
		}
	} else {
		answer.Accepted = local.FindAccepted(request.Key) // A commit between the two reads must not hide the value (W5).
	}
	stored, body, isRead, err := c.readLocalEntry(config, request)
	if isRead { // Otherwise the other voters can still form a quorum.
		answer.Version, answer.IsDamaged, answer.ModifiedAt = stored.Version, stored.IsDamaged, stored.ModifiedAt
		round.Known.Add(index, &answer)
	}
	return stored, body, err
}

// readLocalEntry reads this node's own entry, if it is a voter. The only error is a newer config.
func (c *Coordinator) readLocalEntry(config *routing.Config, request *wire.GetRequest) (stored storage.Stored, body []byte, isRead bool, err error) {
	local := c.getLocalVoter(config)
	switch {
	case local == nil:
		return stored, nil, false, nil
	case request.IsHeadOnly:
		stored, err = local.GetEntry(config.Version, request.Key)
	default:
		stored, body, err = local.ReadEntry(config.Version, request.Key, request.Range)
	}
	if peer.GetNewerConfig(config, err) != nil {
		return storage.Stored{}, nil, false, err
	} else if err != nil || local.IsFenced(config.Version) {
		return storage.Stored{}, nil, false, nil
	}
	return stored, body, true, nil
}

// fetchHighest returns a whole entry whose version is at least versions.Highest, and the voters known to hold it. Every
// voter may answer, because the holders may have fallen silent since they reported the version. If a quorum has lower
// entries, the error is errValueUnavailable: only a round of version queries shows whether it has accepted a higher one.
func (c *Coordinator) fetchHighest(ctx context.Context, config *routing.Config, key string, versions *consensus.Versions, attempt int) (replica.Item, routing.Set, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout<<attempt/2)
	defer cancel()
	var item replica.Item
	var holders routing.Set
	fastest := c.Caller.SortByLatency(nil, config, versions.Holders)[0]
	_, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: routing.NewSet(fastest),
		Reserves: config.GetPossibleVoters(), HedgeDelay: fetchHedgeDelay,
		Method: wire.MethodFetch, Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: []string{key}},
	}, func(replies *peer.Replies[wire.FetchReply]) bool {
		var intact routing.Set
		item, holders, intact = selectFetched(config, replies, versions)
		return item.Entry != nil || config.HasQuorum(intact)
	})
	if err == nil && item.Entry == nil {
		err = errValueUnavailable
	}
	return item, holders, err
}

// selectFetched returns the highest fetched entry if it reaches versions.Highest, and otherwise a nil Entry. intact are the
// voters that have sent an undamaged one.
func selectFetched(config *routing.Config, replies *peer.Replies[wire.FetchReply], versions *consensus.Versions) (highest replica.Item, holders, intact routing.Set) {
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
	case highest.Entry == nil || highest.Entry.Version.IsBelow(versions.Highest):
		return replica.Item{}, 0, intact
	case highest.Entry.Version == versions.Highest:
		holders |= versions.SelectConfirmers(config, highest.Entry)
	}
	return highest, holders, intact
}
