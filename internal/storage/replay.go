package storage

import (
	"errors"
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// replayBatchSize is the number of index rows after which replayed frames are published.
const replayBatchSize = 16384

// replayLog applies the log from start on. Afterwards the open group is at the end of the log.
func (r *recovery) replayLog(start checkpoint, bundleCount uint32) error {
	r.isFullReplay = start.sequence == 0 && start.position == r.getLogStart().position
	if err := r.loadTables(start); err != nil {
		return err
	}
	if err := r.loadDeferredRows(bundleCount); err != nil {
		return err
	}
	if r.needsMigration {
		if err := r.migrateIndex(); err != nil {
			return err
		}
	}
	if start.sequence > 0 {
		if err := errors.Join(r.prefetchRecords(), r.prefetchEntries(start.position)); err != nil {
			return err
		}
	}
	for index, id := range r.segments {
		if id < start.position.GetSegment() {
			continue
		}
		r.reportProgress("replaying log segment %d of %d", index+1, len(r.segments))
		if err := r.replaySegment(max(start.position, seglog.NewPosition(id, 0)), index == len(r.segments)-1); err != nil {
			return err
		}
	}
	if err := r.publishReplayed(); err != nil {
		return err
	}
	return r.checkSegments()
}

// replaySegment applies the frames from position to the end of its segment. Every frame that has a successor was
// synced, so a defect in it is corruption. Only the last frame of the newest segment can be torn.
func (r *recovery) replaySegment(position seglog.Position, isNewest bool) error {
	segment := position.GetSegment()
	r.appender.getOpenGroup().end.position = position
	var last *seglog.Frame
	for frame, err := range r.log.IterateFrames(position) {
		if seglog.IsDataLoss(err) {
			if err := r.reportUntracedDamage(err.Error(), position); err != nil {
				return err
			}
			break
		}
		if err == nil && last != nil {
			err = r.replayFrame(last)
		}
		if err == nil && frame.Position != position {
			err = r.skipDamage("no valid frame header", position, frame.Position)
		}
		if err != nil {
			return err
		}
		last, position = &frame, frame.GetNextPosition()
	}
	if last != nil {
		isMarked := r.mark.Incarnation == r.identity.Incarnation && r.mark.Position >= uint64(position)
		if isNewest && !isMarked {
			return r.replayUnconfirmedFrame(last)
		}
		if err := r.replayFrame(last); err != nil {
			return err
		}
	}
	if !isNewest && position.GetSegment() == segment {
		return r.skipDamage("segment ends before its last frame", position, seglog.NewPosition(segment+1, 0))
	}
	return nil
}

// replayUnconfirmedFrame applies a frame that may never have been synced, unless a part of it is known to be torn.
func (r *recovery) replayUnconfirmedFrame(frame *seglog.Frame) error {
	operations, err := decodeOperations(frame.Metadata)
	for _, o := range operations {
		if err == nil && o.Position >= frame.Position { // The body of an accepted value in an earlier frame was synced.
			_, err = r.readBody(o, object.Range{}, nil)
		}
	}
	if err == nil && !frame.IsDamaged {
		err = r.log.RewriteFrame(&frame.Header)
	}
	if seglog.IsUnreadable(err) && r.unreadable[frame.Position.GetSegment()] {
		return r.replayFrame(frame) // It may have been acknowledged. skipUnreadableEnd makes the disk lost.
	}
	if frame.IsDamaged || errors.Is(err, ErrDamaged) {
		r.options.Logger.Info("discarding a torn write at the end of the log", "position", frame.Position)
		return nil
	}
	if err != nil {
		return fmt.Errorf("recover the frame at %v: %w", frame.Position, err)
	}
	return r.replayFrame(frame)
}

func (r *recovery) replayFrame(frame *seglog.Frame) error {
	if frame.IsDamaged {
		if err := r.skipDamage("frame metadata fails its checksum", frame.Position, frame.Position); err != nil {
			return err
		}
	}
	operations, err := decodeOperations(frame.Metadata)
	if err != nil {
		return fmt.Errorf("decode the frame at %v: %w", frame.Position, err)
	}
	err = r.appender.transaction.runUpdate(func(t *Transaction) error {
		for _, o := range operations {
			previous, err := t.getCurrentRow(o)
			if err != nil {
				return err
			}
			t.applyOperation(o, o.encode(), previous)
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.frameCount++
	open := r.appender.getOpenGroup()
	if open.coverFrame(&frame.Header); len(open.rows.changes)+len(open.usageChanges) >= replayBatchSize {
		return r.publishReplayed()
	}
	return nil
}

func (r *recovery) publishReplayed() error {
	open := r.appender.getOpenGroup()
	r.appender.groups[0] = newGroup(open.end, new(rowSet))
	return r.publisher.publishGroup(r.Store, open, r.lastWriteAt)
}

// skipDamage continues the replay at next, after operations at position have been lost.
func (r *recovery) skipDamage(reason string, position, next seglog.Position) error {
	open := r.appender.getOpenGroup()
	open.usageChanges = append(open.usageChanges, usageChange{segment: position.GetSegment(), isDamaged: true})
	open.end.position = next
	return r.reportUntracedDamage(reason, position)
}

// reportUntracedDamage records the loss on disk before the index can move past it.
func (r *recovery) reportUntracedDamage(reason string, position seglog.Position) error {
	r.options.Logger.Error("log records are lost", "reason", reason, "position", position)
	if r.standing == diskDamaged {
		return nil
	}
	return r.setStanding(diskDamaged, checkpoint{})
}
