package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// MergeFiles merges the summaries among paths, and checks the histories among them as one, and likewise the samples. The verdicts on the
// histories replace those in the summaries, which judge the same operations, unless those report a failure.
func MergeFiles(ctx context.Context, paths []string, options history.Options, isClockErrorStated bool) (*report.Summary, error) {
	if options.ClockError < 0 {
		return nil, fmt.Errorf("clock error %s is negative", options.ClockError)
	}
	var merged *report.Summary
	var historyPaths, samplePaths []string
	var headers []history.Header
	for index, path := range paths {
		if slices.Contains(paths[:index], path) {
			return nil, fmt.Errorf("%s is given twice", path)
		}
		var summary *report.Summary
		var err error
		if report.IsSummaryFile(path) {
			summary, err = report.ReadFile(path)
		} else {
			var header history.Header
			header, err = history.ReadFile(path, nil)
			summary = &report.Summary{FormatVersion: report.FormatVersion, RunID: header.RunID, ShardCount: header.ShardCount}
			if headers = append(headers, header); header.IsSample {
				samplePaths = append(samplePaths, path)
			} else {
				historyPaths, summary.CheckShards = append(historyPaths, path), []int{header.ShardIndex}
			}
		}
		if err != nil {
			return nil, err
		}
		if merged == nil {
			merged = summary
		} else if err := merged.Merge(summary); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	merged.ExpectsAllShards = true
	for _, header := range headers {
		if header.Host != headers[0].Host && !isClockErrorStated {
			return nil, fmt.Errorf("the histories come from hosts %q and %q: state with --clock-error how far each clock may be from the true time",
				headers[0].Host, header.Host)
		}
	}
	if len(samplePaths) > 0 {
		var err error
		if merged.SampleCheck, err = checkSamples(ctx, samplePaths, merged.ShardCount, options); err != nil {
			merged.Problems = append(merged.Problems, fmt.Sprintf("check the history samples: %v", err))
		}
	}
	if len(historyPaths) == 0 {
		return merged, nil
	}
	options.ShouldRequireReadBack = true
	result, err := checkFiles(ctx, historyPaths, options)
	if err != nil {
		return nil, err
	}
	if merged.Check != nil {
		result.KeepFailures(merged.Check)
	}
	merged.Check = result
	return merged, nil
}

// adaptOptions sets the options that follow from the phases which the history files at paths cover. It only
// clears ShouldRequireReadBack.
func adaptOptions(paths []string, options history.Options) (history.Options, error) {
	phasesByShard := map[int][]string{}
	for _, path := range paths {
		header, err := history.ReadFile(path, nil)
		if err != nil {
			return options, err
		}
		phasesByShard[header.ShardIndex] = append(phasesByShard[header.ShardIndex], header.Phases...)
	}
	for _, phases := range phasesByShard {
		options.ShouldRequireReadBack = options.ShouldRequireReadBack && slices.Contains(phases, PhaseVerify)
		options.HasUnknownInitialState = options.HasUnknownInitialState || !slices.Contains(phases, PhasePreload)
	}
	return options, nil
}

// checkFiles checks the union of the history files at paths.
func checkFiles(ctx context.Context, paths []string, options history.Options) (*history.Result, error) {
	options, err := adaptOptions(paths, options)
	if err != nil {
		return nil, err
	}
	type outcome struct {
		result *history.Result
		err    error
	}
	outcomes := make(chan outcome, 1)
	go func() {
		checker := history.NewChecker(options)
		for _, path := range paths {
			if _, err := history.ReadFile(path, checker.Add); err != nil || ctx.Err() != nil {
				outcomes <- outcome{err: errors.Join(err, ctx.Err())}
				return
			}
		}
		outcomes <- outcome{result: checker.Check()}
	}()
	select {
	case finished := <-outcomes:
		return finished.result, finished.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
