package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	dataDirectory   = "/data"
	baseSyncLatency = 600 * time.Microsecond
)

// diskFaults are the faults of one machine's disk. They outlive its processes.
type diskFaults struct {
	extraLatency   atomic.Int64 // Nanoseconds added to each fsync of the log, at most.
	syncLatency    atomic.Int64 // Nanoseconds added to each fsync of the log, always.
	pauseEnd       atomic.Int64 // Unix nanoseconds. An fsync that begins during a pause of the process does not outlast it.
	isFull         atomic.Bool
	isReserveUsed  atomic.Bool  // Only the ballast is available.
	deficitBytes   atomic.Int64 // With isReserveUsed, the part of the ballast that is not available either.
	capacityBytes  atomic.Int64 // The store's capacity from its next start, or 0 for the whole disk.
	isUnreadable   atomic.Bool  // Reads of the log fail.
	shouldFailSync atomic.Bool  // The next fsync of the log fails.
}

// disk is one process's view of its machine's filesystem.
//
// Only the log's fsyncs take time. Pebble syncs its own files with a sync.Mutex held, and testing/synctest cannot advance
// the clock while another goroutine waits for a mutex.
type disk struct {
	*vfs.MemFS
	faults  *diskFaults
	random  random
	stopped <-chan struct{}
}

// OpenReadWrite implements vfs.FS.
func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasPrefix(name, dataDirectory+"/log/") {
		return file, err
	}
	return &logFile{file, d}, nil
}

// Open implements vfs.FS.
func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.Open(name, options...)
	if err != nil || !strings.HasPrefix(name, dataDirectory+"/log/") {
		return file, err
	}
	return &logFile{file, d}, nil
}

// GetDiskUsage implements vfs.FS.
func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes, reserveBytes = 1 << 40, 64 << 20
	if d.faults.isReserveUsed.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes, AvailBytes: uint64(-d.faults.deficitBytes.Load())}, nil
	}
	if d.faults.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes - reserveBytes, AvailBytes: reserveBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

type logFile struct {
	vfs.File
	disk *disk
}

// ReadAt implements vfs.File.
func (f *logFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.disk.faults.isUnreadable.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

// SyncData implements vfs.File. The data become durable at the end of the delay, so a crash can interrupt it.
func (f *logFile) SyncData() error {
	faults := f.disk.faults
	latency := time.Duration(faults.syncLatency.Load()) + f.disk.random.drawUniform(baseSyncLatency+time.Duration(faults.extraLatency.Load()))
	if remaining := time.Until(time.Unix(0, faults.pauseEnd.Load())); remaining > 0 {
		latency = min(latency, remaining)
	}
	timer := time.NewTimer(latency)
	defer timer.Stop()
	select {
	case <-timer.C:
		if faults.shouldFailSync.Swap(false) {
			return syscall.EIO
		}
	case <-f.disk.stopped:
	}
	return f.File.SyncData()
}

// listFiles returns the non-empty files under directory, sorted.
func listFiles(filesystem vfs.FS, directory string) (paths []string) {
	names, _ := filesystem.List(directory) // A directory that has gone holds no files.
	slices.Sort(names)
	for _, name := range names {
		path := filesystem.PathJoin(directory, name)
		if info, err := filesystem.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listFiles(filesystem, path)...)
		} else if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// flipBit durably inverts one bit of the file at path. selectOffset receives the content, and returns an index or -1.
func flipBit(filesystem vfs.FS, path string, selectOffset func(content []byte) int) (offset int, err error) {
	info, err := filesystem.Stat(path)
	if err != nil {
		return -1, err
	}
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return -1, err
	}
	defer file.Close()
	content := make([]byte, info.Size())
	if _, err := file.ReadAt(content, 0); err != nil {
		return -1, err
	}
	if offset = selectOffset(content); offset < 0 {
		return -1, fmt.Errorf("%s has no byte to corrupt", path)
	}
	_, err = file.WriteAt([]byte{content[offset] ^ 1<<(offset%8)}, int64(offset))
	return offset, errors.Join(err, file.Sync())
}
