// Package replication copies data between sources by pulling their change feeds (R8). The one mechanism serves
// anti-entropy, backfill and recovery. The package also verifies a new copy (R9) and repairs damaged data.
package replication

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxFetchedBytes bounds the bytes that a node's background transfers hold in memory.
const maxFetchedBytes = 32 << 20

// maxRepairChunks bounds the chunks that a node fetches for repairs and for the entries that coordinators send it.
const maxRepairChunks = 64

// Sink is a store that follows a feed: a replica, or a node's copy of the directory.
type Sink interface {
	IsLacking(row *wire.FeedRow) (bool, error)
	Apply(configVersion uint64, items ...replica.Item) error
	ApplyChunk(configVersion uint64, chunk object.ChunkID, checksum uint32, body []byte, lifetime time.Duration) error
	RenewBlobs(configVersion uint64, blobs []object.BlobID) (unreferenced []object.BlobID, err error)
	GetCursor(peerID routing.SourceID) wire.Cursor
	SetCursor(config *routing.Config, cursor wire.Cursor)
	GetSummary() storage.Summary
}

// sourceSink is a Sink whose own feed other sources follow.
type sourceSink interface {
	Import(configVersion uint64, origin wire.Cursor, items ...replica.Item) error
	ListSyncedCursors() []wire.Cursor
	GetConfig() *routing.Config
}

// Puller runs a node's background transfers.
type Puller struct {
	caller    *peer.Caller
	replicas  *replica.Registry
	logger    *slog.Logger
	budget    *background.Budget
	bandwidth atomic.Pointer[bandwidthLimit] // nil without a limit.
	memory    *semaphore.Weighted
	buckets   sync.Map // Of *bucketState, by routing.PartitionID.
	// repairChunks is separate from memory, which a throttled backfill may hold for long.
	repairChunks *semaphore.Weighted

	deleteCursors sync.Map // Of wire.Cursor, by deleteCursorKey.
	// awaitedBlobs holds an *awaitedBlobs by routing.PartitionID, from which an interrupted Sync resumes.
	awaitedBlobs sync.Map
	// bodyLostAt holds, by routing.SourceID, the time.Time at which the filling of that source first met a lost body.
	bodyLostAt sync.Map
}

// NewPuller returns a Puller whose large transfers wait for budget.
func NewPuller(caller *peer.Caller, replicas *replica.Registry, logger *slog.Logger, budget *background.Budget) *Puller {
	return &Puller{caller: caller, replicas: replicas, logger: logger, budget: budget, memory: semaphore.NewWeighted(maxFetchedBytes),
		repairChunks: semaphore.NewWeighted(maxRepairChunks)}
}

// newRequest returns a request of a transfer to the source at index.
func (p *Puller) newRequest(config *routing.Config, index int, method rpc.Method, message msgp.Marshaler) peer.Request {
	return peer.Request{Config: config, Method: method, Message: message, Timeout: p.caller.GetTransferTimeout(config.Sources[index].Address), IsBulk: true}
}

// applyFeed is Sync without the import of missed deletes.
func (t transfer) applyFeed(ctx context.Context) (routing.Standing, error) {
	p, sink, config, index := t.Puller, t.sink, t.config, t.index
	t.awaited = p.getAwaitedBlobs(config.PartitionID)
	page, err := t.readPage(ctx, sink.GetCursor(config.Sources[index].ID), true)
	finishPrevious := func() error { return nil }
	for err == nil {
		t.regulator.recordPage(page)
		next := t.prefetchPage(ctx, page)
		finish := t.startPage(ctx, page, finishPrevious)
		// The next page starts before this one ends, unless its entries could refer to chunks of this one.
		err, finishPrevious = finishPrevious(), finish
		if err == nil && (page.IsEnd || slices.ContainsFunc(page.Rows, func(row wire.FeedRow) bool { return row.Key == "" })) {
			err = finish()
		}
		if err == nil && page.IsEnd {
			p.awaitedBlobs.Delete(config.PartitionID)
			return page.Standing, nil
		} else if err == nil {
			page, err = next()
		}
	}
	return routing.Standing{}, cmp.Or(finishPrevious(), err)
}

// startPage imports page, and stores its cursor if finishPrevious also succeeds. It returns a function that waits for that.
func (t transfer) startPage(ctx context.Context, page *wire.FeedReply, finishPrevious func() error) (finish func() error) {
	var err error
	done := make(chan struct{})
	importPage := func() {
		defer close(done)
		err = t.importPage(ctx, page)
		if err = cmp.Or(finishPrevious(), err); err == nil && t.canStoreCursor() {
			t.sink.SetCursor(t.config, page.Cursor)
		}
	}
	if page.IsEnd {
		importPage()
	} else {
		go importPage()
	}
	return func() error {
		<-done
		return err
	}
}

// importPage imports the rows of page.
func (t transfer) importPage(ctx context.Context, page *wire.FeedReply) error {
	lacking, err := t.importRows(ctx, page.Rows)
	local, isReplica := t.sink.(*replica.Replica)
	if err != nil || !isReplica {
		return err
	}
	if len(lacking) == 0 && len(page.Rows) > 0 {
		local.RecordMatchingPage()
	}
	return nil
}

// readPage asks for a short first page on the ordinary connection. Most syncs end with it, and so need no second handshake.
func (t transfer) readPage(ctx context.Context, cursor wire.Cursor, isFirst bool) (*wire.FeedReply, error) {
	p, sink, config, index := t.Puller, t.sink, t.config, t.index
	request := &wire.FeedRequest{Fence: wire.NewFence(config), Cursor: cursor, Fingerprint: sink.GetSummary().Fingerprint, IsForSurvivor: t.skipped != nil}
	if source, isSource := sink.(sourceSink); isSource {
		if request.Synced = source.ListSyncedCursors(); source.GetConfig().Version > config.Version {
			request.Synced = nil // They may cover rows of a later config; see replica.Replica.RecordPeerSync.
		}
	}
	call := p.newRequest(config, index, wire.MethodFeed, request)
	call.IsBulk = !isFirst
	page, _, err := peer.Call[wire.FeedReply](ctx, p.caller, index, call)
	if _, isReplica := sink.(*replica.Replica); isReplica && err == nil {
		p.replicas.RecordWitness(page.NodeID, page.Cursor.Incarnation, page.Cursor.Head)
	}
	return page, err
}

// prefetchPage starts to read the page after previous, and returns a function that waits for it.
func (t transfer) prefetchPage(ctx context.Context, previous *wire.FeedReply) func() (*wire.FeedReply, error) {
	if previous.IsEnd {
		return nil
	}
	var page *wire.FeedReply
	done := make(chan error, 1)
	go func() {
		var err error
		page, err = t.readPage(ctx, previous.Cursor, false)
		done <- err
	}()
	return func() (*wire.FeedReply, error) {
		err := <-done
		return page, err
	}
}

// SyncUntil syncs local from one member of candidates after another, until isSufficient accepts the evidence, which
// includes local itself. If a source fails, the next one supplies what is still missing. Unlike Sync, it ends
// under any load.
func (p *Puller) SyncUntil(ctx context.Context, local *replica.Replica, config *routing.Config, candidates routing.Set, isSufficient func(routing.SyncEvidence) bool) (routing.SyncEvidence, error) {
	var evidence routing.SyncEvidence
	ownIndex := config.FindIndex(p.caller.NodeID)
	evidence.Add(config, ownIndex, local.GetVote(config).Standing)
	state := p.getBucketState(config.PartitionID)
	if err := state.acquireLock(ctx); err != nil {
		return evidence, err
	}
	regulator, stopRegulator := p.startRegulator(ctx, config)
	defer func() {
		stopRegulator()
		local.UpdateProgress(func(progress *wire.Progress) { progress.BackfillSource = "" })
		state.releaseLock()
	}()
	if err := local.LoadImportedSet(ctx); err != nil {
		return evidence, err
	}
	errs := make([]error, len(config.Sources))
	for untried := candidates &^ evidence.Synced; !isSufficient(evidence); {
		if untried == 0 || ctx.Err() != nil {
			return evidence, peer.DescribeFailure(config, candidates&^routing.NewSet(ownIndex), evidence.Voters, evidence.Synced, errs)
		}
		index := p.selectNextSource(ctx, local, config, untried)
		untried &^= routing.NewSet(index)
		local.UpdateProgress(func(progress *wire.Progress) { progress.BackfillSource = config.Sources[index].NodeID })
		standing, err := p.syncWithRepairs(ctx, local, config, index, regulator)
		if peer.GetNewerConfig(config, err) != nil {
			return evidence, err
		}
		if errs[index] = err; err == nil {
			evidence.Add(config, index, standing)
		}
		if byVoters := (routing.SyncEvidence{Synced: evidence.Voters, Voters: evidence.Voters}); isSufficient(evidence) && !isSufficient(byVoters) {
			restored, err := p.findRestoredSources(ctx, local, config, evidence.Synced)
			if evidence.Lost |= restored; err != nil {
				return evidence, err
			}
		}
	}
	return evidence, nil
}

// selectNextSource prefers a responsive voter, then one whose feed local has begun, and then the outgoing source, which
// has the least to do for clients, or else one outside its cell, so that the whole cluster feeds the repair of a node.
func (p *Puller) selectNextSource(ctx context.Context, local *replica.Replica, config *routing.Config, candidates routing.Set) int {
	outgoing := config.SelectSources(func(source *routing.Source) bool { return source.WriteUntil != 0 })
	begun := config.SelectSources(func(source *routing.Source) bool { return local.GetCursor(source.ID).SourceID != 0 })
	for _, preferred := range []routing.Set{p.caller.SelectResponsive(ctx, config, candidates), p.caller.SelectReachable(config, candidates), config.GetPossibleVoters(), begun, outgoing,
		config.SelectOtherCells(outgoing)} {
		if candidates&preferred != 0 {
			candidates &= preferred
		}
	}
	return p.caller.SortByLatency(nil, config, candidates)[0]
}
