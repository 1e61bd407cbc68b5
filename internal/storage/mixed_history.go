package storage

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// Formats 1 and 2 kept their salt after a restore. So if a backup was copied over a directory that had continued differently,
// the frames and the index of both histories are valid, although they reuse positions, feed sequences and keyspaces.

// lastSingleSaltFormat is the last format whose log has one salt.
const lastSingleSaltFormat = 2

// keyspaceOwner is the source of a keyspace, and the first frame that shows it.
type keyspaceOwner struct {
	source   routing.SourceID
	position seglog.Position
}

func createMixedHistoryError(first, second string) error {
	return fmt.Errorf("the log holds two histories, as after a backup was copied over another directory: %s, but %s. The log is unchanged. "+
		"Move the directory away to recover from the peers, or restore one backup into an empty directory", first, second)
}

// checkSingleHistory returns an error if the log of an earlier format holds two histories. It precedes the first write, and leaves
// damage to the replay.
func (r *recovery) checkSingleHistory() error {
	if r.identity.foundFormatVersion > lastSingleSaltFormat {
		return nil
	}
	owners, previous := map[uint64]keyspaceOwner{}, seglog.Header{}
	for _, segment := range r.segments {
		for frame, err := range r.log.IterateFrames(seglog.NewPosition(segment, 0)) {
			if seglog.IsDataLoss(err) {
				break
			} else if err != nil {
				return err
			}
			if frame.Sequence < previous.Sequence {
				return createMixedHistoryError(fmt.Sprintf("the frame at %v ends at sequence %d", previous.Position, previous.Sequence),
					fmt.Sprintf("the later one at %v at sequence %d", frame.Position, frame.Sequence))
			}
			if err := claimKeyspaces(owners, &frame); err != nil {
				return err
			}
			previous = frame.Header
		}
	}
	return nil
}

// claimKeyspaces adds the keyspaces of frame to owners. It returns an error if one belongs to another source.
func claimKeyspaces(owners map[uint64]keyspaceOwner, frame *seglog.Frame) error {
	operations, err := decodeOperations(frame.Metadata)
	if err != nil {
		return fmt.Errorf("decode the frame at %v: %w", frame.Position, err)
	}
	for _, o := range operations {
		if owner, isOwned := owners[o.Keyspace]; !isOwned {
			owners[o.Keyspace] = keyspaceOwner{o.Source, frame.Position}
		} else if o.Keyspace != 0 && owner.source != o.Source {
			return createMixedHistoryError(fmt.Sprintf("the frame at %v gives keyspace %d to source %016x", owner.position, o.Keyspace, owner.source),
				fmt.Sprintf("the one at %v to source %016x", frame.Position, o.Source))
		}
	}
	return nil
}

// contradictsCheckpoint reports whether the log has a frame that no index with the checkpoint end can have covered. The log is the
// truth, so such an index is discarded.
func (r *recovery) contradictsCheckpoint(end checkpoint) bool {
	if len(r.identity.SaltChanges) > 0 { // The salt of the checkpoint identifies its history.
		return false
	}
	for frame, err := range r.log.IterateFrames(seglog.NewPosition((end.position - 1).GetSegment(), 0)) {
		if err != nil || frame.Position >= end.position {
			break
		}
		if next := frame.GetNextPosition(); next >= end.position {
			return next > end.position || frame.Sequence != end.sequence
		}
	}
	return false
}
