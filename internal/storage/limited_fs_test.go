package storage

import (
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// limitedDisk is a filesystem of a fixed size. A write or a preallocation beyond it fails with ENOSPC.
type limitedDisk struct {
	totalBytes int64

	mutex        sync.Mutex
	usedBytes    int64
	peakBytes    int64             // The highest usedBytes.
	foreignBytes int64             // Of another program.
	fileSizes    map[string]*int64 // Allocated bytes.
}

func newLimitedDisk(totalBytes int64) *limitedDisk {
	return &limitedDisk{totalBytes: totalBytes, fileSizes: map[string]*int64{}}
}

// fillDisk lets another program take all free space.
func (d *limitedDisk) fillDisk() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.foreignBytes = d.totalBytes - d.usedBytes
}

func (d *limitedDisk) getFreeBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.totalBytes - d.usedBytes - d.foreignBytes
}

func (d *limitedDisk) growFile(size *int64, end int64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	growth := max(end-*size, 0)
	if growth > d.totalBytes-d.usedBytes-d.foreignBytes {
		return syscall.ENOSPC
	}
	*size, d.usedBytes = *size+growth, d.usedBytes+growth
	d.peakBytes = max(d.peakBytes, d.usedBytes)
	return nil
}

func (d *limitedDisk) getFileSize(name string) *int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fileSizes[name] == nil {
		d.fileSizes[name] = new(int64)
	}
	return d.fileSizes[name]
}

// replaceFile frees the file called name, and moves the file called source to it unless source is empty.
func (d *limitedDisk) replaceFile(name, source string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if size := d.fileSizes[name]; size != nil {
		d.usedBytes -= *size
	}
	d.fileSizes[name] = d.fileSizes[source]
	delete(d.fileSizes, source)
}

type limitedFS struct {
	vfs.FS
	disk *limitedDisk
}

func (f limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(f.disk.totalBytes), AvailBytes: uint64(f.disk.getFreeBytes())}, nil
}

func (f limitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	f.disk.replaceFile(name, "")
	return &limitedFile{File: file, disk: f.disk, size: f.disk.getFileSize(name)}, nil
}

func (f limitedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return &limitedFile{File: file, disk: f.disk, size: f.disk.getFileSize(name)}, nil
}

func (f limitedFS) Remove(name string) error {
	f.disk.replaceFile(name, "")
	return f.FS.Remove(name)
}

func (f limitedFS) RemoveAll(directory string) error {
	names, _ := f.List(directory) // A missing directory holds no files.
	for _, name := range names {
		f.disk.replaceFile(f.PathJoin(directory, name), "")
	}
	return f.FS.RemoveAll(directory)
}

func (f limitedFS) Rename(oldName, newName string) error {
	f.disk.replaceFile(newName, oldName)
	return f.FS.Rename(oldName, newName)
}

type limitedFile struct {
	vfs.File
	disk   *limitedDisk
	size   *int64
	offset int64
}

func (f *limitedFile) Write(data []byte) (int, error) {
	if err := f.disk.growFile(f.size, f.offset+int64(len(data))); err != nil {
		return 0, err
	}
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.disk.growFile(f.size, offset+int64(len(data))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *limitedFile) Preallocate(offset, length int64) error {
	return f.disk.growFile(f.size, offset+length)
}
