package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/history"
)

const (
	trafficHeader   = "operations\tread p99\twrite p99\tsuccess\tlongest stall\trequests/op"
	maxPrintedMoves = 12
)

// Print writes the summary as text. shouldPrintSeconds adds a row for each second of the load.
func (s *Summary) Print(output io.Writer, shouldPrintSeconds bool) {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer w.Flush()
	for _, line := range s.Plan {
		fmt.Fprintln(w, line)
	}
	if s.PreloadCount > 0 {
		fmt.Fprintf(w, "Preloaded %d objects in %s.\n", s.PreloadCount, formatDuration(s.PreloadDuration))
	}
	if s.ReadBackCount > 0 {
		fmt.Fprintf(w, "Read back %d keys in %s.\n", s.ReadBackCount, formatDuration(s.ReadBackDuration))
	}
	if s.ShardCount > 1 && s.Load != nil {
		fmt.Fprintf(w, "The load figures cover %d of %d shards; %d of them fell behind.\n", len(s.LoadShards), s.ShardCount, s.Load.BehindShardCount)
	}
	if s.Load != nil {
		s.Load.printTotals(w, len(s.LoadShards) == s.ShardCount)
		s.Load.printTraffic(w)
		s.Load.printMoves(w)
		s.Load.printSteps(w)
		if shouldPrintSeconds {
			s.Load.printSeconds(w)
		}
	}
	if s.Check != nil {
		s.printCheck(w)
		if s.ExpectsAllShards && s.Load == nil {
			fmt.Fprintln(w, "The success rate, the send lag and the events were not checked: only the summary of a load holds them.")
		}
	}
	if s.SampleCheck != nil {
		verdict := &s.SampleCheck.Verdicts[history.PromiseConsistency]
		fmt.Fprintf(w, "The shards' history samples as one, with a clock error of %s: promise 2 %s, %d operations checked.\n", s.SampleCheck.ClockError,
			s.SampleCheck.GetStatus(history.PromiseConsistency), verdict.CheckedCount)
		for _, example := range verdict.Examples {
			fmt.Fprintln(w, "    ", example)
		}
	}
	for _, problem := range s.ListProblems() {
		fmt.Fprintf(w, "The run does not count: %s.\n", problem)
	}
	if s.ShardCount > 1 && len(s.LoadShards) == s.ShardCount && countDistinct(s.VerifyShards) == s.ShardCount && s.GetError() == nil {
		fmt.Fprintf(w, "The run counts: all %d shards ran and read back, and every event took place.\n", s.ShardCount)
	}
}

func (l *Load) printTotals(w io.Writer, isComplete bool) {
	seconds, successCount := l.Duration.Seconds(), float64(l.Total.GetSuccessCount())
	fmt.Fprintf(w, "Completed %.0f operations/s and %.1f MB/s for %s. Median latency: reads %s, writes %s.\n", successCount/seconds,
		float64(l.ByteCount)/seconds/1e6, l.Duration, formatDuration(l.Total.Reads.GetQuantile(0.5)), formatDuration(l.Total.Writes.GetQuantile(0.5)))
	if l.ServerCoreSeconds > 0 && isComplete {
		fmt.Fprintf(w, "Servers: %.0f operations per core-second on %.1f cores; the busiest used %.2f cores (%s), the largest %d MB (%s).\n",
			successCount/l.ServerCoreSeconds, l.ServerCoreSeconds/seconds, l.BusiestServerCores, l.BusiestServer, l.MaxServerMemoryBytes/1e6, l.LargestServer)
		fmt.Fprintf(w, "The peak over 10 s of any of the %d sampled servers was %.2f cores.\n", l.SampledServerCount, l.PeakServerCores)
		if median := l.ComputeMedianCores(); median > 0 {
			fmt.Fprintf(w, "The busiest server used %.2f times the CPU of the median one.\n", l.BusiestServerCores/median)
		}
		l.Network.printRates(w, successCount)
	}
	if counts := &l.Partitions; counts.EndCount > counts.BucketCount {
		fmt.Fprintf(w, "Partitions of the %d buckets: %d at the start and %d at the end, %d of them in %s.\n", counts.BucketCount, counts.StartCount,
			counts.EndCount, counts.MaxBucketCount, counts.MaxBucket)
	}
	fmt.Fprintf(w, "Generator: %.1f cores", l.GeneratorCoreSeconds/seconds)
	if l.SendLag.GetCount() > 0 {
		status := "it kept up"
		if l.IsGeneratorBehind() {
			status = fmt.Sprintf("IT FELL BEHIND, and the latencies include its lag (%d operations were never sent)", l.SendLag.FailureCount)
		}
		fmt.Fprintf(w, ", send lag p99 %s; %s", formatDuration(l.SendLag.GetQuantile(0.99)), status)
	}
	fmt.Fprintln(w, ".")
	for _, cause := range slices.Sorted(maps.Keys(l.Errors)) {
		fmt.Fprintf(w, "Failed, warm-up included: %d x %s\n", l.Errors[cause], cause)
	}
}

func (l *Load) printTraffic(w io.Writer) {
	fmt.Fprintf(w, "\nrequests\t\t%s\n", trafficHeader)
	l.Total.printRow(w, "whole run\tall")
	for index := 0; index < len(l.ClientGroups) && len(l.ClientGroups) > 1; index++ {
		l.ClientGroups[index].Traffic.printRow(w, "\t"+l.ClientGroups[index].Name)
	}
	if l.Excused.GetCount() > 0 {
		l.WithQuorum.printRow(w, "\twith a quorum")
		l.Excused.printRow(w, "\twithout a quorum")
	}
	if l.Splitting.GetCount() > 0 {
		l.Splitting.printRow(w, "\tduring a split")
	}
	for index := range l.Events {
		event := &l.Events[index]
		event.Affected.printRow(w, event.Name+"\taffected")
		if event.AffectedWithQuorum.GetCount() < event.Affected.GetCount() {
			event.AffectedWithQuorum.printRow(w, "\taffected, with a quorum")
		}
		if count := event.AffectedNative.GetCount(); count > 0 && count < event.Affected.GetCount() {
			event.AffectedNative.printRow(w, "\taffected, native")
		}
		if event.Unaffected.GetCount() > 0 {
			event.Unaffected.printRow(w, "\tunaffected")
		}
	}
	if len(l.Events) > 0 {
		fmt.Fprintln(w, "\nevent\tfrom\tto\tduration\t")
	}
	for _, event := range l.Events {
		fmt.Fprintf(w, "%s\t%.1f s\t%.1f s\t%s\t%s\n", event.Name, event.Start.Seconds(), event.End.Seconds(), formatDuration(event.End-event.Start), event.Detail)
	}
}

func (t *Traffic) printRow(w io.Writer, label string) {
	fmt.Fprintf(w, "%s\t%s\n", label, t.formatRow())
}

func (t *Traffic) formatRow() string {
	success, requests := "-", "-"
	if t.GetCount() > 0 {
		success = fmt.Sprintf("%.3f%%", math.Floor(1e5*float64(t.GetSuccessCount())/float64(t.GetCount()))/1e3)
	}
	if t.SampledCount > 0 {
		requests = fmt.Sprintf("%.2f", float64(t.RequestCount)/float64(t.SampledCount))
	}
	return fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%s", t.GetCount(), formatDuration(t.Reads.GetQuantile(0.99)),
		formatDuration(t.Writes.GetQuantile(0.99)), success, formatDuration(t.LongestStall), requests)
}

func (l *Load) printMoves(w io.Writer) {
	if len(l.Moves) == 0 {
		return
	}
	moves := slices.SortedFunc(slices.Values(l.Moves), func(a, b Move) int { return cmp.Compare(b.Duration, a.Duration) })
	fmt.Fprintln(w, "\nmove\tobjects\tfrom\tto\tstart\tduration\tverified\tgaps\tresult")
	for _, move := range moves[:min(len(moves), maxPrintedMoves)] {
		result := move.State
		if move.IsScheduled {
			result += " on a schedule"
		}
		if move.IsDiscarded {
			result += ", old copy deleted"
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%.1f s\t%s\t%d\t%d\t%s\n", strings.TrimSpace(move.Bucket+" "+move.PartitionStart), move.ObjectCount, move.From, move.To,
			move.Start.Seconds(), formatDuration(move.Duration), move.VerifiedCount, move.GapCount, result)
	}
	if len(moves) > maxPrintedMoves {
		fmt.Fprintf(w, "These are the slowest of %d moves. The median took %s.\n", len(moves), formatDuration(moves[len(moves)/2].Duration))
	}
}

func (l *Load) printSteps(w io.Writer) {
	if len(l.RateSteps) == 0 {
		return
	}
	fmt.Fprintf(w, "\noffered/s\tsucceeded/s\tread p50\t%s\n", trafficHeader)
	for _, step := range l.ListSteps() {
		step.printRow(w, fmt.Sprintf("%.0f\t%.0f\t%s", step.OfferedRate, step.Goodput, formatDuration(step.Reads.GetQuantile(0.5))))
	}
}

func (l *Load) printSeconds(w io.Writer) {
	fmt.Fprintf(w, "\nsecond\tsucceeded\ttheir read p50\tp99\t%s\tcompleted\tunaffected\tsucceeded\ttheir read p50\tp99\n", trafficHeader)
	for second := range l.Seconds {
		traffic := &l.Seconds[second]
		fmt.Fprintf(w, "%d\t%s\t%s", second, traffic.formatSuccesses(), traffic.formatRow())
		if second < len(l.AffectedSeconds) && second < len(l.CompletionCounts) {
			unaffected := l.ComputeUnaffected(second)
			fmt.Fprintf(w, "\t%d\t%d\t%s", l.CompletionCounts[second], unaffected.GetCount(), unaffected.formatSuccesses())
		}
		fmt.Fprintln(w)
	}
}

func (t *Traffic) formatSuccesses() string {
	served := Latency{histogram: t.Reads.histogram}
	return fmt.Sprintf("%d\t%s\t%s", t.GetSuccessCount(), formatDuration(served.GetQuantile(0.5)), formatDuration(served.GetQuantile(0.99)))
}

func countDistinct(shards []int) int {
	return len(slices.Compact(slices.Sorted(slices.Values(shards))))
}

func (s *Summary) printCheck(w io.Writer) {
	fmt.Fprintln(w)
	if count := countDistinct(s.CheckShards); count < s.ShardCount {
		fmt.Fprintf(w, "The verdicts cover %d of %d shards.\n", count, s.ShardCount)
	}
	if s.Check.LateStaleWriteCount > 0 {
		fmt.Fprintf(w, "%d write requests of stale clients arrived at outgoing copies after backfill, and were redirected.\n", s.Check.LateStaleWriteCount)
	}
	if s.Check.ConvergenceTime > 0 {
		fmt.Fprintf(w, "All copies matched within %s after the load and all events had ended.\n", formatDuration(s.Check.ConvergenceTime))
	}
	fmt.Fprint(w, s.Check.String())
}

func formatDuration(duration time.Duration) string {
	switch {
	case duration == 0:
		return "-"
	case duration == Infinite:
		return "infinite"
	case duration < time.Second:
		return fmt.Sprintf("%.1f ms", duration.Seconds()*1000)
	}
	return fmt.Sprintf("%.2f s", duration.Seconds())
}
