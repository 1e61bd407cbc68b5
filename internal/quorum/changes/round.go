// Package changes runs the rounds of a watch on one partition (R20). A round keeps no state: the watcher holds a position in
// the feed of each source. Every entry at or before a position has been reported, has been overwritten, or precedes the watch.
package changes

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// After a quorum has answered, a step waits for the other sources as long again, and at least minStragglerTimeout.
	minStragglerTimeout = 10 * time.Millisecond
	// readTimeout and readConcurrency bound the quorum reads of one round. A key that they leave unread stays ahead of the positions.
	readTimeout     = 500 * time.Millisecond
	readConcurrency = 64
)

// Register adds the handlers by which a node's sources take part in rounds.
func Register(replicas *replica.Registry, mux *wire.Mux) {
	replica.RegisterFenced(replicas, mux, wire.MethodChangePage,
		func(_ context.Context, call replica.FencedCall, request *wire.ChangePageRequest) (replica.FencedReply, []byte, error) {
			page, err := call.Replica.ReadChangePage(call.Config, request)
			return page, nil, err
		})
	replica.RegisterFenced(replicas, mux, wire.MethodKeyStates,
		func(_ context.Context, call replica.FencedCall, request *wire.FetchRequest) (replica.FencedReply, []byte, error) {
			reply, err := call.Replica.ReadKeyStates(request)
			return reply, nil, err
		})
}

// round is one WatchRequest under one config version.
type round struct {
	quorums *coordinator.Coordinator
	config  *routing.Config
	// view is the view of config during a split, and otherwise config. It lists the sources of config first, and indexes
	// pages and states.
	view    *routing.Config
	request wire.ChangePageRequest

	pages      *peer.Replies[wire.ChangePage]
	candidates []candidate
	indexes    map[string]int    // Into candidates, by key.
	states     [][]wire.KeyState // By source and candidate.
	// examined holds the sources that have both a page and states, from one incarnation.
	examined routing.Set
}

// candidate is a key that may have changed.
type candidate struct {
	key         string
	highestRow  object.Version // Stored or accepted.
	confirmed   wire.Change    // What a read returns. Its version is zero if the key is absent, or unless isConfirmed.
	isConfirmed bool
}

// RunRound serves request under config, which covers its routing key. If a source has a newer config, the result is a redirect.
func RunRound(ctx context.Context, quorums *coordinator.Coordinator, config *routing.Config, request *wire.WatchRequest) (*wire.WatchReply, error) {
	reply := &wire.WatchReply{BucketID: config.GetBucketID(), PartitionID: config.PartitionID, Epoch: config.Epoch, End: request.ComputeEnd(config.Interval)}
	r := &round{quorums: quorums, config: config, view: cmp.Or(config.GetChildView(), config)}
	r.request = wire.ChangePageRequest{Fence: wire.NewFence(r.view), Prefix: request.Prefix, Positions: request.Positions, IncludesArchive: request.IncludesArchive,
		IsForUploads: request.IsForUploads, Interval: routing.Interval{Start: request.From, End: cmp.Or(reply.End, request.End), IsHashed: config.Interval.IsHashed}}
	if len(request.Positions) > 0 && request.Epoch != config.Epoch {
		r.request.Positions, reply.Changes = nil, []wire.Change{{Kind: wire.ChangeReset}}
	}
	if request.IsStart {
		return reply, r.findStart(ctx, reply)
	}
	if err := r.examineSources(ctx); err != nil {
		return nil, err
	}
	reply.Changes = append(reply.Changes, r.listChanges()...)
	reply.Positions, reply.IsComplete, reply.Waits = r.advancePositions(), r.isComplete(), r.listWaits()
	if config.Settings.Site.Role == routing.RoleHandedOver && reply.IsComplete && reply.End == "" && len(reply.Changes) == 0 {
		return nil, wire.NewRoleError(config) // The watcher has every change of the interval.
	}
	return reply, nil
}

// findStart sets the positions to the sources' heads. An entry before a head may be on a minority, where a listing could
// miss it. So a round follows, which brings such entries to a quorum.
func (r *round) findStart(ctx context.Context, reply *wire.WatchReply) error {
	r.request.IsHeadOnly = true
	if err := r.readPages(ctx); err != nil {
		return err
	}
	r.request.IsHeadOnly, r.request.Positions = false, nil
	if r.hasUnchosenRows() {
		reply.Positions = r.findQuorumPositions()
		return nil
	}
	for index := range r.pages.Responders.All() {
		head := r.pages.Messages[index].Cursor
		head.Sequence = head.Head
		r.request.Positions = append(r.request.Positions, head)
	}
	if err := r.examineSources(ctx); err != nil {
		return err
	}
	var started routing.Set
	for index := range r.examined.All() {
		if head, isCovered := r.getCoveredHead(index); isCovered {
			started, reply.Positions = started|routing.NewSet(index), append(reply.Positions, head)
		}
	}
	if reply.IsComplete = r.isComplete() && r.config.HasQuorum(started&r.pages.Voters); !reply.IsComplete {
		return wire.NewError(wire.CodeUnavailable, "too few sources of bucket %s have confirmed the start of the watch", r.config.Name)
	}
	return nil
}

func (r *round) examineSources(ctx context.Context) error {
	if err := r.readPages(ctx); err != nil {
		return err
	}
	r.collectCandidates()
	if err := r.readStates(ctx); err != nil {
		return err
	}
	r.confirmCandidates(ctx)
	return nil
}

// gatherReplies needs a quorum of r.config. Any other source in request.Targets has a short time to answer too.
func gatherReplies[Reply any, Pointer peer.ReplyPointer[Reply]](ctx context.Context, r *round, request peer.Request) (*peer.Replies[Reply], error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.Config = r.view
	startedAt, awaited := time.Now(), r.quorums.Caller.SelectReachable(r.view, request.Targets)
	var stragglerTimer *time.Timer
	replies, err := peer.Gather[Reply, Pointer](ctx, r.quorums.Caller, request, func(replies *peer.Replies[Reply]) bool {
		if stragglerTimer == nil && r.config.HasQuorum(replies.Voters) {
			stragglerTimer = time.AfterFunc(max(time.Since(startedAt), minStragglerTimeout), cancel)
		}
		return stragglerTimer != nil && awaited&^(replies.Responders|replies.Failed) == 0
	})
	if stragglerTimer != nil {
		if stragglerTimer.Stop(); wire.GetCode(err) == wire.CodeUnavailable {
			err = nil
		}
	}
	return replies, err
}

func (r *round) readPages(ctx context.Context) (err error) {
	r.pages, err = gatherReplies[wire.ChangePage](ctx, r, peer.Request{Targets: r.view.GetAllSources(), Method: wire.MethodChangePage, Message: &r.request})
	return err
}

func (r *round) collectCandidates() {
	r.indexes = make(map[string]int)
	for sourceIndex := range r.pages.Responders.All() {
		page := r.pages.Messages[sourceIndex]
		for _, rows := range [][]wire.ChangeRow{page.Rows, page.Accepted} {
			for _, row := range rows {
				if index, isKnown := r.indexes[row.Key]; !isKnown {
					r.indexes[row.Key], r.candidates = len(r.candidates), append(r.candidates, candidate{key: row.Key, highestRow: row.Version})
				} else if r.candidates[index].highestRow.IsBelow(row.Version) {
					r.candidates[index].highestRow = row.Version
				}
			}
		}
	}
}

// readStates looks every candidate up on the sources that have sent a page.
func (r *round) readStates(ctx context.Context) error {
	if r.states = make([][]wire.KeyState, len(r.view.Sources)); len(r.candidates) == 0 {
		r.examined = r.pages.Responders
		return nil
	}
	request := &wire.FetchRequest{Fence: r.request.Fence, Keys: make([]string, len(r.candidates))}
	for index := range r.candidates {
		request.Keys[index] = r.candidates[index].key
	}
	replies, err := gatherReplies[wire.KeyStatesReply](ctx, r, peer.Request{Targets: r.pages.Responders, Method: wire.MethodKeyStates, Message: request})
	for index := range replies.Responders.All() {
		if reply := replies.Messages[index]; reply.Standing.Incarnation == r.pages.Messages[index].Cursor.Incarnation && len(reply.States) == len(r.candidates) {
			r.states[index], r.examined = reply.States, r.examined|routing.NewSet(index)
		}
	}
	return err
}

// confirmCandidates takes each key's state from a quorum that agrees on it, and otherwise from a read (R4).
func (r *round) confirmCandidates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	for index := range r.candidates {
		c := &r.candidates[index]
		if c.confirmed, c.isConfirmed = r.findAgreedState(index); c.isConfirmed || ctx.Err() != nil {
			continue
		}
		reads.Go(func() error {
			if entry, _, err := r.quorums.Export(ctx, r.config, &wire.GetRequest{Key: c.key, IsHeadOnly: true}); err == nil {
				c.confirmed, c.isConfirmed = wire.NewChange(entry), true
			}
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
}

// findAgreedState returns the voters' highest state of a candidate, if a quorum holds it and no row is above it.
func (r *round) findAgreedState(index int) (highest wire.Change, isAgreed bool) {
	var holders routing.Set
	for sourceIndex := range (r.examined & r.pages.Voters).All() {
		state := &r.states[sourceIndex][index]
		if highest.Version.IsBelow(state.Version) {
			highest, holders = state.Change, 0
		}
		// A truncated page may omit a chosen value above the entry, which an earlier round has reported.
		if highest.Version == state.Version && r.pages.Messages[sourceIndex].HasAllAccepted {
			holders |= routing.NewSet(sourceIndex)
		}
	}
	c, deciding := &r.candidates[index], r.view
	if r.config.DecidesKey(c.key) {
		deciding = r.config
	}
	if !deciding.HasQuorum(holders) || highest.Version.IsBelow(c.highestRow) {
		return wire.Change{}, false
	}
	highest.Key = c.key
	return highest, true
}

// listChanges omits each state that a source holds at or before its position, because an earlier round has reported it.
func (r *round) listChanges() (changes []wire.Change) {
	for index := range r.candidates {
		confirmed := r.candidates[index].confirmed
		isNew := !confirmed.Version.IsZero()
		for sourceIndex := range r.examined.All() {
			state := &r.states[sourceIndex][index]
			isNew = isNew && (state.Version != confirmed.Version || state.Sequence > r.pages.Messages[sourceIndex].StartSequence)
		}
		if isNew {
			changes = append(changes, confirmed)
		}
	}
	return changes
}

// isComplete reports whether the round has seen every value that was chosen before it began.
func (r *round) isComplete() bool {
	for index := range r.candidates {
		if !r.candidates[index].isConfirmed {
			return false
		}
	}
	var complete routing.Set
	for index := range r.pages.Voters.All() {
		if r.pages.Messages[index].IsComplete {
			complete |= routing.NewSet(index)
		}
	}
	return r.view.HasQuorum(complete)
}

// listWaits returns enough voters to intersect every quorum.
func (r *round) listWaits() (waits []wire.ChangeWait) {
	var selected routing.Set
	for _, index := range r.quorums.Caller.SortByLatency(nil, r.config, r.pages.Voters&r.config.GetOldSet()) {
		waits = append(waits, wire.ChangeWait{Address: r.config.Sources[index].Address, ChangeCount: r.pages.Messages[index].ChangeCount})
		if selected |= routing.NewSet(index); selected.HasMajorityOf(r.config.GetOldSet()) {
			break
		}
	}
	return waits
}
