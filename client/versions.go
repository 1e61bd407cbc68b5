package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Versioning tells whether a bucket keeps the objects that writes replace.
type Versioning string

// States of versioning. A bucket never returns to VersioningOff.
const (
	VersioningOff       Versioning = "off"
	VersioningEnabled   Versioning = "enabled"
	VersioningSuspended Versioning = "suspended"
)

// NullVersionID names the version of a key that was written while versioning was off or suspended.
const NullVersionID = object.NullVersionID

// SetVersioning enables or suspends versioning for every write that begins after it returns. It needs the admin right.
func (c *Client) SetVersioning(ctx context.Context, bucket string, versioning Versioning) error {
	bound, release := c.bindContext(ctx)
	defer release()
	err := convertInvalid(routing.ValidateBucketName(bucket))
	if versioning != VersioningEnabled && versioning != VersioningSuspended {
		err = wire.NewError(wire.CodeInvalid, "versioning is %q, expected %q or %q", versioning, VersioningEnabled, VersioningSuspended)
	} else if err == nil {
		err = c.admin.SetVersioning(bound, adminapi.VersioningRequest{Name: bucket, IsSuspended: versioning == VersioningSuspended})
	}
	return wrapError(ctx, "set versioning", bucket, "", err)
}

// GetVersioning returns the state of a bucket's versioning.
func (c *Client) GetVersioning(ctx context.Context, bucket string) (Versioning, error) {
	bound, release := c.bindContext(ctx)
	defer release()
	config, err := c.dispatcher.ReadState(bound, bucket)
	if err != nil {
		return "", wrapError(ctx, "get versioning", bucket, "", err)
	}
	return Versioning(config.Settings.Versioning.String()), nil
}

// StatVersion is [Client.Stat] for one version. A delete marker gives [ErrNotFound].
func (c *Client) StatVersion(ctx context.Context, bucket, key, versionID string) (ObjectInfo, error) {
	found, err := c.readEntry(ctx, bucket, key, versionID, dispatch.GetOptions{IsHeadOnly: true})
	if err != nil {
		return ObjectInfo{}, wrapError(ctx, "stat", bucket, key, err)
	}
	return describeEntry(&found.Entry), nil
}

// DeleteVersion deletes a version or a delete marker for good, and succeeds if it does not exist. If it was the current
// one, the one before it becomes current.
func (c *Client) DeleteVersion(ctx context.Context, bucket, key, versionID string) error {
	bound, release := c.bindContext(ctx)
	defer release()
	return wrapError(ctx, "delete version", bucket, key, c.dispatcher.RemoveVersion(bound, bucket, key, versionID))
}

// SetTags replaces the tags of a version, or of the current object if versionID is "". It adds no version, and keeps
// ModifiedAt, but changes the key's [Version].
func (c *Client) SetTags(ctx context.Context, bucket, key, versionID string, tags map[string]string) error {
	bound, release := c.bindContext(ctx)
	defer release()
	encoded, err := object.EncodeTags(tags)
	selector, selectorErr := wire.ParseVersionSelector(key, versionID)
	if err = cmp.Or(convertInvalid(cmp.Or(object.ValidateKey(key), err)), selectorErr); err == nil {
		_, err = c.dispatcher.TagVersion(bound, bucket, key, selector, encoded, nil)
	}
	return wrapError(ctx, "set tags", bucket, key, err)
}

// VersionItem is a version of an object, a delete marker, or a common prefix, of which only Key is set.
type VersionItem struct {
	ListItem
	IsLatest       bool // No version of the key is newer.
	IsDeleteMarker bool // Size and ETag are empty.
}

// ListVersions is [Client.List] with every version and delete marker of each key, from the newest.
func (c *Client) ListVersions(ctx context.Context, bucket string, options *ListOptions) iter.Seq2[VersionItem, error] {
	selected := *cmp.Or(options, &ListOptions{})
	return func(yield func(VersionItem, error) bool) {
		bound, release := c.bindContext(ctx)
		defer release()
		request := dispatch.ListOptions{Prefix: selected.Prefix, Delimiter: selected.Delimiter, StartAfter: selected.StartAfter}
		for item, err := range c.dispatcher.IterateVersions(bound, bucket, request) {
			if !yield(describeVersionItem(&item), wrapError(ctx, "list versions", bucket, selected.Prefix, err)) {
				return
			}
		}
	}
}

func describeVersionItem(item *wire.ListItem) VersionItem {
	state := item.VersionState
	if state == nil {
		return VersionItem{ListItem: ListItem{ObjectInfo: ObjectInfo{Key: item.Key}, IsPrefix: item.IsPrefix}}
	}
	described := VersionItem{ListItem: describeListItem(item), IsLatest: item.IsLatest, IsDeleteMarker: state.IsMarker}
	described.VersionID, described.Version, described.ModifiedAt = state.FormatID(item.Key), Version{version: state.ID}, time.Unix(0, state.CreatedAt)
	if state.IsMarker {
		described.ETag = ""
	}
	return described
}
