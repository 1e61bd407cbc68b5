package storage

import (
	"bufio"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/flow/background"
)

// tableFile buffers the writes of an index table. Pebble's own buffer has 4 KiB, so each block costs a system call.
// It is also the point at which Pebble's flushes and compactions yield the processor.
type tableFile struct {
	vfs.File
	buffer *bufio.Writer
	task   background.Task
	store  *Store
}

func newTableFile(file vfs.File, s *Store, category vfs.DiskWriteCategory) *tableFile {
	var output io.Writer = file
	var mayWait func() bool // Not a flush: commits wait for it once the next memtable is full.
	if category == compactionCategory {
		output, mayWait = compactionOutput{file, s}, s.mayIndexWorkWait
	}
	return &tableFile{File: file, store: s, buffer: bufio.NewWriterSize(output, s.tuning.tableBufferBytes), task: s.budget.StartTask(mayWait)}
}

func (f *tableFile) Write(data []byte) (int, error) {
	f.task.YieldIfDue()
	f.store.counters.tableBytes.Add(int64(len(data)))
	return f.buffer.Write(data)
}

func (f *tableFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *tableFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo only starts the write-back of what has left the buffer, so it never reports a full sync.
func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }
