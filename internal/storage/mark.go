package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Mark is the high-water mark: how far the log has been synced, kept outside the data directory so that a rollback of
// the disk does not roll it back too. It must survive a crash of the process, and must not survive a reboot.
type Mark interface {
	// Load returns the current value, which is zero if there is no mark.
	Load() MarkValue
	// Reset replaces the value.
	Reset(MarkValue)
	// Advance replaces the position. It is called after every fsync.
	Advance(position uint64)
}

// MarkValue is the content of a Mark.
type MarkValue struct {
	NodeIDHash  uint64
	Incarnation routing.Incarnation
	Position    uint64
}

func hashNodeID(id routing.NodeID) uint64 { return xxh3.HashString(string(id)) | 1 }

// MemoryMark is a Mark for simulations and tests. The zero value is no mark, as after a reboot.
type MemoryMark struct {
	mutex sync.Mutex
	value MarkValue
}

// Load implements Mark.
func (m *MemoryMark) Load() MarkValue {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.value
}

// Reset implements Mark.
func (m *MemoryMark) Reset(value MarkValue) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.value = value
}

// Advance implements Mark.
func (m *MemoryMark) Advance(position uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.value.Position = position
}

// Clone returns an independent copy. To simulate a crash, clone the mark first and the filesystem second.
func (m *MemoryMark) Clone() *MemoryMark {
	clone := &MemoryMark{value: m.Load()}
	return clone
}

// FileMark is a Mark in a locked, memory-mapped file, which belongs on tmpfs.
type FileMark struct {
	file    *os.File
	mapping []byte
	words   *markWords
}

type markWords struct {
	nodeIDHash, incarnation, position atomic.Uint64
	// bootIDHash invalidates a mark that outlived a reboot because it is not on tmpfs. It may have missed updates.
	bootIDHash atomic.Uint64
	unused     atomic.Uint64 // Present in the files of disk format 2, and absent from those of format 1.
}

// OpenFileMark opens or creates the mark at path. It fails if another process has it open.
func OpenFileMark(path string) (*FileMark, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, fmt.Errorf("open mark: %w", err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open mark: %w", err)
	}
	mapping, err := mapMarkFile(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open mark %s: %w", path, err), file.Close())
	}
	mark := &FileMark{file: file, mapping: mapping, words: (*markWords)(unsafe.Pointer(&mapping[0]))}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Empty on systems other than Linux.
	if hash := xxh3.Hash(bootID); mark.words.bootIDHash.Load() != hash {
		mark.Reset(MarkValue{})
		mark.words.bootIDHash.Store(hash)
	}
	return mark, nil
}

// RemoveFileMark deletes the mark at path, unless a process has it open.
func RemoveFileMark(path string) error {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		if err = unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB); err == nil {
			err = os.Remove(path)
		}
	}
	if err == nil || errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.EWOULDBLOCK) {
		return nil
	}
	return fmt.Errorf("remove mark %s: %w", path, err)
}

// mapMarkFile locks file and maps it through a second descriptor. A mapping can outlive a killed process for a moment,
// and would keep the lock of its descriptor.
func mapMarkFile(file *os.File) ([]byte, error) {
	const size = int64(unsafe.Sizeof(markWords{}))
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another process holds its lock: %w", err)
	}
	info, err := file.Stat()
	if err == nil && (info.Size() == 0 || info.Size() == int64(unsafe.Offsetof(markWords{}.unused))) {
		_, err = file.WriteAt(make([]byte, size-info.Size()), info.Size()) // Unlike Truncate, this reports a full tmpfs instead of a later SIGBUS.
	} else if err == nil && info.Size() != size {
		err = fmt.Errorf("file has %d bytes, expected %d", info.Size(), size)
	}
	if err != nil {
		return nil, err
	}
	mapped, err := os.OpenFile(file.Name(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer mapped.Close()
	return unix.Mmap(int(mapped.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Load implements Mark.
func (m *FileMark) Load() MarkValue {
	return MarkValue{m.words.nodeIDHash.Load(), routing.Incarnation(m.words.incarnation.Load()), m.words.position.Load()}
}

// Reset implements Mark. The incarnation is written first, so a crash in between cannot lower the position of the
// previous incarnation.
func (m *FileMark) Reset(value MarkValue) {
	m.words.incarnation.Store(uint64(value.Incarnation))
	m.words.position.Store(value.Position)
	m.words.nodeIDHash.Store(value.NodeIDHash)
}

// Advance implements Mark.
func (m *FileMark) Advance(position uint64) { m.words.position.Store(position) }

// Close releases the lock and keeps the file. The store must be closed first.
func (m *FileMark) Close() error { return errors.Join(unix.Munmap(m.mapping), m.file.Close()) }
