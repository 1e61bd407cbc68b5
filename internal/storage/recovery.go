package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// errIndexUnusable means that the index is damaged or does not match the log.
var errIndexUnusable = errors.New("index is unusable")

// recovery is the state of Open.
type recovery struct {
	*Store
	mark       MarkValue
	standing   diskStanding // Empty until it is known.
	segments   []seglog.SegmentID
	publisher  publisher
	frameCount int
	// lastWriteAt is when the log was last modified before this start.
	lastWriteAt time.Time
	// indexedEnd is the checkpoint of a discarded index, which proves that the log once reached it.
	indexedEnd seglog.Position
	// hasForeignIndex means that the discarded index had the salt of another log or history.
	hasForeignIndex bool
	// needsMigration means that the index predates layoutAcceptedTable.
	needsMigration bool
	// isFullReplay means that the index was empty before the replay.
	isFullReplay bool
	// surplus are the segments on disk that compaction has deleted.
	surplus []seglog.SegmentID
	// unreadable are the segments in which a read has kept failing.
	unreadable map[seglog.SegmentID]bool
	logReads   readRetrier
}

// recoverState brings the index up to the end of the log, and takes a new incarnation.
func (r *recovery) recoverState() error {
	s, startTime := r.Store, time.Now()
	if err := r.openDirectory(); err != nil {
		return err
	}
	if err := r.readLastWriteTime(); err != nil {
		return err
	}
	if err := r.discardFailedWrite(); err != nil {
		return fmt.Errorf("sync the newest segment: %w", err)
	}
	s.log.RetryRead = r.retryLogRead
	defer func() { s.log.RetryRead = nil }()
	err := r.replayIntoExistingIndex()
	isRebuilt := errors.Is(err, errIndexUnusable) || s.counters.isIndexCorrupt.Load()
	if isRebuilt {
		s.options.Logger.Warn("rebuilding the index from the log", "reason", err, "segment_count", len(r.segments))
		err = r.rebuildIndex()
	}
	if err == nil {
		err = r.skipUnreadableEnd()
	}
	if err != nil {
		return err
	}
	end := s.appender.getOpenGroup().end
	if end.position < r.indexedEnd {
		if err := r.reportUntracedDamage("the log ends before the checkpoint of the index", end.position); err != nil {
			return err
		}
	}
	if r.standing == "" && r.hasForeignIndex && s.identity.classifyDisk(r.mark, end.position) != diskAtMark {
		if err := r.reportUntracedDamage("the index and the identity belong to different histories", end.position); err != nil {
			return err
		}
	}
	if r.standing == "" {
		if err := r.setStanding(s.identity.classifyDisk(r.mark, end.position), end); err != nil {
			return err
		}
	}
	if r.standing != diskAtMark {
		if err := r.rotateSalt(end.position); err != nil {
			return err
		}
	}
	if s.writer, err = s.log.NewWriter(end.position, s.tuning.prewriteBytes); err != nil {
		return err
	}
	s.options.Mark.Reset(MarkValue{hashNodeID(s.options.NodeID), s.identity.Incarnation, uint64(end.position)})
	s.counters.hasReplayed = r.frameCount > 0
	s.options.Logger.Info("opened the store", "disk", r.standing, "incarnation", s.identity.Incarnation, "position", end.position,
		"replayed_frames", r.frameCount, "is_index_rebuilt", isRebuilt, "duration", time.Since(startTime))
	return s.getFailure()
}

func (r *recovery) openDirectory() (err error) {
	filesystem := r.options.FS
	if err := r.createDirectory(r.getPath(logDirectoryName)); err != nil {
		return err
	}
	if r.directoryLock, err = filesystem.Lock(r.getPath("LOCK")); err != nil {
		return fmt.Errorf("lock the directory (is another server using it?): %w", err)
	}
	r.ballast = ballast{fs: filesystem, directory: r.getPath(ballastDirectoryName), fileBytes: max(r.options.SegmentBytes/ballastFilesPerSegment, 4<<10)}
	r.ballast.loadFiles()
	r.measureSpace()
	needsSave, err := r.loadIdentity()
	if err != nil {
		return err
	}
	r.log = seglog.New(filesystem, r.getPath(logDirectoryName), r.identity.Salt)
	r.log.SaltChanges = r.identity.SaltChanges
	r.log.MaxOpenFiles = r.options.MaxOpenFiles / 3
	r.log.RetryWrite = r.retryWithBallast
	if r.segments, err = r.log.ListSegments(); err != nil {
		return err
	}
	if len(r.segments) == 0 {
		return r.setStanding(diskEmpty, checkpoint{})
	} else if err := r.checkSingleHistory(); err != nil {
		return err
	} else if needsSave {
		return r.saveIdentity()
	}
	return nil
}

// discardFailedWrite removes what a failed fsync may have left in the newest segment: cached pages that are not on the
// disk, and blocks after the mark that cannot be read. Nothing after the mark has been visible.
func (r *recovery) discardFailedWrite() error {
	if len(r.segments) == 0 {
		return nil
	}
	newest, marked := slices.Max(r.segments), seglog.Position(r.mark.Position)
	if err := r.log.EvictSegment(newest); err != nil || r.mark.Incarnation != r.identity.Incarnation || marked.GetSegment() != newest {
		return err
	}
	size, err := r.log.GetFileSize(newest)
	if err != nil || size <= marked.GetOffset() || marked.GetOffset() > 0 && r.log.ReadAt(make([]byte, 1), marked-1) != nil {
		return err
	}
	if seglog.IsUnreadable(r.log.ReadAt(make([]byte, size-marked.GetOffset()), marked)) {
		r.options.Logger.Warn("discarding unreadable blocks after the last synced frame", "position", marked)
		return r.log.TruncateSegment(marked)
	}
	return nil
}

// createDirectory durably creates path and its missing parents.
func (s *Store) createDirectory(path string) error {
	filesystem := s.options.FS
	parent := filesystem.PathDir(path)
	if _, err := filesystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return nil // Any other problem surfaces when the directory is used.
	}
	if err := s.createDirectory(parent); err != nil {
		return err
	}
	if err := filesystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return seglog.SyncDirectory(filesystem, parent)
}

// setStanding records the conclusion about the disk. A new incarnation is durable on return.
func (r *recovery) setStanding(standing diskStanding, end checkpoint) error {
	if r.standing = standing; standing == diskAtMark && r.options.SimulatesResume {
		return nil
	}
	if standing == diskAtMark && r.identity.foundFormatVersion <= 2 {
		r.upgradedIncarnation = r.identity.Incarnation
	}
	if standing != diskAtMark && r.identity.UncheckedSegment == 0 && len(r.segments) > 0 {
		r.identity.UncheckedSegment = slices.Max(r.segments)
	}
	r.identity.startIncarnation(standing, end)
	return r.saveIdentity()
}

// rotateSalt durably gives the frames from start on a new salt. A disk that is not at its mark may be a restored copy, whose
// original has used the same positions, sequences and keyspaces. The frames of either must be invalid in the other's log.
// It must precede the reset of the mark, so that the start after a crash repeats it.
func (r *recovery) rotateSalt(start seglog.Position) error {
	earlier := slices.DeleteFunc(slices.Clone(r.identity.SaltChanges), func(change seglog.SaltChange) bool { return change.Start >= start })
	r.identity.SaltChanges = slices.Concat(earlier, []seglog.SaltChange{{Start: start, Salt: rand.Uint64()}})
	r.log.SaltChanges = r.identity.SaltChanges
	return r.saveIdentity()
}

// getCheckpointSalt returns the salt of the last frame before end, which identifies the history that an index covers.
func (s *Store) getCheckpointSalt(end checkpoint) uint64 { return s.log.GetSalt(end.position - 1) }

func (r *recovery) replayIntoExistingIndex() error {
	if _, err := r.options.FS.Stat(r.getPath(rebuildFileName)); err == nil || r.options.ShouldRebuildIndex {
		return fmt.Errorf("%w: a rebuild was requested", errIndexUnusable)
	}
	if err := r.openIndex(); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EMFILE) || errors.Is(err, fs.ErrPermission) {
		return err // A rebuild would discard a sound index and fail in the same way.
	} else if err != nil {
		return fmt.Errorf("%w: %w", errIndexUnusable, err)
	}
	if err := r.checkIndexSequence(); err != nil {
		return err
	}
	value, err := readValue(r.index, []byte{tableCheckpoint})
	if err != nil {
		return err
	} else if value == nil {
		if levels, err := r.index.SSTables(); err != nil || len(slices.Concat(levels...)) > 0 {
			return fmt.Errorf("%w: it has tables but no checkpoint", errIndexUnusable)
		}
		return r.replayLog(r.getLogStart(), 0)
	}
	start, salt, bundleCount := decodeCheckpoint(value)
	if salt != r.getCheckpointSalt(start) || len(r.segments) == 0 || r.contradictsCheckpoint(start) {
		// The log may belong to the index and not to the identity, so that its last frames are invalid.
		r.hasForeignIndex = true
		return fmt.Errorf("%w: it belongs to another log", errIndexUnusable)
	}
	if r.indexedEnd = start.position; !r.canResumeAt(start.position) {
		return fmt.Errorf("%w: the log does not continue at its checkpoint %v", errIndexUnusable, start.position)
	}
	r.needsMigration = decodeIndexLayout(value) < layoutAcceptedTable
	return r.replayLog(start, bundleCount)
}

// checkIndexSequence detects a MANIFEST that is damaged after its first record. Pebble ignores it from there on, and
// starts its sequence numbers again: rows of its tables are then hidden at first, and later override newer ones.
func (r *recovery) checkIndexSequence() error {
	levels, err := r.index.SSTables()
	batch := r.index.NewBatch() // It has no row, and only receives the next sequence number.
	defer batch.Close()
	if err = errors.Join(err, batch.LogData(nil, nil), batch.Commit(pebble.NoSync)); err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= batch.SeqNum() {
			return fmt.Errorf("%w: table %v has sequence number %d, but the MANIFEST continues at %d",
				errIndexUnusable, table.FileNum, table.LargestSeqNum, batch.SeqNum())
		}
	}
	return nil
}

// canResumeAt reports whether the log reaches position and has no missing segment after it. The index is flushed
// before a segment is deleted, so this holds for any index that belongs to the log.
func (r *recovery) canResumeAt(position seglog.Position) bool {
	index, isFound := slices.BinarySearch(r.segments, position.GetSegment())
	if !isFound {
		return position.GetOffset() == 0 && index == len(r.segments) && index > 0 && r.segments[index-1] == position.GetSegment()-1
	}
	size, err := r.log.GetFileSize(position.GetSegment())
	isContiguous := int(r.segments[len(r.segments)-1]-position.GetSegment()) == len(r.segments)-1-index
	return isContiguous && err == nil && size >= position.GetOffset()
}

func (r *recovery) getLogStart() checkpoint {
	if len(r.segments) == 0 {
		return checkpoint{position: seglog.NewPosition(1, 0)}
	}
	return checkpoint{position: seglog.NewPosition(r.segments[0], 0)}
}

func (r *recovery) rebuildIndex() error {
	_ = r.closeIndex() // Its content is irrelevant. Nothing reports a failure once it is closed.
	r.failure.Store(nil)
	r.failed = make(chan struct{})
	r.counters.isIndexCorrupt.Store(false)
	if err := r.discardIndex(); err != nil {
		return err
	}
	return r.replayLog(r.getLogStart(), 0)
}

// loadTables reads the sources and the segment usage from the index, which is at start.
func (r *recovery) loadTables(start checkpoint) error {
	for source := range r.sources.All {
		r.sources.Store(source, nil)
	}
	r.resetKeyFilter(start.sequence)
	r.appender.groups = []*group{newGroup(start, new(rowSet))}
	r.appender.transaction.store = r.Store
	r.usage.segments, r.usage.end = map[seglog.SegmentID]*segmentUsage{}, start.position
	for _, id := range r.segments {
		r.usage.segments[id] = &segmentUsage{id: id}
	}
	err := r.scanPrefix([]byte{tableUsage}, func(key, value []byte) error {
		usage := r.usage.segments[seglog.SegmentID(parseTableKey(key))]
		if usage == nil {
			return fmt.Errorf("%w: it refers to the missing segment %d", errIndexUnusable, parseTableKey(key))
		}
		usage.decode(value)
		return r.checkSegmentLength(usage)
	})
	return errors.Join(err, r.scanPrefix([]byte{tableSource}, func(key, value []byte) error {
		r.publishSource(key, value)
		return nil
	}))
}

func (s *Store) reportProgress(format string, arguments ...any) {
	if s.options.OnProgress != nil {
		s.options.OnProgress(fmt.Sprintf(format, arguments...))
	}
}
