package archive

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ReadVersion reads the head, and then the archive row if the selected version is noncurrent (A6).
func (a Archive) ReadVersion(ctx context.Context, config *routing.Config, request *wire.GetVersionRequest) (*wire.GetVersionReply, error) {
	var previousHead object.Version
	for {
		head, err := a.ReadItem(ctx, config, request.Key, request.IsHeadOnly)
		if err != nil {
			return nil, err
		}
		state := head.Entry.GetVersionState()
		id := resolveSelector(request.Selector, &state)
		found, err := a.findVersion(ctx, config, head, id, request.IsHeadOnly)
		switch {
		case err != nil:
			return nil, err
		case found.Entry != nil:
			return createVersionReply(request, found, head.Entry.Version)
		case request.Selector.IsNull && !id.IsZero() && head.Entry.Version != previousHead:
			previousHead = head.Entry.Version // A later null version may have replaced that of the head.
		case request.AcceptsAbsence:
			return &wire.GetVersionReply{Entry: object.Entry{Key: request.Key, IsTombstone: true}, HeadVersion: head.Entry.Version}, nil
		default:
			return nil, createNotFoundError(request.Key)
		}
	}
}

// resolveSelector returns the ID that selector names under head, or zero.
func resolveSelector(selector wire.VersionSelector, head *object.VersionState) object.Version {
	switch {
	case selector.IsNull && !head.IsNull:
		return head.NullID
	case selector.ID.IsZero():
		return head.ID
	}
	return selector.ID
}

// findVersion returns head or the archive row of id, whichever holds that version, or else an Item without an Entry.
func (a Archive) findVersion(ctx context.Context, config *routing.Config, head Item, id object.Version, isHeadOnly bool) (Item, error) {
	state := head.Entry.GetVersionState()
	if id.IsZero() || state.ID.IsBelow(id) {
		return Item{}, nil
	} else if id == state.ID {
		return head, nil
	}
	row, err := a.ReadItem(ctx, config, object.FormatArchiveKey(head.Entry.Key, id), isHeadOnly)
	if err != nil || !row.Entry.IsLive() || !state.IsNoncurrent(new(row.Entry.GetVersionState())) {
		return Item{}, err
	}
	row.Entry = applyPendingTags(row.Entry, head.Entry)
	return row, nil
}

func createVersionReply(request *wire.GetVersionRequest, found Item, headVersion object.Version) (*wire.GetVersionReply, error) {
	entry, state := *found.Entry, found.Entry.GetVersionState()
	if found.IsDamaged && !request.IsHeadOnly {
		return nil, createDamageError(request.Key, &state)
	}
	state = state.GetIdentity()
	entry.Key, entry.Version, entry.ModifiedAt, entry.IsTombstone = request.Key, state.ID, state.CreatedAt, state.IsMarker
	entry.Attributes = object.SetAttribute(entry.Attributes, object.VersionStateAttribute, state.Encode())
	return &wire.GetVersionReply{Entry: entry, Body: found.Body, HeadVersion: headVersion, LastChange: found.Entry.GetLastChange()}, nil
}

func createNotFoundError(key string) error {
	return wire.NewError(wire.CodeNotFound, "key %q has no such version", key)
}
