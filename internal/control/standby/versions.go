package standby

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The archive rows of an origin with versioning (A2) are changes of their own. This file holds what else a standby needs for it.

// adoptVersioning gives the standby the versioning that the origin had in its latest reply.
func (w *worker) adoptVersioning(ctx context.Context) error {
	origin, err := w.origin.dispatcher.GetState(ctx, w.origin.name)
	if err != nil || origin.GetBucketID() != w.origin.bucketID || !origin.Settings.IsVersioned() || origin.Settings.Versioning == w.getRoot().Settings.Versioning {
		return wrapError(err, "read the origin's versioning")
	}
	reconfigurer := w.service.options.Reconfigurer
	root, err := reconfigurer.Propose(ctx, w.record.BucketID, func(current *routing.Config) (*routing.Config, error) {
		settings := current.Settings
		if settings.Versioning = origin.Settings.Versioning; settings.Site.Role != routing.RoleStandby || settings == current.Settings {
			return nil, nil
		}
		return current.ChangeSettings(settings), nil
	})
	if err == nil {
		err = reconfigurer.PropagateState(ctx, root)
	}
	return wrapError(err, "set the standby's versioning")
}

// prepareImport returns whether the standby holds the chunks of entry already, as the current object of its key. That is usual for
// an archive row, and after a change of tags. If entry replaces a head, prepareImport first stores that head's pending change, and its
// archive row if it becomes a noncurrent version (A2). The origin's rows may arrive much later, and a forced promotion would undo what had been copied.
func (w *worker) prepareImport(ctx context.Context, bucket string, entry *object.Entry) (hasChunks bool, err error) {
	next, objectKey := entry.GetVersionState(), getObjectKey(entry.Key)
	isVersionedHead := objectKey == entry.Key && entry.GetAttribute(object.VersionStateAttribute) != ""
	if entry.IsInline() && !isVersionedHead {
		return false, nil
	}
	rows := archive.Archive{Quorum: standbyRows{worker: w, bucket: bucket}}
	held, err := rows.ReadItem(ctx, nil, objectKey, !next.HasOlder)
	if err != nil {
		return false, err
	}
	if isVersionedHead && held.Entry.Version.IsBelow(entry.Version) { // The origin has stored these rows too, or later ones or their tombstones.
		err = rows.ApplyPendingChange(ctx, nil, held.Entry)
		if previous := held.Entry.GetVersionState(); err == nil && next.HasOlder && previous.HasVersion() && next.IsNoncurrent(&previous) {
			err = w.importEntry(ctx, bucket, object.CreateArchiveRow(held.Entry), held.Body)
		}
	}
	return slices.Equal(held.Entry.Extents, entry.Extents), err
}

// standbyRows implements the part of archive.Quorum that a pending change needs. The dispatcher chooses the config.
type standbyRows struct {
	archive.Quorum
	worker *worker
	bucket string
}

func (r standbyRows) ReadItem(ctx context.Context, _ *routing.Config, key string, isHeadOnly bool) (archive.Item, error) {
	found, err := r.worker.service.options.Dispatcher.Export(ctx, r.bucket, wire.ExportRequest{BucketID: r.worker.record.BucketID, Key: key, IsHeadOnly: isHeadOnly})
	return archive.Item{Entry: &found.Entry, Body: found.Body}, wrapError(err, "read from the standby")
}

func (r standbyRows) StoreItem(ctx context.Context, _ *routing.Config, item archive.Item) error {
	return r.worker.importEntry(ctx, r.bucket, item.Entry, item.Body)
}

// getObjectKey returns the key of an object, or that of the object of an archive row.
func getObjectKey(key string) string {
	objectKey, _ := object.GetObjectKey(key)
	return objectKey
}
