package replication

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxBatchRows     = 256
	maxBatchBytes    = 512 << 10
	chunkConcurrency = 4
)

// transfer is the import of rows from the source at index into sink, under one config version.
type transfer struct {
	*Puller
	sink        Sink
	config      *routing.Config
	index       int
	chunkMethod rpc.Method
	window      *batchWindow // Of importRows, over all its calls. It is nil in a repair.
	regulator   *regulator
	awaited     *awaitedBlobs
	class       storage.WriteClass // The least class of what a source imports.
	// hasReservation is true from a wait for bandwidth until a source sends the bytes. It is nil outside runAcrossVersions.
	hasReservation *atomic.Bool
	skipped        *SkippedRows // nil outside SyncReadableRows.
}

func (p *Puller) newBackfill(sink Sink, config *routing.Config, index int, regulator *regulator) transfer {
	return transfer{p, sink, config, index, wire.MethodBackfillChunk, newBatchWindow(), regulator, new(awaitedBlobs), storage.ClassBody, nil, nil}
}

// importRows returns once every row, or a higher version of its key, is durable in sink. It returns the rows that sink
// lacked. Chunks go first, so that the entries that refer to them find them.
func (t transfer) importRows(ctx context.Context, rows []wire.FeedRow) ([]*wire.FeedRow, error) {
	var mutex sync.Mutex
	var lacking []*wire.FeedRow
	if receiver, isReceiver := t.sink.(chunkReceiver); isReceiver {
		waitForPushedChunks(ctx, receiver, rows)
	}
	// A chunk costs little CPU time, so the disks need more in flight. More entries would lengthen the commits that clients' writes
	// share, but none waits for a lost source.
	own := t.config.FindSource(t.caller.NodeID)
	isLost := own != nil && own.IsLost
	for _, isChunkPass := range []bool{true, false} {
		group, groupContext := errgroup.WithContext(ctx)
		for _, batch := range splitIntoBatches(rows, isChunkPass) {
			releaseSlot := t.window.acquireSlot(t.regulator.getLevel(), isChunkPass || isLost)
			group.Go(func() error {
				defer releaseSlot()
				startedAt := time.Now()
				var imported []*wire.FeedRow
				err := t.runAcrossVersions(func(attempt transfer) (err error) {
					imported, err = attempt.importBatch(groupContext, batch)
					return err
				})
				if err == nil {
					t.regulator.recordBatch(batch, time.Since(startedAt))
				}
				if len(imported) > 0 {
					t.window.recordBatch(time.Since(startedAt))
				}
				mutex.Lock()
				defer mutex.Unlock()
				lacking = append(lacking, imported...)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// splitIntoBatches returns the chunk rows, one to a batch, or the entry rows.
func splitIntoBatches(rows []wire.FeedRow, selectChunks bool) (batches [][]*wire.FeedRow) {
	var byteCount int64
	for index := range rows {
		row := &rows[index]
		if (row.Key == "") != selectChunks {
			continue
		}
		if last := len(batches) - 1; last < 0 || selectChunks || len(batches[last]) == maxBatchRows || byteCount+row.Size > maxBatchBytes {
			batches, byteCount = append(batches, nil), 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], row)
		byteCount += row.Size
	}
	return batches
}

func (t transfer) importBatch(ctx context.Context, batch []*wire.FeedRow) (lacking []*wire.FeedRow, err error) {
	if err := cmp.Or(ctx.Err(), t.awaited.renewIfDue(t.sink, t.config.Version)); err != nil {
		return nil, err
	}
	if lacking, err = t.selectLackingRows(batch); err != nil || len(lacking) == 0 {
		return nil, cmp.Or(err, t.waitForBudget(ctx, len(batch)*comparedRowBytes))
	}
	var byteCount int64
	for _, row := range lacking {
		byteCount += min(max(row.Size, 0), object.ChunkSize) + rowOverheadBytes
	}
	if err := t.replicas.CheckImportSpace(t.config, lacking); err != nil {
		return nil, err
	}
	if err := t.waitForBandwidth(ctx, byteCount); err != nil {
		return nil, err
	}
	if err := t.memory.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	defer t.memory.Release(byteCount)
	if lacking[0].Key != "" && t.skipped != nil {
		return lacking, t.importReadableEntries(ctx, lacking)
	} else if lacking[0].Key != "" {
		return lacking, t.importEntries(ctx, lacking)
	}
	if err = t.fetchChunk(ctx, t.index, lacking[0].Chunk); wire.GetCode(err) == wire.CodeMissingChunk {
		err = t.importChunk(ctx, lacking[0].Chunk)
	}
	// A chunk that has expired, or is damaged and has no other copy, must not stall the feed. If an entry refers to it,
	// the import of that entry fails.
	if code := wire.GetCode(err); code != wire.CodeNotFound && code != wire.CodeMissingChunk {
		return lacking, err
	}
	return nil, nil
}

func (t transfer) selectLackingRows(rows []*wire.FeedRow) (lacking []*wire.FeedRow, err error) {
	task := t.budget.StartTask(t.isBackground)
	defer task.EndSlice()
	for _, row := range rows {
		task.YieldIfDue()
		if isLacking, err := t.sink.IsLacking(row); err != nil {
			return nil, err
		} else if isLacking {
			lacking = append(lacking, row)
		}
	}
	return lacking, nil
}

// waitForBandwidth waits for the bandwidth limit, unless a redirected attempt has left its reservation unused.
func (t transfer) waitForBandwidth(ctx context.Context, byteCount int64) error {
	if byteCount < minPacedBytes || t.config.PartitionID == routing.SystemBucketID || t.hasReservation != nil && t.hasReservation.Swap(true) {
		return nil
	}
	return t.reserveBandwidth(ctx, byteCount)
}

// consumeReservation makes the next attempt wait for bandwidth again, because a source has sent bytes.
func (t transfer) consumeReservation() {
	if t.hasReservation != nil {
		t.hasReservation.Store(false)
	}
}

// listSources returns the transfer's source, and then the other members, which can replace what it holds damaged.
func (t transfer) listSources() []int {
	if t.skipped != nil { // Most members are down, and a request to each could take its whole timeout.
		return []int{t.index}
	}
	others := t.config.GetMembers() &^ routing.NewSet(t.index) &^ routing.NewSet(t.config.FindIndex(t.caller.NodeID))
	return t.caller.SortByLatency([]int{t.index}, t.config, others)
}

func (t transfer) importEntries(ctx context.Context, rows []*wire.FeedRow) (err error) {
	for _, index := range t.listSources() {
		if rows, err = t.fetchEntries(ctx, index, rows); len(rows) == 0 || err != nil && index == t.index || peer.GetNewerConfig(t.config, err) != nil {
			return err
		}
	}
	for _, row := range rows {
		if isImported, err := t.importDamagedEntry(ctx, row); err != nil || !isImported {
			return cmp.Or(err, error(wire.NewError(wire.CodeUnavailable, "no reachable source of bucket %s holds key %q undamaged at version %s",
				t.config.Name, row.Key, row.Version)))
		}
	}
	return nil
}

// fetchEntries imports the current entries of rows from the source at index. It returns the rows that remain, because
// that source holds them damaged or at a lower version.
func (t transfer) fetchEntries(ctx context.Context, index int, rows []*wire.FeedRow) (remaining []*wire.FeedRow, err error) {
	for queue := rows[:len(rows):len(rows)]; len(queue) > 0; {
		request := &wire.FetchRequest{Fence: wire.NewFence(t.config), Keys: make([]string, len(queue))}
		for position, row := range queue {
			request.Keys[position] = row.Key
		}
		reply, bodies, err := peer.Call[wire.FetchReply](ctx, t.caller, index, t.newRequest(t.config, index, t.selectMethod(wire.MethodBackfill, wire.MethodFetch), request))
		if err != nil {
			return rows, err
		}
		t.consumeReservation()
		if err := t.waitForBudget(ctx, len(bodies)+len(reply.Entries)*rowOverheadBytes); err != nil {
			return rows, err
		}
		fetched, err := replica.SplitFetched(reply, bodies)
		if err != nil {
			return rows, err
		}
		var items []replica.Item
		for position, item := range fetched {
			row := queue[position]
			key, base, isInstance := object.ParseInstanceKey(row.Key)
			switch {
			case item.Entry != nil && !item.Entry.Version.IsBelow(row.Version):
				items = append(items, item)
			case item.Entry != nil && item.Entry.Version.IsZero() && isInstance:
				// The source has dropped the instance for a version above its base, whose row may lie past the end page.
				queue = append(queue, &wire.FeedRow{Key: key, Version: base.GetSuccessor()})
			default:
				remaining = append(remaining, row)
			}
		}
		queue = queue[len(fetched):]
		err = t.storeWithChunks(ctx, func() error { return t.applyItems(reply.Origin, items) })
		// A version above the fetched one is recorded here, and its repair is a task of its own.
		if err != nil && !errors.Is(err, replica.ErrHeldDamaged) {
			return rows, err
		}
	}
	return remaining, nil
}

func (t transfer) applyItems(origin wire.Cursor, items []replica.Item) (err error) {
	if local, isReplica := t.sink.(*replica.Replica); isReplica && t.class != storage.ClassBody {
		err = local.ImportOfClass(t.config.Version, origin, t.class, items...)
	} else if source, isSource := t.sink.(sourceSink); isSource {
		err = source.Import(t.config.Version, origin, items...)
	} else {
		err = t.sink.Apply(t.config.Version, items...)
	}
	if _, isMissing := errors.AsType[*storage.MissingChunksError](err); isMissing {
		t.awaited.addEntries(items)
		return cmp.Or(t.awaited.renewIfDue(t.sink, t.config.Version), err)
	}
	return err
}

// selectMethod returns foreground if the transfer's sources must not let clients' requests go first.
func (t transfer) selectMethod(usual, foreground rpc.Method) rpc.Method {
	if t.regulator.getLevel() >= foregroundLevel {
		return foreground
	}
	return usual
}

// storeWithChunks runs store, and again after fetching the chunks that it reports as missing.
func (t transfer) storeWithChunks(ctx context.Context, store func() error) error {
	err := store()
	missing, isMissing := errors.AsType[*storage.MissingChunksError](err)
	if !isMissing {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(chunkConcurrency)
	for _, chunk := range missing.Chunks {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			if t.window == nil {
				if err := t.repairChunks.Acquire(groupContext, 1); err != nil {
					return wire.NewError(wire.CodeUnavailable, "node %s has no memory for chunk %s: %v", t.caller.NodeID, chunk, err)
				}
				defer t.repairChunks.Release(1)
			} else if t.config.IsView() { // The feed of a split has no rows for these chunks (R15).
				return t.runAcrossVersions(func(attempt transfer) error { return attempt.importSplitChunk(groupContext, chunk) })
			}
			return t.importChunk(groupContext, chunk)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err = store(); errors.As(err, &missing) {
		return wire.NewError(wire.CodeMissingChunk, "%v", err)
	}
	return err
}

// importSplitChunk is importChunk under the bandwidth limit.
func (t transfer) importSplitChunk(ctx context.Context, chunk object.ChunkID) error {
	if err := t.waitForBandwidth(ctx, object.ChunkSize); err != nil {
		return err
	}
	err := t.importChunk(ctx, chunk)
	if peer.GetNewerConfig(t.config, err) == nil {
		t.regulator.recordProgress(1, object.ChunkSize)
	}
	return err
}

// importChunk fetches chunk from the first source that holds it.
func (t transfer) importChunk(ctx context.Context, chunk object.ChunkID) error {
	if isLacking, err := t.sink.IsLacking(&wire.FeedRow{Chunk: chunk}); err != nil || !isLacking {
		return err
	}
	var failures []error
	for _, index := range t.listSources() {
		err := t.fetchChunk(ctx, index, chunk)
		if err == nil || peer.GetNewerConfig(t.config, err) != nil {
			return err
		}
		failures = append(failures, err)
	}
	return wire.NewError(wire.CodeMissingChunk, "no reachable source holds chunk %s: %v", chunk, failures)
}

func (t transfer) fetchChunk(ctx context.Context, index int, chunk object.ChunkID) error {
	reply, body, err := peer.Call[wire.FetchChunkReply](ctx, t.caller, index, t.newRequest(t.config, index,
		t.selectMethod(t.chunkMethod, wire.MethodFetchChunk), &wire.FetchChunkRequest{Fence: wire.NewFence(t.config), Chunk: chunk}))
	if err != nil {
		return err
	}
	t.consumeReservation()
	if err := t.waitForBudget(ctx, len(body)); err != nil {
		return err
	}
	if local, isReplica := t.sink.(*replica.Replica); isReplica {
		err = local.ApplyChunkOfClass(t.config.Version, chunk, reply.Checksum, body, reply.Lifetime, t.class)
	} else {
		err = t.sink.ApplyChunk(t.config.Version, chunk, reply.Checksum, body, reply.Lifetime)
	}
	if err != nil {
		return err
	}
	if reply.Lifetime == 0 {
		t.awaited.addBlob(chunk.Blob)
	}
	return t.awaited.renewIfDue(t.sink, t.config.Version)
}

// StoreWithChunks is the replica.ChunkFetcher of a source that receives an entry without having all its chunks (R6).
func (p *Puller) StoreWithChunks(ctx context.Context, local *replica.Replica, config *routing.Config, class storage.WriteClass, store func() error) error {
	err := store()
	missing, isMissing := errors.AsType[*storage.MissingChunksError](err)
	if !isMissing {
		return err
	}
	if err := p.replicas.CheckChunkSpace(class, len(missing.Chunks)); err != nil {
		return err
	}
	rows := make([]wire.FeedRow, len(missing.Chunks))
	for index, chunk := range missing.Chunks {
		rows[index].Chunk = chunk
	}
	waitForPushedChunks(ctx, local, rows)
	repair := p.newRepair(local, config, wire.MethodFetchChunk)
	repair.class = class
	return repair.storeWithChunks(ctx, store)
}

// newRepair returns a transfer into local that starts with the fastest other member.
func (p *Puller) newRepair(local *replica.Replica, config *routing.Config, chunkMethod rpc.Method) transfer {
	others := config.GetMembers() &^ routing.NewSet(config.FindIndex(p.caller.NodeID))
	return transfer{p, local, config, p.caller.SortByLatency(nil, config, others)[0], chunkMethod, nil, nil, new(awaitedBlobs), storage.ClassBody, nil, nil}
}
