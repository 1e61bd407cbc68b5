// Package archive keeps the noncurrent versions of a key in archive rows, and reads them under the key's entry, its head
// (docs/internals/rules.md). A coordinator calls it before it replaces a head.
package archive

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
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
func NeedsPreparation(head *object.Entry) bool {
	state := head.GetVersionState()
	return state.HasVersion() || state.HasPendingChange()
}

// ErrRowRemoved says that the current version cannot be archived under its ID, and needs wire.ReissueVersion.
var ErrRowRemoved = wire.NewError(wire.CodeUnavailable, "the archive row of the current version has been removed")

// isRowRemoved reports whether a forced recovery has kept the tombstone of the archive row of head's version, but has lost the
// head that deleted that version.
func (a Archive) isRowRemoved(ctx context.Context, config *routing.Config, head *object.Entry) (bool, error) {
	state := head.GetVersionState()
	if !state.HasVersion() || state.ID.GetEpoch() >= config.Epoch {
		return false, nil
	}
	row, err := a.ReadItem(ctx, config, object.FormatArchiveKey(head.Key, state.ID), true)
	return err == nil && row.Entry.Version == object.MaxVersion, err
}

// PrepareWrite precedes each proposal that adds a version after head, which is chosen (A2). It may return ErrRowRemoved.
func (a Archive) PrepareWrite(ctx context.Context, config *routing.Config, head Item, isNull bool) error {
	state := head.Entry.GetVersionState()
	if !state.IsKeptBy(isNull) {
		return a.ApplyPendingChange(ctx, config, head.Entry)
	} else if head.IsDamaged {
		return createDamageError(head.Entry.Key, &state)
	} else if isRemoved, err := a.isRowRemoved(ctx, config, head.Entry); err != nil {
		return err
	} else if isRemoved {
		return ErrRowRemoved
	}
	var group errgroup.Group
	if state.HasPendingChange() {
		group.Go(func() error { return a.ApplyPendingChange(ctx, config, head.Entry) })
	}
	err := a.StoreItem(ctx, config, Item{Entry: object.CreateArchiveRow(head.Entry), Body: head.Body})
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
