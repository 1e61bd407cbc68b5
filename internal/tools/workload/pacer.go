package workload

import (
	"cmp"
	"context"
	"math"
	"runtime"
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
)

// pacer sends requests at the times of a Poisson process, however long earlier ones take.
type pacer struct {
	run          *run
	groups       [][]*client
	groupChoice  weightedChoice
	joinedCounts []int // By group.
	rate         float64
	workers      workerPool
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
	workload, start := p.run.workload, *p.run.loadStart.Load()
	tick, batchLength := time.Since(start), 0
	for offset := -p.run.warmup; ; {
		offset += time.Duration(c.random.ExpFloat64() / (p.rate * p.run.getRateFactor(offset)) * float64(time.Second))
		if offset >= workload.Duration.Duration {
			return
		}
		for offset > tick || batchLength == maxBatchLength {
			if ctx.Err() != nil {
				return
			}
			timer.sleep(min(max(offset, tick+cmp.Or(p.run.TickInterval, DefaultTickInterval))-time.Since(start), time.Second))
			tick, batchLength = time.Since(start), 0
		}
		call := c.drawRequest(p.drawClient(c, offset), offset)
		call.intendedAt = start.Add(offset)
		// A request with little of its timeout left would fail at the cost of one that can succeed.
		if tick-offset < workload.Timeout.Duration/2 && p.workers.startRequest(&call) {
			batchLength++
		} else {
			p.run.recordSample(&call, time.Now(), 0, errNeverSent)
		}
	}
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
