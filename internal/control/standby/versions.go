package standby

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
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
// an archive row, and after a change of tags. If entry makes that object a noncurrent version, prepareImport archives it first: the
// origin's row may arrive much later, and a forced promotion would lose a version that had been copied.
func (w *worker) prepareImport(ctx context.Context, bucket string, entry *object.Entry) (hasChunks bool, err error) {
	next, objectKey := entry.GetVersionState(), getObjectKey(entry.Key)
	if entry.IsInline() && !next.HasOlder {
		return false, nil
	}
	held, err := w.service.options.Dispatcher.Export(ctx, bucket, wire.ExportRequest{BucketID: w.record.BucketID, Key: objectKey, IsHeadOnly: !next.HasOlder})
	if err != nil {
		return false, wrapError(err, "read from the standby")
	}
	// The origin has stored this row too, or a later one or its tombstone.
	if previous := held.Entry.GetVersionState(); next.HasOlder && previous.HasVersion() && held.Entry.Version.IsBelow(entry.Version) && next.IsNoncurrent(&previous) {
		err = w.importEntry(ctx, bucket, object.CreateArchiveRow(&held.Entry), held.Body)
	}
	return slices.Equal(held.Entry.Extents, entry.Extents), err
}

// getObjectKey returns the key of an object, or that of the object of an archive row.
func getObjectKey(key string) string {
	objectKey, _ := object.GetObjectKey(key)
	return objectKey
}
