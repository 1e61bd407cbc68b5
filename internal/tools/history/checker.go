package history

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options configure a Checker.
type Options struct {
	// ClockError is how far any recorded time may be from the true time. Every interval is widened by it on both sides.
	ClockError time.Duration
	// SearchTimeout bounds the search for a linearization of one key. The default is 1 minute.
	SearchTimeout time.Duration
	// ShouldRequireReadBack leaves promise 1 undecided for each key with an acknowledged write and no read-back.
	ShouldRequireReadBack bool
	// HasUnknownInitialState lets each key start with one value whose put is not in the history.
	HasUnknownInitialState bool
}

// Checker accumulates records and checks them. It is not safe for concurrent use.
type Checker struct {
	options Options
	buckets map[string]*bucketHistory
	other   History // All records that are not operations or listings.
}

type bucketHistory struct {
	name       string
	registers  map[string]*register
	sortedKeys []string // Set only if there are listings.
	// firstWriteEnds holds, for each index into sortedKeys, the earliest end of a write of that or a later key.
	firstWriteEnds []int64
	listings       []Listing
	outages        []Outage
}

// NewChecker returns a Checker without records.
func NewChecker(options Options) *Checker {
	options.SearchTimeout = cmp.Or(options.SearchTimeout, time.Minute)
	return &Checker{options: options, buckets: map[string]*bucketHistory{}}
}

// Check checks one history that is held in memory.
func Check(history *History, options Options) *Result {
	checker := NewChecker(options)
	checker.Add(history)
	return checker.Check()
}

// Add adds the records of batch. The caller must not modify the slices within those records afterwards.
func (c *Checker) Add(batch *History) {
	allowance := int64(c.options.ClockError)
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		bucket := c.getBucket(operation.Bucket)
		keyRegister := bucket.registers[operation.Key]
		if keyRegister == nil {
			keyRegister = &register{key: operation.Key, hasUnknownStart: c.options.HasUnknownInitialState}
			bucket.registers[operation.Key] = keyRegister
		}
		keyRegister.addOperation(operation, allowance)
	}
	for _, listing := range batch.Listings {
		listing.Start, listing.End = listing.Start-allowance, listing.End+allowance
		listing.IsPartial = listing.IsPartial || c.options.HasUnknownInitialState
		bucket := c.getBucket(listing.Bucket)
		bucket.listings = append(bucket.listings, listing)
	}
	for _, outage := range batch.Outages {
		outage.Start, outage.End = outage.Start+allowance, outage.End-allowance
		bucket := c.getBucket(outage.Bucket)
		bucket.outages = append(bucket.outages, outage)
	}
	c.other.Attempts = append(c.other.Attempts, batch.Attempts...)
	c.other.ConfigReports = append(c.other.ConfigReports, batch.ConfigReports...)
	c.other.Comparisons = append(c.other.Comparisons, batch.Comparisons...)
}

func (c *Checker) getBucket(name string) *bucketHistory {
	bucket := c.buckets[name]
	if bucket == nil {
		bucket = &bucketHistory{name: name, registers: map[string]*register{}}
		c.buckets[name] = bucket
	}
	return bucket
}

// Check returns the verdicts on all records added. It may be called once.
func (c *Checker) Check() *Result {
	const registersPerTask = 256
	var keyTasks, listingTasks []func(*Result)
	for _, bucket := range c.buckets {
		for registers := range slices.Chunk(slices.Collect(maps.Values(bucket.registers)), registersPerTask) {
			keyTasks = append(keyTasks, func(result *Result) {
				for _, keyRegister := range registers {
					keyRegister.checkOperations(bucket, c.options, result)
				}
			})
		}
		if len(bucket.listings) > 0 {
			keyTasks = append(keyTasks, func(*Result) { bucket.sortedKeys = slices.Sorted(maps.Keys(bucket.registers)) })
		}
		for index := range bucket.listings {
			listingTasks = append(listingTasks, func(result *Result) { bucket.checkListing(&bucket.listings[index], result) })
		}
	}
	result := &Result{ClockError: c.options.ClockError}
	runTasks(keyTasks, result)
	for _, bucket := range c.buckets {
		bucket.indexFirstWrites()
	}
	runTasks(listingTasks, result)
	configs := checkConfigs(c.other.ConfigReports, 2*int64(c.options.ClockError), result)
	for index := range c.other.Attempts {
		configs.checkAttempt(&c.other.Attempts[index], result)
	}
	checkComparisons(c.other.Comparisons, result)
	return result
}

// runTasks runs tasks on all cores and merges their findings into result.
func runTasks(tasks []func(*Result), result *Result) {
	partialResults := make([]Result, min(runtime.GOMAXPROCS(0), len(tasks)+1))
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for worker := range partialResults {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(tasks)); index = nextIndex.Add(1) - 1 {
				tasks[index](&partialResults[worker])
			}
		})
	}
	workers.Wait()
	for worker := range partialResults {
		result.Merge(&partialResults[worker])
	}
}
