package seglog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix       = ".log"
	defaultMaxOpenFiles = 512
)

// Log is a directory of segments. Its methods are safe for concurrent use.
type Log struct {
	// MaxOpenFiles bounds the segments that stay open for reading. It must not change after the first read.
	MaxOpenFiles int

	// RetryWrite runs each write, and may run it again after an error. It never receives an fsync of data. It is set before first use.
	RetryWrite func(write func() error) error

	fs        vfs.FS
	directory string
	salt      uint64

	mutex   sync.Mutex
	handles map[SegmentID]*handle // nil after Close.
}

// handle is a read-only file that closes when its last reference is released. Log.handles holds one reference.
type handle struct {
	file           vfs.File
	descriptor     uintptr
	referenceCount int
}

// New returns the log in directory, which must exist. The same salt must be passed for the life of the log.
func New(filesystem vfs.FS, directory string, salt uint64) *Log {
	return &Log{MaxOpenFiles: defaultMaxOpenFiles, fs: filesystem, directory: directory, salt: salt, handles: map[SegmentID]*handle{},
		RetryWrite: func(write func() error) error { return write() }}
}

// GetPath returns the file name of segment.
func (l *Log) GetPath(segment SegmentID) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%010d%s", segment, segmentSuffix))
}

// ListSegments returns the segments on disk in ascending order.
func (l *Log) ListSegments() ([]SegmentID, error) {
	names, err := l.fs.List(l.directory)
	var segments []SegmentID
	for _, name := range names {
		number, hasSuffix := strings.CutSuffix(name, segmentSuffix)
		if id, err := strconv.ParseUint(number, 10, 32); hasSuffix && err == nil && id > 0 {
			segments = append(segments, SegmentID(id))
		}
	}
	slices.Sort(segments)
	return segments, err
}

// GetFileSize returns the size of the file of segment, which includes pre-written zeros.
func (l *Log) GetFileSize(segment SegmentID) (int64, error) {
	info, err := l.fs.Stat(l.GetPath(segment))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadAt fills buffer with the bytes at position.
func (l *Log) ReadAt(buffer []byte, position Position) error {
	opened, err := l.acquireHandle(position.GetSegment())
	if err != nil {
		return err
	}
	count, err := opened.file.ReadAt(buffer, position.GetOffset())
	l.releaseHandle(opened)
	if count == len(buffer) {
		return nil
	}
	return fmt.Errorf("read %d bytes at log position %v: %w", len(buffer), position, err)
}

// TryReadAt is ReadAt for a buffer that is not empty. It returns false unless the segment is open and the bytes are in
// the page cache.
func (l *Log) TryReadAt(buffer []byte, position Position) bool {
	l.mutex.Lock()
	opened := l.handles[position.GetSegment()]
	if opened == nil {
		l.mutex.Unlock()
		return false
	}
	opened.referenceCount++
	l.mutex.Unlock()
	defer l.releaseHandle(opened)
	return opened.descriptor != vfs.InvalidFd && readPageCache(opened.descriptor, buffer, position.GetOffset())
}

func (l *Log) releaseHandle(opened *handle) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opened.releaseReference()
}

// IsDataLoss reports whether an error from ReadAt means that the bytes are gone, as opposed to a transient failure.
func IsDataLoss(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

func (l *Log) acquireHandle(segment SegmentID) (*handle, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.handles == nil {
		return nil, fs.ErrClosed
	}
	opened := l.handles[segment]
	if opened == nil {
		file, err := l.fs.Open(l.GetPath(segment))
		if err != nil {
			return nil, err
		}
		if len(l.handles) >= l.MaxOpenFiles {
			for evicted := range l.handles { // Map order makes this random eviction.
				l.evictHandle(evicted)
				break
			}
		}
		opened = &handle{file: file, descriptor: file.Fd(), referenceCount: 1}
		l.handles[segment] = opened
	}
	opened.referenceCount++
	return opened, nil
}

func (h *handle) releaseReference() {
	if h.referenceCount--; h.referenceCount == 0 {
		_ = h.file.Close() // Read-only, so no data is at stake.
	}
}

func (l *Log) evictHandle(segment SegmentID) {
	if opened := l.handles[segment]; opened != nil {
		delete(l.handles, segment)
		opened.releaseReference()
	}
}

// DeleteSegment durably removes segment. Reads in progress finish.
func (l *Log) DeleteSegment(segment SegmentID) error {
	// Freeing the file's blocks takes milliseconds. If it were still open, that would happen in a Close under the mutex.
	l.closeSegment(segment)
	if err := l.fs.Remove(l.GetPath(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.closeSegment(segment) // A read may have opened it again.
	return SyncDirectory(l.fs, l.directory)
}

func (l *Log) closeSegment(segment SegmentID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.evictHandle(segment)
}

// Close releases the files that were opened for reading.
func (l *Log) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for segment := range l.handles {
		l.evictHandle(segment)
	}
	l.handles = nil
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(filesystem vfs.FS, directory string) error {
	file, err := filesystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
