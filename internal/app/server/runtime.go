package server

import (
	"context"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3"
	"github.com/reelhouse/reelstore/internal/s3/httpconn"
	"github.com/reelhouse/reelstore/internal/storage"
)

const (
	// memoryHeadroom is what the Go runtime may use above the cache. It leaves 64 MB of the budget of 512 MB to the
	// binary's pages and to overshoot, since the limit is soft.
	memoryHeadroom = 448_000_000
	// Between collections the heap may grow by maxGarbagePercent of the memory that the collector scans, or by
	// minGarbageBytes, but by no more than maxGarbagePercent of its live size. The caches hold few pointers, so they cost a
	// collection little, and garbage in proportion to them would only cause page faults (journal/measurements/hot-path.md).
	maxGarbagePercent = 400
	minGarbageBytes   = 160 << 20
	// The memory limit leaves the heap at least minGarbagePercent of the memory that the collector scans to grow by. A limit
	// that live data has reached frees nothing, and makes the collector run continuously.
	minGarbagePercent = 20
	// minHugePageCacheBytes is the cache size from which huge pages gain more than they cost (journal/measurements/hot-path.md).
	minHugePageCacheBytes = 1 << 30
)

// ConfigureGarbageCollector sets the collector's process-wide parameters, except those that GOGC or GOMEMLIMIT set.
func ConfigureGarbageCollector(config *Config) {
	if config.CacheSize >= minHugePageCacheBytes {
		requestHugePages(int64(config.CacheSize) + memoryHeadroom)
	}
	if os.Getenv("GOGC") == "" {
		runAfterEachCollection(context.Background(), adjustGarbagePercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		limitBytes := config.computeMemoryLimit()
		runAfterEachCollection(context.Background(), func() { debug.SetMemoryLimit(max(limitBytes, computeMinMemoryLimit())) })
	}
}

// computeMemoryLimit returns what the Go runtime may use.
func (c *Config) computeMemoryLimit() (byteCount int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return debug.SetMemoryLimit(-1)
	}
	connectionBytes := int64(max(c.MaxS3Connections-s3.DefaultMaxConnections, 0)) * httpconn.BaseConnectionBytes
	return int64(c.CacheSize) + memoryHeadroom + connectionBytes - storage.EstimateOffHeapBytes(c.getStoreCacheBytes())
}

// runAfterEachCollection calls adjust now, and after each collection until ctx ends.
func runAfterEachCollection(ctx context.Context, adjust func()) {
	if ctx.Err() == nil {
		adjust()
		runtime.AddCleanup(new(*byte), func(adjust func()) { runAfterEachCollection(ctx, adjust) }, adjust)
	}
}

// sumMetrics returns the sum of the runtime's metrics with the given names.
func sumMetrics(names ...string) (sum uint64) {
	samples := make([]metrics.Sample, len(names))
	for index, name := range names {
		samples[index].Name = name
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += sample.Value.Uint64()
	}
	return sum
}

// measureLiveMemory returns the part of the runtime's memory that the last collection could not free.
func measureLiveMemory() (byteCount int64) {
	return int64(sumMetrics("/gc/heap/live:bytes", "/memory/classes/heap/unused:bytes", "/memory/classes/heap/stacks:bytes",
		"/memory/classes/metadata/mspan/free:bytes", "/memory/classes/metadata/mspan/inuse:bytes", "/memory/classes/metadata/other:bytes",
		"/memory/classes/profiling/buckets:bytes", "/memory/classes/other:bytes"))
}

func computeMinMemoryLimit() (byteCount int64) {
	return measureLiveMemory() + int64(sumMetrics("/gc/scan/heap:bytes"))*minGarbagePercent/100
}

func adjustGarbagePercent() {
	debug.SetGCPercent(computeGarbagePercent(sumMetrics("/gc/heap/live:bytes"), sumMetrics("/gc/scan/total:bytes")))
}

func computeGarbagePercent(liveBytes, scannedBytes uint64) int {
	garbageBytes := max(minGarbageBytes, scannedBytes*maxGarbagePercent/100)
	return int(min(1+100*garbageBytes/max(liveBytes, 1), maxGarbagePercent))
}

// getStoreCacheBytes leaves a fifth of CacheSize to the cache of other nodes' hot objects.
func (c *Config) getStoreCacheBytes() int64 { return int64(c.CacheSize) / 5 * 4 }

// NewLogger returns the structured logger that config describes.
func NewLogger(config *Config, output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: config.LogLevel}
	if strings.EqualFold(config.LogFormat, "text") {
		return slog.New(slog.NewTextHandler(output, options))
	}
	return slog.New(slog.NewJSONHandler(output, options))
}
