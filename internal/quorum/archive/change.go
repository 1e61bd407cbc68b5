package archive

import (
	"cmp"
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
	// CheckQuota fails unless the bucket's quota allows another version with the content of added.
	CheckQuota func(added *object.Entry) error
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
	case wire.ReissueVersion:
		next, err = a.prepareReissue(ctx, config, change)
	default:
		err = wire.NewError(wire.CodeInvalid, "unknown version action %d", change.Request.Action)
	}
	return next, false, err
}

// prepareRemoval deletes the selected version, unless a write has replaced or changed it since the caller's read (A7).
func (a Archive) prepareRemoval(ctx context.Context, config *routing.Config, change Change) (Item, error) {
	head, request := change.Head, change.Request
	if err := a.ApplyPendingChange(ctx, config, head.Entry); err != nil {
		return Item{}, err
	}
	state, id := head.Entry.GetVersionState(), request.ID
	isNull := request.Selector != nil && request.Selector.IsNull
	if isNull {
		id = resolveSelector(*request.Selector, &state)
	}
	found, err := a.findVersion(ctx, config, head, id, true)
	switch {
	case err != nil:
		return Item{}, err
	case found.Entry != nil:
		if request.Selector != nil && (id != request.ID || request.HeadVersion.IsBelow(found.Entry.GetLastChange())) {
			return Item{}, createChangedError(head.Entry)
		}
	case isNull:
		// An interrupted put may still add a null version after the head that the caller has read, until that has a successor (R7).
		// If the head names a row that has gone, it has one already, and the proposal will lose.
		if id.IsZero() && head.Entry.Version != request.HeadVersion {
			return Item{}, nil
		}
	default:
		if isFound, err := a.hasUnadmittedRow(ctx, config, change); err != nil || !isFound {
			return Item{}, err
		}
	}
	return a.createRemovalHead(ctx, config, change, id)
}

// hasUnadmittedRow reports whether the version to delete has an archive row that only the key's next version would admit. A
// forced promotion or recovery can keep a row and lose the heads that follow its version.
func (a Archive) hasUnadmittedRow(ctx context.Context, config *routing.Config, change Change) (bool, error) {
	id := change.Request.ID
	if !change.Head.Entry.GetVersionState().ID.IsBelow(id) || !id.IsBelow(change.Token.Version) {
		return false, nil
	}
	row, err := a.ReadItem(ctx, config, object.FormatArchiveKey(change.Request.Key, id), true)
	return err == nil && row.Entry.IsLive(), err
}

// createRemovalHead repeats the current version, or promotes the newest noncurrent one if id is current (A3). The pending
// change of the head must have been applied. The zero id deletes nothing.
func (a Archive) createRemovalHead(ctx context.Context, config *routing.Config, change Change, id object.Version) (Item, error) {
	head := change.Head
	state := head.Entry.GetVersionState()
	if !state.HasVersion() {
		return change.createHead(config, head, state.CreateRemovalState(id, &state), change.Token.ModifiedAt)
	} else if id != state.ID {
		next := state.CreateRemovalState(id, nil)
		next.LastChange = head.Entry.GetLastChange()
		return change.createHead(config, head, next, head.Entry.GetReportedTime())
	}
	promoted, err := a.readNewestNoncurrent(ctx, config, head)
	if err != nil {
		return Item{}, err
	} else if change.Request.Action == wire.ExpireVersion && promoted.Entry.IsLive() { // The sweeper's listing has missed that row.
		return Item{}, wire.NewError(wire.CodePreconditionFailed, "the current version of key %q is not its only one", head.Entry.Key)
	}
	next := state.CreateRemovalState(id, new(promoted.Entry.GetVersionState()))
	next.LastChange = promoted.Entry.GetLastChange()
	// The key's content changes, so its date must: a cache would take an earlier one for "not modified".
	return change.createHead(config, promoted, next, change.Token.ModifiedAt)
}

func createChangedError(head *object.Entry) error {
	return wire.NewError(wire.CodePreconditionFailed, "key %q has been changed since it was read, and has version %s", head.Key, head.Version)
}

// prepareExpiry deletes a version or the current object, if that is as due as in the sweeper's listing (B1).
func (a Archive) prepareExpiry(ctx context.Context, config *routing.Config, change Change) (Item, error) {
	head, request := change.Head, change.Request
	if config.StateVersion != request.StateVersion {
		return Item{}, wire.NewError(wire.CodePreconditionFailed, "bucket %s has state version %d", config.Name, config.StateVersion)
	} else if head.Entry.Version != request.HeadVersion {
		if isDue, err := a.isStillDue(ctx, config, change); err != nil || !isDue {
			return Item{}, cmp.Or(err, createChangedError(head.Entry))
		}
	}
	if !request.ID.IsZero() {
		return a.prepareRemoval(ctx, config, change)
	}
	var state object.VersionState
	if isNull := config.Settings.Versioning == routing.VersioningSuspended; config.Settings.IsVersioned() {
		if err := a.PrepareWrite(ctx, config, request.Key, head, isNull); err != nil {
			return Item{}, err
		}
		state = object.CreateSuccessorState(head.Entry, change.Token.Version, change.Token.ModifiedAt, isNull, config.StateVersion)
		state.IsMarker = true
	}
	return change.createHead(config, Item{Entry: new(object.Entry)}, state, change.Token.ModifiedAt)
}

// isStillDue reports whether an expiry names a noncurrent version that the writes since its listing have left due. A new
// version cannot spare it, but a change of its tags or the delete of a newer version can.
func (a Archive) isStillDue(ctx context.Context, config *routing.Config, change Change) (bool, error) {
	head, request := change.Head, change.Request
	successor, err := a.findVersion(ctx, config, head, request.SuccessorID, true)
	if err != nil || successor.Entry == nil {
		return false, err
	}
	found, err := a.findVersion(ctx, config, head, request.ID, true)
	if err != nil || found.Entry == nil || request.HeadVersion.IsBelow(found.Entry.GetLastChange()) {
		return false, err
	}
	state, rows := head.Entry.GetVersionState(), a.openKeyRows(config, request.Key)
	before := state.ID
	for range request.KeptCount {
		row, err := rows.findNoncurrent(ctx, request.Key, &state, before)
		if err != nil || row == nil || !request.ID.IsBelow(row.VersionState.ID) {
			return false, err
		}
		before = row.VersionState.ID
	}
	return true, nil
}

// openKeyRows returns a cursor over the archive rows of key.
func (a Archive) openKeyRows(config *routing.Config, key string) *rowCursor {
	return &rowCursor{archive: a, config: config, prefix: object.FormatArchivePrefix(key), from: config.Interval.ComputeRoutingKey(key)}
}

// readNewestNoncurrent returns the archive row of the version before that of head, or an empty tombstone.
func (a Archive) readNewestNoncurrent(ctx context.Context, config *routing.Config, head Item) (Item, error) {
	key, state := head.Entry.Key, head.Entry.GetVersionState()
	rows := a.openKeyRows(config, key)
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
		return Item{}, createChangedError(head.Entry)
	}
	found, err := a.findVersion(ctx, config, head, request.ID, false)
	if err != nil {
		return Item{}, err
	} else if found.Entry == nil || found.Entry.GetVersionState().IsMarker {
		return Item{}, createNotFoundError(request.Key)
	} else if found.IsDamaged {
		return Item{}, createDamageError(request.Key, new(found.Entry.GetVersionState()))
	}
	// A repeated ACL is written too, so that no abandoned delete of the version follows it (A7).
	if request.Action == wire.SetVersionACL && request.ID != head.Entry.GetVersionState().ID && found.Entry.GetAttribute(object.ACLAttribute) != request.Tags {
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
		next.RetaggedID, next.Tags, next.LastChange = request.ID, tagged.GetAttribute(object.TagsAttribute), head.Entry.GetLastChange()
	}
	return change.createHead(config, head, next, head.Entry.GetReportedTime())
}

// prepareRestore adds a copy of a noncurrent version, or a delete marker, unless the key has that content.
func (a Archive) prepareRestore(ctx context.Context, config *routing.Config, change Change) (next Item, isSkipped bool, err error) {
	head, request := change.Head, change.Request
	switch state := head.Entry.GetVersionState(); {
	case config.Settings.Versioning != routing.VersioningEnabled:
		return Item{}, false, wire.NewError(wire.CodeInvalid, "a restore needs versioning, which is %s in bucket %s", config.Settings.Versioning, config.Name)
	case request.StateVersion > config.StateVersion:
		return Item{}, false, wire.NewError(wire.CodeInvalid, "restore %d of bucket %s has never been started", request.StateVersion, config.Name)
	case state.HasContentOf(request.ID):
		// A head that repeats the version closes the instance of an interrupted write (R7).
		if state.HasVersion() && head.Entry.Version == request.HeadVersion {
			if err = a.ApplyPendingChange(ctx, config, head.Entry); err == nil {
				next, err = a.createRemovalHead(ctx, config, change, object.Version{})
			}
		}
		return next, false, err
	case state.IsWrittenSince(uint64(config.GetBucketID()), request.StateVersion):
		return Item{}, true, nil
	}
	source := Item{Entry: &object.Entry{IsTombstone: true}}
	if !request.ID.IsZero() {
		if source, err = a.findVersion(ctx, config, head, request.ID, false); err != nil {
			return Item{}, false, err
		} else if source.Entry == nil {
			return Item{}, false, wire.NewError(wire.CodePreconditionFailed, "the version to restore has been deleted since key %q was listed", request.Key)
		} else if err := change.CheckQuota(source.Entry); err != nil {
			return Item{}, false, err
		}
	}
	state := object.CreateSuccessorState(head.Entry, change.Token.Version, change.Token.ModifiedAt, false, config.StateVersion)
	sourceState := source.Entry.GetVersionState()
	if source.IsDamaged {
		return Item{}, false, createDamageError(request.Key, &sourceState)
	}
	state.RestoredID, state.IsMarker = request.ID, request.ID.IsZero() || sourceState.IsMarker
	if err = change.CheckSpace(wire.GetContentKind(source.Entry)); err == nil {
		err = a.PrepareWrite(ctx, config, request.Key, head, false)
	}
	if err == nil {
		next, err = change.createHead(config, source, state, change.Token.ModifiedAt)
	}
	return next, false, err
}

// prepareReissue repeats a head that was copied from an origin, so that no later copied head can replace it. Otherwise it repeats the
// current version under a new ID, if its archive row has been removed.
func (a Archive) prepareReissue(ctx context.Context, config *routing.Config, change Change) (Item, error) {
	head := change.Head
	if isPartialCopy(config, head.Entry.Version) {
		if err := a.ApplyPendingChange(ctx, config, head.Entry); err != nil {
			return Item{}, err
		}
		return a.createRemovalHead(ctx, config, change, object.Version{})
	}
	if rowVersion, err := a.readRecoveredRowVersion(ctx, config, head.Entry); err != nil || rowVersion != object.MaxVersion {
		return Item{}, err
	} else if err := a.removeUnadmittedRows(ctx, config, change.Request.Key, head.Entry); err != nil {
		return Item{}, err
	} else if err := a.ApplyPendingChange(ctx, config, head.Entry); err != nil {
		return Item{}, err
	}
	state := head.Entry.GetVersionState()
	next := state.CreateRewrittenState()
	next.ID = change.Token.Version
	return change.createHead(config, head, next, head.Entry.GetReportedTime())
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
		base := c.Head.Entry.GetVersionState()
		keepsCurrent := state.ID == base.ID && (state.IsRemoval || !state.RetaggedID.IsZero())
		if keepsCurrent || c.Request.Action == wire.ExpireVersion || c.Request.Action == wire.ReissueVersion { // It is no write that a restore must preserve, and it hides none.
			state.BucketID, state.StateVersion = base.BucketID, base.StateVersion
		}
		if state.HasVersion() && state.ID == c.Head.Entry.GetVersionState().ID || c.Request.Action == wire.ReissueVersion {
			state.CurrentSince = c.Head.Entry.GetCurrentSince()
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
