package storage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

var objectCount = flag.Int("objects", 200_000, "number of objects in the benchmarks that preload a store")

const (
	clipSize        = 6700
	thumbnailSize   = 1000
	importBatchSize = 512
)

func openDiskStore(b *testing.B, directory string) *Store {
	store, err := Open(Options{Directory: directory, NodeID: "node-1"})
	require.NoError(b, err)
	b.Cleanup(func() { _ = store.Close() }) // The benchmark may have closed it.
	return store
}

// formatKey scatters consecutive indexes over the key space.
func formatKey(index int) string { return fmt.Sprintf("clips/%016x", uint64(index)*0x9e3779b97f4a7c15) }

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runWorkers calls work for every index below count, and reports the processor time of the whole process per call.
func runWorkers(b *testing.B, workerCount, count int, work func(index int) error) {
	var next atomic.Int64
	var workers sync.WaitGroup
	startTime := getProcessorTime()
	for range workerCount {
		workers.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				if err := work(index); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	workers.Wait()
	if b.N > 0 { // It is 0 inside b.Loop.
		b.ReportMetric(float64(getProcessorTime()-startTime)/float64(b.N), "cpu-ns/op")
	}
}

func importEntries(b *testing.B, store *Store, count int, template *object.Entry, body []byte) {
	runWorkers(b, 4, (count+importBatchSize-1)/importBatchSize, func(batch int) error {
		return store.UpdateBulk(b.Context(), int64(importBatchSize*len(body)), func(t *Transaction) error {
			entry := *template
			for index := batch * importBatchSize; index < min((batch+1)*importBatchSize, count); index++ {
				entry.Key = formatKey(index)
				if _, err := t.PutEntry(testSource, &entry, body); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func BenchmarkPutEntry(b *testing.B) {
	for _, writerCount := range []int{1, 8, 256} {
		b.Run(fmt.Sprint("writers=", writerCount), func(b *testing.B) {
			store, body := openDiskStore(b, b.TempDir()), generateBody(1, clipSize)
			template := buildEntry("", 1, body)
			b.SetBytes(clipSize)
			b.ReportAllocs()
			b.ResetTimer()
			runWorkers(b, writerCount, b.N, func(index int) error {
				entry, source := *template, routing.SourceID(1+index%10_000)
				entry.Key = formatKey(index)
				if _, err := store.GetEntry(source, entry.Key); err != nil { // As the write token does.
					return err
				}
				return putEntry(store, source, &entry, body)
			})
		})
	}
}

// BenchmarkPutGroups writes new keys of 350 sources without a goroutine each, as a busy node's event loop does.
func BenchmarkPutGroups(b *testing.B) {
	for _, groupSize := range []int{8, pacedUpdates} {
		b.Run(fmt.Sprint("size=", groupSize), func(b *testing.B) {
			store, body := openDiskStore(b, b.TempDir()), generateBody(1, clipSize)
			entry := buildEntry("", 1, body)
			b.ReportAllocs()
			b.ResetTimer()
			runWorkers(b, 1, b.N/groupSize, func(groupIndex int) error {
				return store.Update(func(t *Transaction) (err error) {
					for index := groupIndex * groupSize; index < (groupIndex+1)*groupSize && err == nil; index++ {
						entry.Key = formatKey(index)
						_, err = t.PutEntry(routing.SourceID(1+rand.N(350)), entry, body)
					}
					return err
				})
			})
		})
	}
}

func BenchmarkImport(b *testing.B) {
	store, body := openDiskStore(b, b.TempDir()), generateBody(1, thumbnailSize)
	b.ReportAllocs()
	b.ResetTimer()
	importEntries(b, store, b.N, buildEntry("", 1, body), body)
}

func putRandomChunk(ctx context.Context, store *Store, body []byte, checksum uint32, isBulk bool) error {
	put := func(t *Transaction) error {
		_, err := t.PutChunk(testSource, object.ChunkID{Index: rand.Uint32()}, checksum, body)
		return err
	}
	if isBulk {
		return store.UpdateBulk(ctx, object.ChunkSize, put)
	}
	return store.Update(put)
}

// BenchmarkPutEntryDuringUploads reports the latency of small commits beside 32 writers of chunks.
func BenchmarkPutEntryDuringUploads(b *testing.B) {
	for _, isBulk := range []bool{true, false} {
		b.Run(fmt.Sprint("UpdateBulk=", isBulk), func(b *testing.B) {
			store, chunk := openDiskStore(b, b.TempDir()), generateBody(1, object.ChunkSize)
			checksum, body := object.ComputeChecksum(chunk), chunk[:clipSize]
			ctx, cancel := context.WithCancel(b.Context())
			var uploaders sync.WaitGroup
			for range 32 {
				uploaders.Go(func() {
					for ctx.Err() == nil {
						_ = putRandomChunk(ctx, store, chunk, checksum, isBulk) // A failure also fails putEntry below.
					}
				})
			}
			var latencies []time.Duration
			for b.Loop() {
				startTime := time.Now()
				require.NoError(b, putEntry(store, testSource, buildEntry(formatKey(len(latencies)), 1, body), body))
				latencies = append(latencies, time.Since(startTime))
			}
			b.ReportMetric(float64(store.GetStatistics().WrittenBytes)/1e6/b.Elapsed().Seconds(), "upload-MB/s")
			cancel()
			uploaders.Wait()
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}

// finishImport fills the page cache, which an import bypasses, and waits for the index compactions that it has deferred.
func finishImport(b *testing.B, store *Store) {
	segments, err := store.log.ListSegments()
	require.NoError(b, err)
	for _, segment := range segments {
		_, err := os.ReadFile(store.log.GetPath(segment))
		require.NoError(b, err)
	}
	for time.Sleep(3 * spaceSampleInterval); store.index.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(spaceSampleInterval)
	}
}

// BenchmarkPreloaded measures reads and recovery on one source of -objects thumbnails.
func BenchmarkPreloaded(b *testing.B) {
	directory, body := b.TempDir(), generateBody(1, thumbnailSize)
	store, startTime := openDiskStore(b, directory), getProcessorTime()
	importEntries(b, store, *objectCount, buildEntry("", 1, body), body)
	fmt.Println("BenchmarkPreloaded: CPU time per imported entry:", (getProcessorTime()-startTime)/time.Duration(*objectCount))
	finishImport(b, store)
	keys := make([]string, *objectCount)
	for index := range keys {
		keys[index] = formatKey(index)
	}
	for _, keyCount := range []int{1000, len(keys)} {
		b.Run(fmt.Sprint("GetEntry/keys=", keyCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if stored, err := store.GetEntry(testSource, keys[rand.IntN(keyCount)]); err != nil || !stored.IsLive() {
					b.Fatal(stored, err)
				}
			}
		})
		b.Run(fmt.Sprint("ReadEntry/keys=", keyCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, read, err := store.ReadEntry(testSource, keys[rand.IntN(keyCount)], object.Range{}); err != nil || len(read) != len(body) {
					b.Fatal(len(read), err)
				}
			}
		})
	}
	b.Run("ReadEntries", func(b *testing.B) {
		for b.Loop() {
			batch := keys[rand.IntN(len(keys)-importBatchSize):][:importBatchSize]
			_, bodies, err := store.ReadEntries(testSource, batch, 1<<20)
			require.NoError(b, err)
			require.Len(b, bodies, importBatchSize)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/importBatchSize, "ns/entry")
	})
	b.Run("Scan", func(b *testing.B) { benchmarkScan(b, store) })
	b.Run("OpenAfterCrash", func(b *testing.B) { store = benchmarkOpenAfterCrash(b, store, body) })
	b.Run("Rebuild", func(b *testing.B) {
		for b.Loop() {
			_ = store.Close() // Already closed after OpenAfterCrash.
			require.NoError(b, os.RemoveAll(filepath.Join(directory, indexDirectoryName)))
			store = openDiskStore(b, directory)
		}
	})
}

func benchmarkScan(b *testing.B, store *Store) {
	options, rowCount := ScanOptions{Limit: 1000}, 0
	for b.Loop() {
		rows, isTruncated, err := store.Scan(testSource, options)
		require.NoError(b, err)
		if rowCount, options.StartAfter = rowCount+len(rows), ""; isTruncated {
			options.StartAfter = rows[len(rows)-1].Key
		}
	}
	b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "keys/s")
}

// benchmarkOpenAfterCrash times Open with an almost full memtable to replay.
func benchmarkOpenAfterCrash(b *testing.B, store *Store, body []byte) *Store {
	for timestamp := uint64(2); b.Loop(); timestamp++ {
		b.StopTimer()
		require.NoError(b, store.Close())
		store = openDiskStore(b, store.options.Directory)
		importEntries(b, store, 30_000, buildEntry("", timestamp, body), body)
		store.recordFailure(errAborted) // Close then skips the flush of the index.
		require.NoError(b, store.Close())
		b.StartTimer()
		store = openDiskStore(b, store.options.Directory)
	}
	return store
}

// BenchmarkListAfterDeletes times the first page of a prefix whose -objects keys have all been deleted.
func BenchmarkListAfterDeletes(b *testing.B) {
	store := openDiskStore(b, b.TempDir())
	importEntries(b, store, *objectCount, buildEntry("", 1, nil), nil)
	importEntries(b, store, *objectCount, buildTombstone("", 2), nil)
	for _, delay := range []time.Duration{0, 10 * time.Second} {
		time.Sleep(delay)
		b.Run(fmt.Sprint("delay=", delay), func(b *testing.B) {
			for b.Loop() {
				rows, _, err := store.Scan(testSource, ScanOptions{Prefix: "clips/", Limit: 1000})
				require.NoError(b, err)
				require.Empty(b, rows)
			}
		})
	}
}

// BenchmarkIdle reports the processor time of a store with 10,000 sources and no requests.
func BenchmarkIdle(b *testing.B) {
	store := openDiskStore(b, b.TempDir())
	runWorkers(b, 64, 10_000, func(index int) error {
		return putEntry(store, routing.SourceID(index+1), buildEntry("key", 1, nil), nil)
	})
	time.Sleep(3 * maintenanceDelay)
	startTime := getProcessorTime()
	for b.Loop() {
		time.Sleep(5 * time.Second)
	}
	b.ReportMetric(100*float64(getProcessorTime()-startTime)/float64(b.Elapsed()), "cpu-%")
}

func BenchmarkOpenSimulation(b *testing.B) {
	for b.Loop() {
		newFixture(b).closeStore()
	}
}

// BenchmarkTail reports the latency of 2,000 writes and 10,000 reads a second of -objects clips with uniform popularity,
// beside each kind of background work. Latency counts from the intended start.
func BenchmarkTail(b *testing.B) {
	const otherSource = testSource + 1
	store, body := openDiskStore(b, b.TempDir()), generateBody(1, clipSize)
	template := buildEntry("", 1, body)
	putKey := func(t *Transaction, source routing.SourceID, index int) error {
		entry := *template
		entry.Key = formatKey(index)
		_, err := t.PutEntry(source, &entry, body)
		return err
	}
	runWorkers(b, 256, *objectCount, func(index int) error {
		return store.Update(func(t *Transaction) error {
			return errors.Join(putKey(t, otherSource, index), putKey(t, otherSource+1, index), putKey(t, otherSource+1, -index))
		})
	})
	store.SetUtilization(maxPacedUtilization)
	var writeCount atomic.Int64
	measureDuring := func(name string, work func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			ctx, cancel := context.WithCancel(b.Context())
			var clients sync.WaitGroup
			clients.Go(func() {
				reportLatencies(ctx, b, "write", 2000, func() error {
					return store.Update(func(t *Transaction) error { return putKey(t, otherSource, *objectCount+int(writeCount.Add(1))) })
				})
			})
			clients.Go(func() {
				reportLatencies(ctx, b, "read", 10_000, func() error {
					_, _, err := store.ReadEntry(otherSource, formatKey(rand.N(*objectCount)), object.Range{})
					return err
				})
			})
			work(b)
			cancel()
			clients.Wait()
		})
	}
	measureDuring("none", func(*testing.B) { time.Sleep(5 * time.Second) })
	measureDuring("scrub", func(b *testing.B) {
		ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
		defer cancel()
		require.ErrorIs(b, store.Scrub(ctx), context.DeadlineExceeded)
	})
	measureDuring("compaction", func(b *testing.B) {
		require.NoError(b, store.Update(func(t *Transaction) error { t.DropSource(otherSource + 1); return nil }))
		require.NoError(b, store.Compact(b.Context()))
	})
	measureDuring("import", func(b *testing.B) {
		importEntries(b, store, 1_000_000, buildEntry("", 1, body[:thumbnailSize]), body[:thumbnailSize])
	})
}

// reportLatencies starts run rate times a second until ctx ends.
func reportLatencies(ctx context.Context, b *testing.B, name string, rate int, run func() error) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var calls sync.WaitGroup
	for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / time.Duration(rate)) {
		time.Sleep(time.Until(due))
		calls.Go(func() {
			if err := run(); err != nil {
				b.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(due))
		})
	}
	calls.Wait()
	slices.Sort(latencies)
	b.Logf("%s: p50 %v, p99 %v, max %v", name, latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
}
