package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	ballastDirectoryName   = "ballast"
	ballastFilesPerSegment = 32
)

// ballast is disk space that the store holds in preallocated files, so that another program cannot take it. A write that
// fails with ENOSPC deletes one of them and is repeated.
type ballast struct {
	fs        vfs.FS
	directory string
	fileBytes int64

	mutex      sync.Mutex
	fileSizes  []int64 // The files are named by their indexes.
	totalBytes int64
}

func (b *ballast) getPath(index int) string { return b.fs.PathJoin(b.directory, strconv.Itoa(index)) }

// loadFiles counts the existing files. It writes nothing.
func (b *ballast) loadFiles() {
	for b.addFile() {
	}
}

// addFile counts the next file if it exists. A copy of the data directory has the files, but not their blocks.
func (b *ballast) addFile() (isFound bool) {
	info, err := b.fs.Stat(b.getPath(len(b.fileSizes)))
	if err != nil {
		return false
	}
	size := b.fileBytes
	if stat, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		size = stat.Blocks * 512
	}
	if size > 0 {
		b.fileSizes, b.totalBytes = append(b.fileSizes, size), b.totalBytes+size
	}
	return size > 0
}

// visitSize calls visit while no file is created or deleted.
func (b *ballast) visitSize(visit func(byteCount int64)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	visit(b.totalBytes)
}

// shrinkByOneFile deletes a file if the size is well above targetBytes. It reports whether it did.
func (b *ballast) shrinkByOneFile(targetBytes int64) (isShrunk bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalBytes >= targetBytes+2*b.fileBytes && b.deleteFile()
}

// growByOneFile creates a file if the size is below targetBytes. It reports whether it did.
func (b *ballast) growByOneFile(targetBytes int64) (isGrown bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.totalBytes >= targetBytes {
		return false
	}
	path := b.getPath(len(b.fileSizes))
	file, err := b.fs.Create(path, vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) && b.fs.MkdirAll(b.directory, 0o700) == nil {
		file, err = b.fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return false
	}
	if errors.Join(file.Preallocate(0, b.fileBytes), file.Close()) != nil || !b.addFile() {
		_ = b.fs.Remove(path) // The next attempt replaces it.
		return false
	}
	return true
}

func (b *ballast) deleteFile() (isDeleted bool) {
	last := len(b.fileSizes) - 1
	if last < 0 {
		return false
	}
	if err := b.fs.Remove(b.getPath(last)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	b.totalBytes, b.fileSizes = b.totalBytes-b.fileSizes[last], b.fileSizes[:last]
	return true
}

func (b *ballast) releaseFile() (isReleased bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.deleteFile()
}

// adjustBallast resizes the ballast to its budget, as far as the disk allows. It tries even if statfs reports no free
// space, because that excludes the blocks that a filesystem reserves for root.
func (s *Store) adjustBallast() {
	for isResized := true; isResized; {
		targetBytes := s.space.budget.Load().ballastBytes
		isResized = s.ballast.shrinkByOneFile(targetBytes) || s.ballast.growByOneFile(targetBytes)
	}
	s.measureSpace()
}

// retryWithBallast repeats write while it fails with ENOSPC and there is ballast to release.
func (s *Store) retryWithBallast(write func() error) error {
	for isReleased := true; ; {
		if err := write(); !errors.Is(err, syscall.ENOSPC) {
			return err
		} else if !isReleased {
			return fmt.Errorf("%w, and no ballast is left in %s; free 128 MiB on that filesystem", err, s.ballast.directory)
		}
		// Without ballast it is repeated once, because a failed attempt to grow the ballast may have held the space.
		isReleased = s.ballast.releaseFile()
		_ = seglog.SyncDirectory(s.options.FS, s.ballast.directory) // ext4 reuses the blocks only after a journal commit.
		s.measureSpace()
	}
}

// ballastFS passes the calls that need space through retryWithBallast. It repeats no fsync, whose failure may lose data.
type ballastFS struct {
	vfs.FS
	store *Store
}

func (s *Store) getBallastFS() vfs.FS { return ballastFS{s.options.FS, s} }

func (f ballastFS) Unwrap() vfs.FS { return f.FS }

func (f ballastFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = f.store.retryWithBallast(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return ballastFile{file, f.store}, nil
}

func (f ballastFS) Rename(oldName, newName string) error {
	return f.store.retryWithBallast(func() error { return f.FS.Rename(oldName, newName) })
}

func (f ballastFS) MkdirAll(path string, mode fs.FileMode) error {
	return f.store.retryWithBallast(func() error { return f.FS.MkdirAll(path, mode) })
}

type ballastFile struct {
	vfs.File
	store *Store
}

func (f ballastFile) Write(data []byte) (total int, err error) {
	err = f.store.retryWithBallast(func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}
