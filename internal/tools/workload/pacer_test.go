package workload

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createPacedRun(t *testing.T, rate float64, clientTables string) (*run, [][]*client) {
	workload := parseWorkload(t, `duration = "1s"
rate = 1
mix = { get = 1 }
buckets = [{ name = "a", size = { mean = 16 } }]
clients = `+clientTables)
	workload.Rate = rate
	groups := make([][]*client, len(workload.Clients))
	for index, group := range workload.Clients {
		for range group.Count {
			groups[index] = append(groups[index], &client{groupIndex: index})
		}
	}
	return &run{Options: Options{Shard: Shard{0, 1}}, workload: workload, catalog: newCatalog(workload, "run", 1), warmup: 10 * time.Second}, groups
}

func TestPacersGiveEachClientItsRate(t *testing.T) {
	for _, clientTables := range []string{`[{ count = 1, share = 10 }]`, `[{ count = 3, share = 7 }, { count = 10, share = 3 }]`} {
		r, groups := createPacedRun(t, 100_000, clientTables)
		rates := map[*client]float64{}
		for _, p := range r.createPacers(groups) {
			previousSum := 0.0
			for index, clients := range p.groups {
				for _, member := range clients {
					rates[member] += (p.groupChoice[index] - previousSum) / float64(len(clients))
				}
				previousSum = p.groupChoice[index]
			}
		}
		for _, member := range slices.Concat(groups...) {
			group := r.workload.Clients[member.groupIndex]
			require.InEpsilon(t, 10_000*group.Share/float64(group.Count), rates[member], 1e-9)
		}
	}
}

func TestClientsJoinGraduallyInTheWarmup(t *testing.T) {
	r, groups := createPacedRun(t, 1000, `[{ count = 700 }]`)
	p, c, isJoined := r.createPacers(groups)[0], r.newChooser(0), map[*client]bool{}
	for second := range 10 {
		previousCount := len(isJoined)
		for millisecond := range 1000 {
			isJoined[p.drawClient(c, time.Duration(second*1000+millisecond)*time.Millisecond-r.warmup)] = true
		}
		require.Less(t, len(isJoined)-previousCount, 140)
	}
	require.Len(t, isJoined, 700)
}

func TestOnlyTheRunPhaseNeedsSocketsForItsClients(t *testing.T) {
	r, _ := createPacedRun(t, 1, `[{ count = 1 }]`)
	r.workload.Clients[0].Count, r.Phases = 10_000_000, []string{PhasePreload, PhasePlan, PhaseVerify, PhaseInject}
	require.NoError(t, r.checkDescriptorLimit())
}

func TestStandbysSendEachRequestOnceWithoutTheTimer(t *testing.T) {
	r, groups := createPacedRun(t, 2000, `[{ count = 3, share = 1 }]`)
	r.warmup, r.workload.Duration.Duration, r.workload.Timeout.Duration = 0, 100*time.Millisecond, time.Hour
	r.loadStart.Store(new(time.Now()))
	listSendTimes := func(send func(*pacer, *chooser)) (times []time.Time) {
		var mutex sync.Mutex
		p := r.createPacers(groups)[0]
		p.workers.serve = func(call *request) {
			mutex.Lock()
			defer mutex.Unlock()
			times = append(times, call.intendedAt)
		}
		send(p, r.newChooser(0))
		slices.SortFunc(times, time.Time.Compare)
		return times
	}
	actual := listSendTimes(func(p *pacer, c *chooser) {
		defer p.workers.close()
		p.nextOffset.Store(int64(p.drawNextOffset(c, 0)))
		var standbys sync.WaitGroup
		for range standbyCount {
			standbys.Go(func() { p.runStandby(t.Context(), c) })
		}
		standbys.Wait()
	})
	expected := listSendTimes(func(p *pacer, c *chooser) {
		p.standbyCount = 0
		p.sendRequests(t.Context(), c)
	})
	require.NotEmpty(t, expected)
	require.Equal(t, expected, actual)
}
