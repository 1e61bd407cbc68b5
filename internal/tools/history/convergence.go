package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// ConvergenceLimit is how soon after healing the listings of all copies must match (promise 5).
const ConvergenceLimit = 60 * time.Second

// checkComparisons requires that the copies of each partition, after each healing, match within ConvergenceLimit.
func checkComparisons(comparisons []Comparison, result *Result) {
	type healing struct {
		bucket      string
		partitionID routing.PartitionID
		healedAt    int64
	}
	verdict := &result.Verdicts[PromiseConvergence]
	slices.SortFunc(comparisons, func(a, b Comparison) int { return cmp.Compare(a.Start, b.Start) })
	series := map[healing][]*Comparison{}
	for index := range comparisons {
		key := healing{comparisons[index].Bucket, comparisons[index].PartitionID, comparisons[index].HealedAt}
		series[key] = append(series[key], &comparisons[index])
	}
	for key, attempts := range series {
		verdict.CheckedCount++
		matchIndex := len(attempts) // Of the first comparison from which on all match.
		for matchIndex > 0 && attempts[matchIndex-1].IsMatch() {
			matchIndex--
		}
		if matchIndex > 0 {
			mismatch := attempts[matchIndex-1]
			if delay := time.Duration(mismatch.Start - key.healedAt); delay >= ConvergenceLimit {
				verdict.addViolation("%s, partition %s: copies differ %s after healing: %+v", key.bucket, key.partitionID, delay, mismatch.Copies)
				continue
			} else if matchIndex == len(attempts) {
				verdict.addUndecided("%s, partition %s: copies differ %s after healing, and were not compared again: %+v", key.bucket, key.partitionID, delay, mismatch.Copies)
				continue
			}
		}
		result.ConvergenceTime = max(result.ConvergenceTime, time.Duration(attempts[matchIndex].Start-key.healedAt))
	}
}
