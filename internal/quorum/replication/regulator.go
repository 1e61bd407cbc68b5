package replication

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	regulationInterval = time.Second
	// effortLifetime is how long a limit on writes outlasts its transfer, and how long the bucket's next transfer starts
	// with the effort that this one has reached.
	effortLifetime = 3 * regulationInterval
)

// regulator makes one transfer end under any load: it compares the transfer's progress with the writes to its bucket,
// and adjusts its effort (journal/designs/move-under-load.md). A nil regulator keeps the least effort.
type regulator struct {
	level               atomic.Int32
	rowCount, byteCount atomic.Int64 // Of the rows that were imported or compared since the last adjustment.
	isBandwidthLimited  atomic.Bool  // The operator's limit has delayed the transfer since then.
	batchDuration       atomic.Int64 // Of the last batch.
	isEnding            atomic.Bool  // Only a small end page remains, to which further writes cannot add.
}

func (r *regulator) getLevel() int {
	if r == nil {
		return 0
	}
	return int(r.level.Load())
}

func (r *regulator) recordProgress(rowCount int, byteCount int64) {
	if r != nil {
		r.byteCount.Add(byteCount)
		r.rowCount.Add(int64(rowCount))
	}
}

func (r *regulator) recordBatch(rows []*wire.FeedRow, duration time.Duration) {
	if r == nil {
		return
	}
	r.batchDuration.Store(int64(duration))
	var byteCount int64
	for _, row := range rows {
		byteCount += row.Size
	}
	r.recordProgress(len(rows), byteCount)
}

func (r *regulator) recordPage(page *wire.FeedReply) {
	if r != nil {
		var byteCount int64
		for _, row := range page.Rows {
			byteCount += row.Size
		}
		r.isEnding.Store(page.IsEnd && byteCount <= maxFetchedBytes)
	}
}

func (r *regulator) recordBandwidthDelay() {
	if r != nil {
		r.isBandwidthLimited.Store(true)
	}
}

// startRegulator regulates a transfer from the sources of config until stop is called. A transfer that ends within
// regulationInterval causes no message.
func (p *Puller) startRegulator(ctx context.Context, config *routing.Config) (started *regulator, stop func()) {
	state := p.getBucketState(config.PartitionID)
	current, started := state.getEffort(), new(regulator)
	started.level.Store(int32(current.level))
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(regulationInterval, func() { p.regulateTransfer(ctx, config, started, current) })
	return started, func() {
		timer.Stop()
		cancel()
	}
}

func (p *Puller) regulateTransfer(ctx context.Context, config *routing.Config, r *regulator, current effort) {
	state, transferID, adjustedAt := p.getBucketState(config.PartitionID), rand.Uint64(), time.Now().Add(-regulationInterval)
	for isFirst := true; ; isFirst = false {
		writes := p.limitWrites(ctx, config, transferID, current.writeLimit)
		if ctx.Err() != nil {
			return
		}
		// Without any progress the transfer waits for a source, which fewer writes would not change. Batches end in bursts,
		// so a period must span several.
		period, batchDuration := time.Since(adjustedAt), time.Duration(r.batchDuration.Load())
		if r.rowCount.Load() > 0 && period >= 2*batchDuration {
			seconds := period.Seconds()
			progress := throughput{float64(r.rowCount.Swap(0)) / seconds, float64(r.byteCount.Swap(0)) / seconds}
			if adjustedAt = time.Now(); r.isBandwidthLimited.Swap(false) {
				current = effort{}
			} else if !isFirst { // The first request only starts the measurement.
				next := adjustEffort(current, progress, writes, batchDuration)
				if isNewLimit := next.writeLimit > 0 && current.writeLimit == 0; isNewLimit && r.isEnding.Load() {
					next.writeLimit = 0
				} else if isNewLimit {
					p.logger.Warn("limiting writes until a copy has caught up", "bucket", config.Name, "writes_per_second", int(next.writeLimit))
				}
				current = next
			}
		}
		r.level.Store(int32(current.level))
		if state.setEffort(current); clock.Sleep(ctx, regulationInterval) != nil {
			return
		}
	}
}

// limitWrites divides writeLimit among the sources that coordinate writes, and returns what they have coordinated since
// the previous call.
func (p *Puller) limitWrites(ctx context.Context, config *routing.Config, transferID uint64, writeLimit float64) (writes throughput) {
	config = config.GetChosen() // In a split, the parent's sources coordinate.
	targets := p.caller.SelectReachable(config, config.SelectSources((*routing.Source).ServesClients))
	request := &wire.LimitWritesRequest{Fence: wire.NewFence(config), TransferID: transferID, LeaseMillis: uint32(effortLifetime.Milliseconds()),
		WritesPerSecond: writeLimit / float64(max(targets.Count(), 1))}
	// A source that does not answer in time is not measured. The transfer meets any error again.
	replies, _ := peer.Gather(ctx, p.caller, peer.Request{Config: config, Targets: targets, Method: wire.MethodLimitWrites, Message: request, Timeout: regulationInterval},
		func(replies *peer.Replies[wire.LimitWritesReply]) bool { return replies.Responders == targets })
	for index := range replies.Responders.All() {
		writes.rowsPerSecond += replies.Messages[index].WritesPerSecond
		writes.bytesPerSecond += replies.Messages[index].BytesPerSecond
	}
	return writes
}
