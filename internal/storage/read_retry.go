package storage

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// This file tells a bad sector from an outage of the disk, for the reads whose failure has no cheap remedy.

const (
	readRetryDelay = 250 * time.Millisecond
	// After these times, an unreadable log makes the disk lost, and an unreadable index is rebuilt.
	logReadTimeout   = 15 * time.Second
	indexReadTimeout = 3 * time.Second
)

// readRetrier repeats reads that fail with EIO. They share one timeout, which starts again once a repeated read succeeds.
type readRetrier struct{ firstFailure atomic.Pointer[time.Time] }

// retryRead repeats read, which has returned err, and returns its last error.
func (r *readRetrier) retryRead(timeout time.Duration, err error, read func() error) error {
	if !seglog.IsUnreadable(err) {
		return err
	}
	now := time.Now()
	start := r.firstFailure.Load()
	if start == nil {
		start = &now
		r.firstFailure.Store(start)
	}
	for err = read(); seglog.IsUnreadable(err) && time.Since(*start) < timeout; err = read() {
		time.Sleep(readRetryDelay)
	}
	if err == nil {
		r.firstFailure.Store(nil)
	}
	return err
}

// retryLogRead is the log's RetryRead during recovery. It returns EIO only for what looks like a bad sector.
func (r *recovery) retryLogRead(segment seglog.SegmentID, err error, read func() error) error {
	if err = r.logReads.retryRead(logReadTimeout, err, read); !seglog.IsUnreadable(err) {
		return err
	}
	if !r.log.IsAnyBlockReadable(segment) {
		return fmt.Errorf("no part of %s has been readable for %v (%s); start again once the disk works, "+
			"or delete that file to recover from the peers", r.log.GetPath(segment), logReadTimeout, err.Error())
	}
	r.unreadable[segment] = true
	return err
}

// skipUnreadableEnd continues the log in a new segment if the last one has a bad sector. The writer would erase the
// frames that it may hide, and cannot write a part of a block that it cannot read.
func (r *recovery) skipUnreadableEnd() error {
	end := r.appender.getOpenGroup().end.position
	if end.GetOffset() > 0 {
		if err := r.log.ReadAt(make([]byte, 1), end-1); err != nil && !seglog.IsDataLoss(err) {
			return err
		}
	}
	if !r.unreadable[end.GetSegment()] {
		return nil
	}
	size, err := r.log.GetFileSize(end.GetSegment())
	if err != nil {
		return err
	}
	// A later rebuild may read the hidden frames, so their sequences are not reused. No operation is smaller than a header.
	r.appender.getOpenGroup().end.sequence += uint64(max(size-end.GetOffset(), 0) / seglog.HeaderSize)
	if err := r.skipDamage("the last segment has an unreadable block", end, seglog.NewPosition(end.GetSegment()+1, 0)); err != nil {
		return err
	}
	return r.publishReplayed()
}

func (f indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return tableReader{file, seglog.NewFileReader(f.store.options.FS, name, file), f.store}, nil
}

// tableReader treats a block of an index table that stays unreadable as corrupt.
type tableReader struct {
	vfs.File
	reader io.ReaderAt
	store  *Store
}

func (t tableReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	read := func() (err error) {
		count, err = t.reader.ReadAt(buffer, offset)
		return err
	}
	if err = t.store.indexReads.retryRead(indexReadTimeout, read(), read); seglog.IsUnreadable(err) {
		t.store.handleIndexCorruption(err)
	}
	return count, err
}
