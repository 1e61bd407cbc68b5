package workload

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// operationsPerPacer is the rate for which one goroutine draws and dispatches requests.
	operationsPerPacer = 25_000
	// maxIdleWorkerCount bounds the goroutines that a pacer keeps, with their grown stacks, for later requests.
	maxIdleWorkerCount = 1024
	// DefaultTickInterval is the default of Options.TickInterval.
	DefaultTickInterval = 400 * time.Microsecond
	maxTickInterval     = 5 * time.Millisecond
	// maxBatchLength bounds the requests that a pacer starts before responses are read again.
	maxBatchLength = 128
	// joinFraction is the part of the warm-up within which every client sends its first request, if the rate allows it.
	joinFraction = 0.7
	// A pacer that is alone on minStandbyProcessorCount or more has standbyCount standbys. Each wakes every standbyInterval, and
	// acts if a request is standbyDelay late.
	minStandbyProcessorCount = 4
	standbyCount             = 2
	standbyInterval          = 4 * time.Millisecond
	standbyDelay             = time.Millisecond
)

// pacer sends requests at the times of a Poisson process, however long earlier ones take.
type pacer struct {
	run          *run
	groups       [][]*client
	groupChoice  weightedChoice
	rate         float64
	workers      workerPool
	standbyCount int

	mutex        sync.Mutex   // Also guards the chooser.
	joinedCounts []int        // By group.
	nextOffset   atomic.Int64 // Of the next request, from the start of the measured load.
}

// createPacers divides the clients among pacers, so that the requests of one tick meet on few connections.
// The shards that hold clients of a group offer equal parts of its rate, although their client counts may differ by one.
func (r *run) createPacers(groups [][]*client) []*pacer {
	clientRates, totalShare := make([]float64, len(groups)), 0.0
	for _, group := range r.workload.Clients {
		totalShare += group.Share
	}
	shardRate, clientCount := 0.0, 0
	for index, group := range r.workload.Clients {
		clientRates[index] = r.workload.Rate * group.Share / totalShare / float64(min(group.Count, r.Shard.Count)*max(len(groups[index]), 1))
		shardRate, clientCount = shardRate+clientRates[index]*float64(len(groups[index])), clientCount+len(groups[index])
	}
	if clientCount == 0 {
		return nil
	}
	pacerCount := min(int(math.Ceil(shardRate*r.getPeakRateFactor()/operationsPerPacer)), runtime.GOMAXPROCS(0))
	partCount := min(pacerCount, clientCount)
	pacers := make([]*pacer, pacerCount/partCount*partCount)
	for index := range pacers {
		p := &pacer{run: r, groups: make([][]*client, len(groups)), joinedCounts: make([]int, len(groups))}
		p.workers.serve, p.workers.maxCount = r.measureRequest, max(r.workload.MaxOutstanding/len(pacers), 1)
		if len(pacers) == 1 && runtime.GOMAXPROCS(0) >= minStandbyProcessorCount {
			p.standbyCount = standbyCount
		}
		rates, position := make([]float64, len(groups)), 0
		for groupIndex, clients := range groups {
			for _, member := range clients {
				if position%partCount == index%partCount {
					p.groups[groupIndex] = append(p.groups[groupIndex], member)
				}
				position++
			}
			rates[groupIndex] = clientRates[groupIndex] * float64(len(p.groups[groupIndex])*partCount) / float64(len(pacers))
		}
		p.groupChoice = newWeightedChoice(rates)
		p.rate, pacers[index] = p.groupChoice[len(groups)-1], p
	}
	return pacers
}

// sendRequests starts the requests that are due at each tick. If this process lacks CPU time, the backlog stays here, as
// send lag. As goroutines it would take still more CPU time (journal/designs/load-generator.md).
func (p *pacer) sendRequests(ctx context.Context, c *chooser) {
	timer, err := openPollTimer()
	if err != nil {
		p.run.addProblem("%v", err)
		return
	}
	defer timer.close()
	defer p.workers.close()
	start := *p.run.loadStart.Load()
	p.nextOffset.Store(int64(p.drawNextOffset(c, -p.run.warmup)))
	var standbys sync.WaitGroup
	defer standbys.Wait()
	for range p.standbyCount {
		standbys.Go(func() { p.runStandby(ctx, c) })
	}
	for tick := time.Since(start); !p.hasEnded(ctx); {
		timer.sleep(min(max(time.Duration(p.nextOffset.Load()), tick+cmp.Or(p.run.TickInterval, DefaultTickInterval))-time.Since(start), time.Second))
		p.mutex.Lock()
		tick = time.Since(start)
		p.startDueRequests(c, tick)
		p.mutex.Unlock()
	}
}

// runStandby starts the requests that are overdue. It sleeps in a thread of its own, so it usually still wakes while a
// hypervisor has suspended the processor of the timer or of the network poller.
func (p *pacer) runStandby(ctx context.Context, c *chooser) {
	for start := *p.run.loadStart.Load(); !p.hasEnded(ctx); sleepThread(standbyInterval) {
		if time.Since(start)-time.Duration(p.nextOffset.Load()) > p.run.TickInterval+standbyDelay && p.mutex.TryLock() {
			p.startDueRequests(c, time.Since(start))
			p.mutex.Unlock()
			runtime.Gosched() // The workers run on this thread, which is known to have a processor.
		}
	}
}

func (p *pacer) hasEnded(ctx context.Context) bool {
	return time.Duration(p.nextOffset.Load()) >= p.run.workload.Duration.Duration || ctx.Err() != nil
}

func (p *pacer) drawNextOffset(c *chooser, offset time.Duration) time.Duration {
	return offset + time.Duration(c.random.ExpFloat64()/(p.rate*p.run.getRateFactor(offset))*float64(time.Second))
}

// startDueRequests starts up to maxBatchLength requests whose offsets are at most tick. The caller holds p.mutex.
func (p *pacer) startDueRequests(c *chooser, tick time.Duration) {
	workload, start, offset := p.run.workload, *p.run.loadStart.Load(), time.Duration(p.nextOffset.Load())
	for batchLength := 0; offset <= tick && offset < workload.Duration.Duration && batchLength < maxBatchLength; offset = p.drawNextOffset(c, offset) {
		call := c.drawRequest(p.drawClient(c, offset), offset)
		call.intendedAt = start.Add(offset)
		// A request with little of its timeout left would fail at the cost of one that can succeed.
		if tick-offset < workload.Timeout.Duration/2 && p.workers.startRequest(&call) {
			batchLength++
		} else {
			p.run.recordSample(&call, time.Now(), 0, errNeverSent)
		}
	}
	p.nextOffset.Store(int64(offset))
}

func (p *pacer) drawClient(c *chooser, offset time.Duration) *client {
	groupIndex := p.groupChoice.drawIndex(c.random)
	clients := p.groups[groupIndex]
	clientIndex := c.random.IntN(len(clients))
	// In the warm-up the clients join one by one, so that their handshakes are spread over most of it.
	if joinedCount := &p.joinedCounts[groupIndex]; offset < 0 && *joinedCount < len(clients) {
		dueFraction := initialRateFactor + float64(offset+p.run.warmup)/float64(p.run.warmup)/joinFraction
		if float64(*joinedCount) >= dueFraction*float64(len(clients)) {
			return clients[clientIndex**joinedCount/len(clients)]
		}
		clientIndex = *joinedCount
		*joinedCount++
	}
	return clients[clientIndex]
}
