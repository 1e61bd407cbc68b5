package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"slices"
)

const (
	bucket      = "features"
	otherBucket = "features-other"
	keyPrefix   = "objects/"
	// maxRangeLength is what a video player requests after a seek.
	maxRangeLength = 256 << 10
)

// store is one interface to the cluster.
type store interface {
	putObject(ctx context.Context, key string, body []byte, mustBeAbsent bool) error
	// getObject reads the whole object if length is 0.
	getObject(ctx context.Context, key string, offset, length int, output io.Writer) error
	listKeys(ctx context.Context, prefix string) ([]string, error)
	deleteObject(ctx context.Context, key string) error
}

// dataSet defines objectCount distinct bodies as overlapping slices of one random buffer.
type dataSet struct {
	size, objectCount int
	random            []byte
}

func newDataSet(size, objectCount int) dataSet {
	random := make([]byte, size+objectCount)
	_, _ = rand.Read(random) // It never fails.
	return dataSet{size, objectCount, random}
}

func (d dataSet) getBody(index int) []byte { return d.random[index:][:d.size] }

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%09d", prefix, index) }

// step is one row of the output: run is called once for each index below callCount, in random order.
type step struct {
	name                       string
	callCount                  int
	itemsPerCall, bytesPerCall int
	isCold                     bool // The nodes' logs are first evicted from the page cache.
	run                        func(ctx context.Context, index int) error
}

func (d dataSet) createStep(name string, bytesPerCall int, run func(ctx context.Context, index int) error) step {
	return step{name: name, callCount: d.objectCount, itemsPerCall: 1, bytesPerCall: bytesPerCall, run: run}
}

func listSteps(target store, data dataSet) []step {
	offset, length := data.size/3, min(data.size/4, maxRangeLength)
	get := data.createStep("get", data.size, func(ctx context.Context, index int) error {
		return verifyObject(ctx, target, formatKey(keyPrefix, index), 0, 0, data.getBody(index))
	})
	getRange := data.createStep("range", length, func(ctx context.Context, index int) error {
		return verifyObject(ctx, target, formatKey(keyPrefix, index), offset, length, data.getBody(index)[offset:][:length])
	})
	steps := []step{
		data.createStep("put", data.size, func(ctx context.Context, index int) error {
			return target.putObject(ctx, formatKey(keyPrefix, index), data.getBody(index), false)
		}),
		createColdStep(getRange), createColdStep(get), get, createSkewedStep(get), getRange,
		{name: "list", callCount: 1, itemsPerCall: data.objectCount, run: func(ctx context.Context, _ int) error {
			return verifyListing(ctx, target, keyPrefix, data.objectCount)
		}},
		data.createStep("conditional put", data.size, func(ctx context.Context, index int) error {
			return target.putObject(ctx, formatKey("conditional/", index), data.getBody(index), true)
		}),
		data.createStep("overwrite", data.size, func(ctx context.Context, index int) error {
			return target.putObject(ctx, formatKey("conditional/", index), data.getBody((index+1)%data.objectCount), false)
		}),
	}
	if gateway, isS3 := target.(s3Store); isS3 {
		steps = append(steps, gateway.listSteps(data)...)
	}
	return append(steps,
		data.createStep("delete", 0, func(ctx context.Context, index int) error {
			return target.deleteObject(ctx, formatKey(keyPrefix, index))
		}),
		step{name: "list after deletes", callCount: 1, itemsPerCall: 1, run: func(ctx context.Context, _ int) error {
			return verifyListing(ctx, target, keyPrefix, 0)
		}})
}

func createColdStep(cached step) step {
	cached.name, cached.isCold = cached.name+" from disk", true
	return cached
}

// createSkewedStep chooses objects by Zipf's law with exponent 1, and makes four times as many calls.
func createSkewedStep(flat step) step {
	skewed := flat
	skewed.name, skewed.callCount = "skewed "+flat.name, 4*flat.callCount
	skewed.run = func(ctx context.Context, index int) error {
		rank := math.Pow(float64(flat.callCount+1), float64(index)/float64(skewed.callCount))
		return flat.run(ctx, int(rank)-1)
	}
	return skewed
}

// comparingWriter fails unless it receives a prefix of expected, which it shortens.
type comparingWriter struct{ expected []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	rest, isEqual := bytes.CutPrefix(w.expected, data)
	if !isEqual {
		return 0, fmt.Errorf("the body differs within its last %d bytes", len(w.expected))
	}
	w.expected = rest
	return len(data), nil
}

func verifyObject(ctx context.Context, target store, key string, offset, length int, expected []byte) error {
	output := comparingWriter{expected}
	err := target.getObject(ctx, key, offset, length, &output)
	if err == nil && len(output.expected) > 0 {
		return fmt.Errorf("the body of %s lacks %d bytes", key, len(output.expected))
	}
	return err
}

func verifyListing(ctx context.Context, target store, prefix string, expectedCount int) error {
	keys, err := target.listKeys(ctx, prefix)
	expected := make([]string, expectedCount)
	for index := range expected {
		expected[index] = formatKey(prefix, index)
	}
	if err == nil && !slices.Equal(keys, expected) {
		return fmt.Errorf("the %d keys listed under %s differ from the %d expected", len(keys), prefix, expectedCount)
	}
	return err
}
