// Package archive keeps the noncurrent versions of a key in archive rows, and reads them under the key's entry, its head
// (docs/internals/rules.md). A coordinator calls it before it replaces a head.
package archive

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Item is an entry with its inline body.
type Item struct {
	Entry *object.Entry
	Body  []byte
	// IsDamaged says that a quorum holds the body damaged. Entry is intact.
	IsDamaged bool
}

// Quorum runs operations on the entries of a partition, under exactly the given config.
type Quorum interface {
	// ReadItem is R4.
	ReadItem(ctx context.Context, config *routing.Config, key string, isHeadOnly bool) (Item, error)
	// ListAtVersion is R4. With IncludeVersions, its items are heads or archive rows, with their states.
	ListAtVersion(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error)
	// StoreItem returns once a quorum holds item or a higher version.
	StoreItem(ctx context.Context, config *routing.Config, item Item) error
}

// Archive accesses archive rows through a Quorum.
type Archive struct{ Quorum }

// NeedsPreparation reports whether PrepareWrite may have anything to do for head.
func NeedsPreparation(config *routing.Config, head *object.Entry) bool {
	state := head.GetVersionState()
	return state.HasVersion() || state.HasPendingChange() || config.WasForced() || config.MayBePartialCopy()
}

// isPartialCopy reports whether version, which may be zero, predates a promotion that may have kept an archive row and lost the heads
// that follow its version.
func isPartialCopy(config *routing.Config, version object.Version) bool {
	return config.MayBePartialCopy() && version.IsBelow(object.GetUpgradeBase(0, config.Settings.Site.Generation))
}

// predatesLoss reports whether the version id predates a forced recovery or a forced promotion.
func predatesLoss(config *routing.Config, id object.Version) bool {
	return config.WasForced() && id.GetEpoch() < config.Epoch || isPartialCopy(config, id)
}

// removeUnadmittedRows precedes the first version that key gets after a forced recovery or promotion. That may have kept rows above
// head, whose versions every read has reported as lost, and the new version would admit them. It may return ErrNeedsReissue.
func (a Archive) removeUnadmittedRows(ctx context.Context, config *routing.Config, key string, head *object.Entry) error {
	currentID := head.GetVersionState().ID
	if !predatesLoss(config, currentID) {
		return nil
	}
	rows := a.openKeyRows(config, key)
	for position := object.FormatArchivePrefix(key); ; {
		row, err := rows.findNextRow(ctx, position)
		if err != nil || row == nil || row.VersionState.ID.IsBelow(currentID) {
			return err
		}
		// An interrupted copy of a later head may still appear and need this row, until R7 has chosen a head in this bucket.
		if isPartialCopy(config, head.Version) && (row.VersionState.ID != currentID || head.Version.IsBelow(row.Version)) {
			return ErrNeedsReissue
		} else if row.VersionState.ID == currentID {
			return nil
		}
		if position = row.Key; predatesLoss(config, row.VersionState.ID) { // A later one is that of a competing write.
			if err := a.removeRow(ctx, config, key, row.VersionState.ID); err != nil {
				return err
			}
		}
	}
}

// ErrNeedsReissue says that wire.ReissueVersion must precede a new version.
var ErrNeedsReissue = wire.NewError(wire.CodeUnavailable, "the archive rows of the key show writes that a forced recovery or promotion has lost")

// readRecoveredRowVersion returns the Version of the archive row of head's version, if a forced recovery may have kept that row
// and lost the heads that precede it, and otherwise zero. object.MaxVersion means that a lost head has deleted the version.
func (a Archive) readRecoveredRowVersion(ctx context.Context, config *routing.Config, head *object.Entry) (object.Version, error) {
	state := head.GetVersionState()
	if !state.HasVersion() || state.ID.GetEpoch() >= config.Epoch {
		return object.Version{}, nil
	}
	row, err := a.ReadItem(ctx, config, object.FormatArchiveKey(head.Key, state.ID), true)
	if err != nil {
		return object.Version{}, err
	}
	return row.Entry.Version, nil
}

// PrepareWrite precedes each proposal that adds a version after head, which is chosen (A2). It may return ErrNeedsReissue.
func (a Archive) PrepareWrite(ctx context.Context, config *routing.Config, key string, head Item, isNull bool) error {
	state := head.Entry.GetVersionState()
	if err := a.removeUnadmittedRows(ctx, config, key, head.Entry); err != nil {
		return err
	} else if !state.IsKeptBy(isNull) {
		return a.ApplyPendingChange(ctx, config, head.Entry)
	} else if head.IsDamaged {
		return createDamageError(head.Entry.Key, &state)
	}
	row := object.CreateArchiveRow(head.Entry)
	if heldVersion, err := a.readRecoveredRowVersion(ctx, config, head.Entry); err != nil {
		return err
	} else if heldVersion == object.MaxVersion {
		return ErrNeedsReissue
	} else if row.Version.IsBelow(heldVersion) {
		// The held row has the tags of a lost head. The base of the next instance is above that, and below every later head.
		row.Version = consensus.ComputeBase(consensus.ComputeSuccessor(config, key, head.Entry.Version))
	}
	var group errgroup.Group
	if state.HasPendingChange() {
		group.Go(func() error { return a.ApplyPendingChange(ctx, config, head.Entry) })
	}
	err := a.StoreItem(ctx, config, Item{Entry: row, Body: head.Body})
	if pendingErr := group.Wait(); err == nil {
		return pendingErr
	}
	return err
}

// ApplyPendingChange makes the archive rows at a quorum show the write of head, which is chosen.
func (a Archive) ApplyPendingChange(ctx context.Context, config *routing.Config, head *object.Entry) error {
	state := head.GetVersionState()
	if !state.RemovedID.IsZero() {
		return a.removeRow(ctx, config, head.Key, state.RemovedID)
	} else if state.RetaggedID.IsZero() {
		return nil
	}
	row, err := a.ReadItem(ctx, config, object.FormatArchiveKey(head.Key, state.RetaggedID), false)
	if err != nil || row.IsDamaged || !row.Entry.IsLive() || !row.Entry.Version.IsBelow(head.Version) {
		return err
	}
	row.Entry = applyPendingTags(row.Entry, head)
	return a.StoreItem(ctx, config, row)
}

// applyPendingTags returns row as it is once it shows the write of head.
func applyPendingTags(row, head *object.Entry) *object.Entry {
	state := head.GetVersionState()
	if state.RetaggedID != row.GetVersionState().ID || !row.Version.IsBelow(head.Version) {
		return row
	}
	retagged := *row
	retagged.Version, retagged.Attributes = head.Version, object.SetAttribute(row.Attributes, object.TagsAttribute, state.Tags)
	return &retagged
}

func (a Archive) removeRow(ctx context.Context, config *routing.Config, key string, id object.Version) error {
	return a.StoreItem(ctx, config, Item{Entry: object.CreateArchiveTombstone(key, id)})
}

func createDamageError(key string, state *object.VersionState) error {
	return wire.NewError(wire.CodeUnavailable, "version %s of key %q is damaged on a quorum; delete that version if it is not repaired", state.FormatID(key), key)
}
