package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const limitExplanation = `The limit is the least time by the probes. A byte costs half a transfer where it is sent and half where it is received.
A preloaded byte is received three times, sent twice and written three times, and a byte that is read back is sent once, all spread evenly over the servers.
A move needs one disk to write its largest partition, and one core to receive it. The workload fixes the warm-up and the load. The other phases have no limit
above a few round trips. The balanced time is the servers' measured busy time, spread evenly: no change of coordination alone gets below it.`

// task is one machine's part of a phase, or one partition's move.
type task struct {
	window
	// describe returns the task's work, and the state of its machines during span.
	describe func(span window) string
}

// phase is a set of tasks that run concurrently.
type phase struct {
	name         string
	unit         string // Of the tasks.
	tasks        []task
	limitSeconds float64 // 0 if there is none.
	isDuringLoad bool
}

func (p *phase) getStart() time.Time {
	return slices.MinFunc(p.tasks, func(a, b task) int { return a.start.Compare(b.start) }).start
}

// computeEnd returns when fraction of the tasks had ended.
func (p *phase) computeEnd(fraction float64) time.Time {
	start := p.getStart()
	return start.Add(time.Duration(computeQuantile(p.tasks, fraction, func(t task) float64 { return float64(t.end.Sub(start)) })))
}

// listPhases returns the phases in the order of their starts.
func (r *run) listPhases() []*phase {
	phases := slices.DeleteFunc(slices.Concat(r.listShardPhases(), r.listMovePhases(), []*phase{r.createStartPhase()}), func(p *phase) bool { return len(p.tasks) == 0 })
	slices.SortStableFunc(phases, func(a, b *phase) int { return a.getStart().Compare(b.getStart()) })
	return phases
}

// createStartPhase lasts from each server's launch until it is ready.
func (r *run) createStartPhase() *phase {
	created := &phase{name: "start", unit: "servers"}
	for _, server := range r.servers {
		if ready := server.Log[readyKey]; ready != nil {
			created.tasks = append(created.tasks, task{window{server.Start, ready.FirstAt}, func(span window) string {
				launch := slices.MaxFunc(r.servers, func(a, b *machine) int { return a.Start.Compare(b.Start) }).Start
				return fmt.Sprintf("%s; the last server was launched at %.1f s", r.describeMachine(server, span), launch.Sub(created.getStart()).Seconds())
			}})
		}
	}
	return created
}

func (r *run) listShardPhases() (phases []*phase) {
	byName := map[string][]report.Phase{}
	for _, part := range r.Phases {
		byName[part.Name] = append(byName[part.Name], part)
	}
	for name, parts := range byName {
		created, byteCount := &phase{name: name, unit: "shards"}, 0.0
		medianCount := computeQuantile(parts, 0.5, func(part report.Phase) float64 { return float64(part.ObjectCount) })
		for _, part := range parts {
			byteCount += float64(part.ByteCount)
			created.tasks = append(created.tasks, task{window{part.Start, part.End}, func(span window) string {
				text := r.describeMachine(r.findGenerator(part.Shard), span)
				if part.ObjectCount > 0 {
					busiest := selectHighest(r.servers, 1, func(m *machine) float64 { return m.measureActivity(span).getBusyShare() })[0]
					text += fmt.Sprintf(" with %.2f times the median's objects, most in %s; the busiest server was %s", float64(part.ObjectCount)/medianCount,
						part.LargestBucket, r.describeMachine(busiest, span))
				}
				return text
			}})
		}
		transferRate, diskRate := 0.0, 0.0
		for _, server := range r.servers {
			transferRate, diskRate = transferRate+server.Probe.TransferBytesPerSecond*float64(server.CoreCount), diskRate+server.Probe.DiskBytesPerSecond
		}
		switch name {
		case report.PhasePreload:
			created.limitSeconds = byteCount * max((routing.CopyCount-0.5)/transferRate, routing.CopyCount/diskRate)
		case report.PhaseReadBack:
			created.limitSeconds = byteCount * 0.5 / transferRate
		case report.PhaseWarmup:
			created.limitSeconds = created.computeEnd(1).Sub(created.getStart()).Seconds()
		case report.PhaseLoad:
			created.limitSeconds = r.loadSpan.end.Sub(r.loadSpan.start).Seconds()
		}
		phases = append(phases, created)
	}
	return phases
}

// listMovePhases returns a phase for the moves of each event.
func (r *run) listMovePhases() (phases []*phase) {
	if r.Load == nil {
		return nil
	}
	byteRate := min(2*computeQuantile(r.servers, 0.5, func(m *machine) float64 { return m.Probe.TransferBytesPerSecond }),
		computeQuantile(r.servers, 0.5, func(m *machine) float64 { return m.Probe.DiskBytesPerSecond }))
	byEvent := map[string]*phase{}
	for _, move := range r.Load.Moves {
		if byEvent[move.Event] == nil {
			byEvent[move.Event] = &phase{name: cmp.Or(move.Event, "the cluster's own moves"), unit: "moves", isDuringLoad: true}
			phases = append(phases, byEvent[move.Event])
		}
		event, start := byEvent[move.Event], r.loadSpan.start.Add(move.Start)
		span := window{start, start.Add(move.Duration)}
		event.limitSeconds = max(event.limitSeconds, float64(move.ByteCount)/byteRate)
		event.tasks = append(event.tasks, task{span, func(window) string {
			return fmt.Sprintf("%s with %d preloaded objects started at %.1f s and took %.1f s (median %.1f s), from %s to %s", move.Bucket, move.ObjectCount,
				start.Sub(event.getStart()).Seconds(), move.Duration.Seconds(), computeQuantile(event.tasks, 0.5, func(t task) float64 { return t.end.Sub(t.start).Seconds() }),
				r.describeMachine(r.byName[move.From], span), r.describeMachine(r.byName[move.To], span))
		}})
	}
	return phases
}

func sumActivity(machines []*machine, span window) (total activity) {
	for _, m := range machines {
		total.addActivity(m.measureActivity(span))
	}
	return total
}

func formatSeconds(seconds float64) string {
	if seconds == 0 {
		return "-"
	} else if seconds < 0.95 {
		return fmt.Sprintf("%.2g", seconds)
	}
	return fmt.Sprintf("%.1f", seconds)
}

func (r *run) printPhases(phases []*phase) {
	if len(phases) == 0 {
		return
	}
	r.startTable("Phases", "Times are in seconds. A phase's start counts from the first server's launch, and its ends from its start.\n"+limitExplanation,
		"phase | of | start | 50% ended | 90% ended | last ended | long tail | limit | balanced | the last one")
	origin, end, limitSeconds := phases[0].getStart(), time.Time{}, 0.0
	for _, current := range phases {
		start, last := current.getStart(), slices.MaxFunc(current.tasks, func(a, b task) int { return a.end.Compare(b.end) })
		tail := window{current.computeEnd(0.9), last.end}
		if last.end.After(end) {
			end = last.end
		}
		balancedSeconds := 0.0
		if !current.isDuringLoad {
			limitSeconds += current.limitSeconds
			balancedSeconds = sumActivity(r.servers, window{start, last.end}).getBusyShare() * last.end.Sub(start).Seconds()
		}
		described := tail
		if tail.end.Sub(tail.start) < 2*time.Second { // The machines are sampled once a second.
			described.start = start
		}
		r.printRow(current.name, fmt.Sprint(len(current.tasks), " ", current.unit), fmt.Sprintf("%.1f", start.Sub(origin).Seconds()),
			formatSeconds(current.computeEnd(0.5).Sub(start).Seconds()), formatSeconds(tail.start.Sub(start).Seconds()), formatSeconds(last.end.Sub(start).Seconds()),
			formatSeconds(tail.end.Sub(tail.start).Seconds()), formatSeconds(current.limitSeconds), formatSeconds(balancedSeconds), last.describe(described))
	}
	r.printRow("whole run", "", "", "", "", formatSeconds(end.Sub(origin).Seconds()), "", formatSeconds(limitSeconds),
		formatSeconds(sumActivity(r.servers, window{origin, end}).getBusyShare()*end.Sub(origin).Seconds()), "")
}

func (r *run) printShares(phases []*phase) {
	r.startTable("Time of the machines", `The shares of the cores' time until 90% of a phase had ended. The process is the server or the generator. Its system calls and the interrupts
are mostly sending and receiving; other processes include a network's tunnel. Steal is the time that the host gave to others, and an idle core waits for the network.
The last two shares are of wall-clock time, and overlap the others. Rates are for one machine, in both directions.`,
		"phase | machines | process | its system calls | interrupts | other processes | steal | waiting for the disk | idle | busiest machine | a task waits for a core | disk busy | packets/s | MB/s")
	for _, current := range phases {
		span := window{current.getStart(), current.computeEnd(0.9)}
		r.visitRoles(func(role string, machines []*machine) {
			total := sumActivity(machines, span)
			if span.end.Sub(span.start) < time.Second || total.coreTicks == 0 || current.isDuringLoad && machines[0].Shard >= 0 {
				return
			}
			otherShare := max(total.getBusyShare()-total.getShare(processUserTicks, processKernelTicks, interruptTicks), 0)
			getRate := func(counter int) float64 { return total.rises[counter] / total.getSeconds() }
			r.printRow(current.name, role, formatPercent(total.getShare(processUserTicks)), formatPercent(total.getShare(processKernelTicks)),
				formatPercent(total.getShare(interruptTicks)), formatPercent(otherShare), formatPercent(total.getShare(stealTicks)),
				formatPercent(total.getShare(diskWaitTicks)), formatPercent(total.getShare(idleTicks)),
				formatPercent(computeQuantile(machines, 1, func(m *machine) float64 { return m.measureActivity(span).getBusyShare() })),
				formatPercent(getRate(runQueueTicks)/ticksPerSecond), formatPercent(getRate(diskBusyTicks)/ticksPerSecond),
				fmt.Sprintf("%.0f", getRate(packetCount)), fmt.Sprintf("%.1f", getRate(networkKilobytes)/1000))
		})
	}
}
