package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const maxCompletionBackoff = time.Second

// errValueUnavailable ends an attempt to read after which the other voters may decide without those that have the value.
var errValueUnavailable = wire.NewError(wire.CodeUnavailable, "no source has sent the highest value of the key")

// acceptedItem is the value of an instance, or a later entry of its key.
type acceptedItem struct {
	replica.Item
	ballot   paxos.Ballot // Zero for an entry.
	isChosen bool         // The votes that a prepare phase has reported prove it.
}

// readPending returns the chosen value of pending's instance, or a later one, and the voters known to hold it (W5). Unless
// those are a quorum, it has its body, which the read must write back: a source that voted for it may have lost its disk.
// If the instance is undecided, readPending completes it. It may fail with peer.ErrPreempted or errSuperseded.
func (c *Coordinator) readPending(ctx context.Context, round *peer.VersionRound, versions *consensus.Versions, pending *consensus.PendingValue,
	isHeadOnly bool, attempt int) (_ replica.Item, holders routing.Set, err error) {
	config := round.Config
	isHeadOnly = isHeadOnly && pending.IsDurable(config)
	found, err := c.fetchAccepted(ctx, config, round.Key, pending, isHeadOnly, attempt)
	switch {
	case err != nil:
		return replica.Item{}, 0, err
	case found.Entry.Version == pending.Version && found.Entry.WriterID == pending.WriterID:
		holders = pending.Holders &^ pending.Damaged
	case isHeadOnly:
		return replica.Item{}, 0, errSuperseded
	}
	if pending.IsDecided() || found.ballot == (paxos.Ballot{}) {
		return found.Item, holders, nil
	}
	release, err := c.reserveWriteBack(len(found.Body))
	if err != nil {
		return replica.Item{}, 0, err
	}
	defer release()
	timeout := getTimeout(ctx)
	if !found.Entry.IsInline() && attempt == 1 { // A commit notice may arrive long before a source has copied the chunks.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, baseWriteBackTimeout)
		defer cancel()
	}
	// Repeating the accept message preempts no writer. The promises of a token's round would refuse it.
	mayRepeat := found.ballot.ConfigVersion == config.Version && round.Prepare == nil
	completion := &proposer{coordinator: c, own: found.Item, isOffered: true, ignoresSuperseded: versions.HasHiddenDamage()}
	// The reads of one value share a proposer. Each with its own would preempt the others. That of another value may be waiting for its chunks.
	select {
	case result := <-c.completions.DoChan(fmt.Sprintln(wire.NewFence(config), pending.Version, found.Entry.WriterID, round.Key), func() (any, error) {
		return completion.completeInstance(config, found.ballot, mayRepeat, timeout)
	}):
		if result.Err != nil {
			return replica.Item{}, 0, result.Err
		}
		chosen := result.Val.(chosenItem)
		return chosen.Item, chosen.holders, nil
	case <-ctx.Done():
		return replica.Item{}, 0, wire.NewError(wire.CodeUnavailable, "no quorum has accepted the unfinished write of key %q in time", round.Key)
	}
}

// chosenItem is a chosen value, and the voters known to hold it.
type chosenItem struct {
	replica.Item
	holders routing.Set
}

// completeInstance makes one attempt to have own, which was accepted at ballot, or another accepted value chosen. If it is
// preempted, it leaves the other proposer time before it returns.
func (p *proposer) completeInstance(config *routing.Config, ballot paxos.Ballot, mayRepeat bool, timeout time.Duration) (chosenItem, error) {
	ctx, cancel := context.WithTimeout(p.coordinator.Context, timeout)
	defer cancel()
	chosen, start := &p.own, time.Now()
	var err error = peer.ErrPreempted
	if mayRepeat {
		err = p.offerValue(ctx, config, ballot, chosen, false)
	}
	if errors.Is(err, peer.ErrPreempted) {
		chosen, err = p.runRound(ctx, config, chosen, false)
	}
	switch {
	case err == nil:
		return chosenItem{*chosen, config.GetMembers()}, nil // A quorum of them has just voted for it.
	case p.winnerID == p.own.Entry.WriterID:
		return chosenItem{Item: p.own}, nil
	case errors.Is(err, peer.ErrPreempted):
		_ = clock.Sleep(ctx, paxos.ComputeBackoff(1, time.Since(start), maxCompletionBackoff)) // The readers try again in any case.
	}
	return chosenItem{}, err
}

// fetchAccepted returns what one of the holders of pending has now.
func (c *Coordinator) fetchAccepted(ctx context.Context, config *routing.Config, key string, pending *consensus.PendingValue,
	isHeadOnly bool, attempt int) (found acceptedItem, err error) {
	// The commit replaces the first of these by the second, so they are read in this order.
	keys := []string{object.FormatInstanceKey(key, consensus.ComputeBase(pending.Version)), key}
	if pending.Holders.Contains(config.FindIndex(c.Caller.NodeID)) {
		for _, storedKey := range keys {
			stored, body, isRead, err := c.readLocalEntry(config, &wire.GetRequest{Key: storedKey, IsHeadOnly: isHeadOnly})
			if err != nil {
				return found, err
			} else if isRead && !stored.IsDamaged && found.selectItem(key, pending, replica.Item{Entry: &stored.Entry, Body: body}) {
				return found, nil
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout<<attempt/2)
	defer cancel()
	_, err = peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: routing.NewSet(c.Caller.SortByLatency(nil, config, pending.Holders)[0]),
		Reserves: config.GetPossibleVoters(), HedgeDelay: fetchHedgeDelay,
		Method: wire.MethodFetch, Message: &wire.FetchRequest{Fence: wire.NewFence(config), Keys: keys},
	}, func(replies *peer.Replies[wire.FetchReply]) bool {
		for index := range replies.Voters.All() {
			items, _ := replica.SplitFetched(replies.Messages[index], replies.Bodies[index]) // Another voter may send a valid one.
			for _, item := range items {
				if item.Entry != nil && found.selectItem(key, pending, item) {
					return true
				}
			}
		}
		return false
	})
	if wire.GetCode(err) == wire.CodeUnavailable {
		err = errValueUnavailable
	}
	return found, err
}

// selectItem sets a to stored and returns true, if that is an entry of key at or above pending, or the chosen value of its
// instance or, if that is undecided, a value at its ballot or a higher one.
func (a *acceptedItem) selectItem(key string, pending *consensus.PendingValue, stored replica.Item) bool {
	entry := *stored.Entry
	var ballot paxos.Ballot
	if entry.Key != key {
		ballot = consensus.DecodeBallot(entry.Version)
		// A notice marks the chosen value at any ballot, so a loser may have a higher one.
		if isDecided := pending.IsDecided(); entry.Version.IsZero() || isDecided && entry.WriterID != pending.WriterID || !isDecided && ballot.IsBelow(pending.Ballot) {
			return false
		}
		entry.Key, entry.Version = key, pending.Version
	} else if entry.Version.IsBelow(pending.Version) {
		return false
	}
	*a = acceptedItem{Item: replica.Item{Entry: &entry, Body: stored.Body}, ballot: ballot}
	return true
}

// CommitAccepted resolves the instance that chooses version of key, in which this node holds a value whose commit notice is
// overdue (W4). It returns nil once this node has stored that version or a higher one, and CodeSuperseded if the instance
// is obsolete.
func (c *Coordinator) CommitAccepted(ctx context.Context, config *routing.Config, key string, version object.Version) error {
	config = config.SelectQuorums(config.Interval.ComputeRoutingKey(key))
	if consensus.IsObsolete(config, key, version) {
		return wire.NewError(wire.CodeSuperseded, "no write of key %q competes for version %s any more", key, version)
	}
	entry, body, err := c.readKey(ctx, config, &wire.GetRequest{Key: key})
	if err == nil && entry.Version.IsBelow(version) { // A quorum lacks the value.
		if err = c.proposeAccepted(ctx, config, key, version); err == nil {
			entry, body, err = c.readKey(ctx, config, &wire.GetRequest{Key: key})
		}
	}
	if err != nil {
		return err
	}
	_, _, err = peer.Call[wire.Vote](ctx, c.Caller, config.FindIndex(c.Caller.NodeID),
		createReplication(config, replica.Item{Entry: entry, Body: body}, 0, false, getTimeout(ctx)))
	return err
}

// proposeAccepted offers the value that this node has accepted as version of key. Its writer's outcome is unknown.
func (c *Coordinator) proposeAccepted(ctx context.Context, config *routing.Config, key string, version object.Version) error {
	pending := &consensus.PendingValue{Holders: routing.NewSet(config.FindIndex(c.Caller.NodeID))}
	pending.Version = version
	found, err := c.fetchAccepted(ctx, config, key, pending, false, 1)
	if err != nil || found.ballot == (paxos.Ballot{}) {
		return err
	}
	completion := proposer{coordinator: c, own: found.Item, isOffered: true}
	if _, err := completion.resolveOnce(ctx, config); wire.GetCode(err) != wire.CodeSuperseded {
		return err
	}
	return nil
}
