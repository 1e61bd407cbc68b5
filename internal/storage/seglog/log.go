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
	// RetryRead, unless nil, receives the error of a read of segment, and may repeat read. It must not change during a read.
	RetryRead func(segment SegmentID, err error, read func() error) error
	// SaltChanges are in ascending order of Start. They must not change while a frame is read or written.
	SaltChanges []SaltChange

	fs        vfs.FS
	directory string
	salt      uint64

	mutex   sync.Mutex
	handles map[SegmentID]*handle // nil after Close.
}

// handle is a read-only file that closes when its last reference is released. Log.handles holds one reference.
type handle struct {
	file           vfs.File
	reader         io.ReaderAt
	descriptor     uintptr
	referenceCount int
}

// New returns the log in directory, which must exist. salt applies before the first of SaltChanges, for the life of the log.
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
	err := l.readOnce(buffer, position)
	if err == nil || l.RetryRead == nil {
		return err
	}
	return l.RetryRead(position.GetSegment(), err, func() error { return l.readOnce(buffer, position) })
}

// IsAnyBlockReadable reports whether one of a few evenly spaced bytes of segment can be read.
func (l *Log) IsAnyBlockReadable(segment SegmentID) bool {
	const sampleCount = 16
	size, err := l.GetFileSize(segment)
	for index := int64(0); index <= sampleCount && err == nil && size > 0; index++ {
		if l.readOnce(make([]byte, 1), NewPosition(segment, (size-1)*index/sampleCount)) == nil {
			return true
		}
	}
	return false
}

// EvictSegment syncs segment and drops it from the page cache, so that reads return what the disk holds. After a failed
// fsync, Linux keeps the pages as clean, and ext4 never makes their extent readable, even if they are written and synced again.
func (l *Log) EvictSegment(segment SegmentID) error {
	return l.controlFile(segment, func(file vfs.File) error { return errors.Join(file.SyncData(), evictPageCache(file.Fd())) })
}

// TruncateSegment removes the bytes from end on, which must hold no acknowledged frame.
func (l *Log) TruncateSegment(end Position) error {
	return l.controlFile(end.GetSegment(), func(file vfs.File) error { return syscall.Ftruncate(int(file.Fd()), end.GetOffset()) })
}

// controlFile passes the file of segment to control, unless it is in memory and has no descriptor.
func (l *Log) controlFile(segment SegmentID, control func(vfs.File) error) error {
	file, err := l.fs.OpenReadWrite(l.GetPath(segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if file.Fd() != vfs.InvalidFd {
		err = control(file)
	}
	return errors.Join(err, file.Close())
}

func (l *Log) readOnce(buffer []byte, position Position) error {
	opened, err := l.acquireHandle(position.GetSegment())
	if err != nil {
		return err
	}
	count, err := opened.reader.ReadAt(buffer, position.GetOffset())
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

// IsDataLoss reports whether an error from ReadAt means that the bytes are gone or unreadable, as opposed to a failure of
// the process, such as a lack of descriptors.
func IsDataLoss(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || IsUnreadable(err)
}

// IsUnreadable reports whether err is that of a bad sector, or of an outage after which the bytes are intact.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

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
		opened = &handle{file: file, reader: NewFileReader(l.fs, l.GetPath(segment), file), descriptor: file.Fd(), referenceCount: 1}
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
