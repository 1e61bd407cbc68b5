package archive

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Change is one attempt at a wire.ChangeVersionRequest.
type Change struct {
	Request *wire.ChangeVersionRequest
	Head    Item       // The chosen entry of the key, with its body.
	Token   wire.Token // For the successor of Head.
	// CheckSpace fails unless a quorum has space for a write of kind.
	CheckSpace func(kind wire.WriteKind) error
}

// PrepareChange returns the head that makes the change, once it may be proposed (A2). The result has no Entry if the key
// needs no write.
func (a Archive) PrepareChange(ctx context.Context, config *routing.Config, change Change) (next Item, isSkipped bool, err error) {
	switch change.Request.Action {
	case wire.RemoveVersion:
		next, err = a.prepareRemoval(ctx, config, change)
	case wire.TagVersion, wire.SetVersionACL:
		next, err = a.prepareAttribute(ctx, config, change)
	case wire.RestoreVersion:
		return a.prepareRestore(ctx, config, change)
	case wire.ExpireVersion:
		next, err = a.prepareExpiry(ctx, config, change)
	default:
		err = wire.NewError(wire.CodeInvalid, "unknown version action %d", change.Request.Action)
	}
	return next, false, err
}

// prepareRemoval repeats the current version, or promotes the newest noncurrent one (A3).
func (a Archive) prepareRemoval(ctx context.Context, config *routing.Config, change Change) (Item, error) {
	head, id := change.Head, change.Request.ID
	if err := a.ApplyPendingChange(ctx, config, head.Entry); err != nil {
		return Item{}, err
	}
	if removed, err := a.findVersion(ctx, config, head, id, true); err != nil || removed.Entry == nil {
		return Item{}, err
	}
	state := head.Entry.GetVersionState()
	if id != state.ID {
		return change.createHead(config, head, state.CreateRemovalState(id, nil), head.Entry.GetReportedTime())
	}
	promoted, err := a.readNewestNoncurrent(ctx, config, head)
	if err != nil {
		return Item{}, err
	} else if change.Request.Action == wire.ExpireVersion && promoted.Entry.IsLive() { // The sweeper's listing has missed that row.
		return Item{}, wire.NewError(wire.CodePreconditionFailed, "the current version of key %q is not its only one", head.Entry.Key)
	}
	// The key's content changes, so its date must: a cache would take an earlier one for "not modified".
	return change.createHead(config, promoted, state.CreateRemovalState(id, new(promoted.Entry.GetVersionState())), change.Token.ModifiedAt)
}

// prepareExpiry is prepareRemoval, or deletes the current object, if nothing has changed since the sweeper's listing (B1).
func (a Archive) prepareExpiry(ctx context.Context, config *routing.Config, change Change) (Item, error) {
	head, request := change.Head, change.Request
	if head.Entry.Version != request.HeadVersion || config.StateVersion != request.StateVersion {
		return Item{}, wire.NewError(wire.CodePreconditionFailed, "the key has version %s, and the bucket state version %d", head.Entry.Version, config.StateVersion)
	} else if !request.ID.IsZero() {
		return a.prepareRemoval(ctx, config, change)
	}
	var state object.VersionState
	if isNull := config.Settings.Versioning == routing.VersioningSuspended; config.Settings.IsVersioned() {
		if err := a.PrepareWrite(ctx, config, head, isNull); err != nil {
			return Item{}, err
		}
		state = object.CreateSuccessorState(head.Entry, change.Token.Version, change.Token.ModifiedAt, isNull, config.StateVersion)
		state.IsMarker = true
	}
	return change.createHead(config, Item{Entry: new(object.Entry)}, state, change.Token.ModifiedAt)
}

// readNewestNoncurrent returns the archive row of the version before that of head, or an empty tombstone.
func (a Archive) readNewestNoncurrent(ctx context.Context, config *routing.Config, head Item) (Item, error) {
	key, state := head.Entry.Key, head.Entry.GetVersionState()
	rows := rowCursor{archive: a, config: config, prefix: object.FormatArchivePrefix(key), from: config.Interval.ComputeRoutingKey(key)}
	for before := state.ID; config.Settings.IsVersioned(); {
		row, err := rows.findNoncurrent(ctx, key, &state, before)
		if err != nil {
			return Item{}, err
		} else if row == nil {
			break
		}
		// A row that has gone since the scan proves that head has a successor, so the proposal will lose.
		if found, err := a.findVersion(ctx, config, head, row.VersionState.ID, false); err != nil || found.Entry != nil {
			return found, err
		}
		before = row.VersionState.ID
	}
	return Item{Entry: &object.Entry{IsTombstone: true}}, nil
}

// prepareAttribute repeats the current version. The tags of a noncurrent one are a pending change.
func (a Archive) prepareAttribute(ctx context.Context, config *routing.Config, change Change) (Item, error) {
	head, request := change.Head, change.Request
	if head.Entry.Version != request.HeadVersion {
		return Item{}, wire.NewError(wire.CodePreconditionFailed, "the key has version %s", head.Entry.Version)
	}
	found, err := a.findVersion(ctx, config, head, request.ID, false)
	if err != nil {
		return Item{}, err
	} else if found.Entry == nil || found.Entry.GetVersionState().IsMarker {
		return Item{}, createNotFoundError(request.Key)
	} else if found.IsDamaged {
		return Item{}, createDamageError(request.Key, new(found.Entry.GetVersionState()))
	}
	if request.Action == wire.SetVersionACL && request.ID != head.Entry.GetVersionState().ID {
		if found.Entry.GetAttribute(object.ACLAttribute) == request.Tags {
			return Item{}, nil
		}
		return Item{}, wire.NewError(wire.CodeInvalid, "the ACL of a noncurrent version of key %q cannot be changed", request.Key)
	}
	tagged := *found.Entry
	tagged.Attributes = object.SetAttribute(tagged.Attributes, request.Action.GetAttribute(), request.Tags)
	if err := tagged.ValidateSizes(found.Body); err != nil {
		return Item{}, wire.WrapInvalid(err)
	}
	if err := change.CheckSpace(wire.GetContentKind(head.Entry)); err != nil {
		return Item{}, err
	}
	if err := a.ApplyPendingChange(ctx, config, head.Entry); err != nil {
		return Item{}, err
	}
	state := head.Entry.GetVersionState()
	next := state.CreateRewrittenState()
	if request.ID == state.ID {
		head.Entry = &tagged
	} else {
		next.RetaggedID, next.Tags = request.ID, request.Tags
	}
	return change.createHead(config, head, next, head.Entry.GetReportedTime())
}

// prepareRestore adds a copy of a noncurrent version, or a delete marker.
func (a Archive) prepareRestore(ctx context.Context, config *routing.Config, change Change) (next Item, isSkipped bool, err error) {
	head, request := change.Head, change.Request
	switch state := head.Entry.GetVersionState(); {
	case config.Settings.Versioning != routing.VersioningEnabled:
		return Item{}, false, wire.NewError(wire.CodeInvalid, "a restore needs versioning, which is %s in bucket %s", config.Settings.Versioning, config.Name)
	case request.StateVersion > config.StateVersion:
		return Item{}, false, wire.NewError(wire.CodeInvalid, "restore %d of bucket %s has never been started", request.StateVersion, config.Name)
	case state.HasContentOf(request.ID):
		return Item{}, false, nil
	case state.IsWrittenSince(uint64(config.GetBucketID()), request.StateVersion):
		return Item{}, true, nil
	}
	source := Item{Entry: &object.Entry{IsTombstone: true}}
	if !request.ID.IsZero() {
		if source, err = a.findVersion(ctx, config, head, request.ID, false); err != nil || source.Entry == nil {
			return Item{}, err == nil, err
		}
	}
	state := object.CreateSuccessorState(head.Entry, change.Token.Version, change.Token.ModifiedAt, false, config.StateVersion)
	sourceState := source.Entry.GetVersionState()
	if source.IsDamaged {
		return Item{}, false, createDamageError(request.Key, &sourceState)
	}
	state.RestoredID, state.IsMarker = request.ID, request.ID.IsZero() || sourceState.IsMarker
	if err = change.CheckSpace(wire.GetContentKind(source.Entry)); err == nil {
		err = a.PrepareWrite(ctx, config, head, false)
	}
	if err == nil {
		next, err = change.createHead(config, source, state, change.Token.ModifiedAt)
	}
	return next, false, err
}

// createHead returns the successor of c.Head that has the body and the attributes of content.
func (c *Change) createHead(config *routing.Config, content Item, state object.VersionState, modifiedAt int64) (Item, error) {
	if content.IsDamaged {
		return Item{}, createDamageError(c.Request.Key, &state)
	}
	head := *content.Entry
	head.Key, head.IsTombstone = c.Request.Key, state.IsMarker || !state.HasVersion()
	head.Version, head.WriterID, head.ModifiedAt = c.Token.Version, c.Token.WriterID, modifiedAt
	if config.Settings.IsVersioned() || state.HasVersion() { // Otherwise it is an ordinary tombstone.
		state.BucketID, state.StateVersion = uint64(config.GetBucketID()), config.StateVersion
		if c.Request.Action == wire.ExpireVersion { // It is no write that a restore must preserve, and it hides none.
			base := c.Head.Entry.GetVersionState()
			state.BucketID, state.StateVersion = base.BucketID, base.StateVersion
		}
		head.Attributes = object.SetAttribute(head.Attributes, object.VersionStateAttribute, state.Encode())
	}
	return Item{Entry: &head, Body: content.Body}, nil
}

// CreateTokenState returns wire.Token.VersionState for the write of token, which adds a version after head under config (A1).
func CreateTokenState(config *routing.Config, head *object.Entry, token *wire.Token) string {
	isNull := config.Settings.Versioning != routing.VersioningEnabled
	state := object.CreateSuccessorState(head, token.Version, token.ModifiedAt, isNull, config.StateVersion)
	state.BucketID, state.StateVersion = uint64(config.GetBucketID()), config.StateVersion
	return state.Encode()
}
