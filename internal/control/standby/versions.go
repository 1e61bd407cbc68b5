package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The archive rows of an origin with versioning (A2) are changes of their own. This file holds what else a standby needs for it.

// rowConcurrency bounds the rows that the copy of one head has in flight.
const rowConcurrency = 64

var errRowRemoved = errors.New("the origin has removed the archive row")

// adoptVersioning gives the standby the versioning that the origin had in its latest reply.
func (w *worker) adoptVersioning(ctx context.Context) error {
	origin, err := w.origin.dispatcher.GetState(ctx, w.origin.name)
	if err != nil || origin.GetBucketID() != w.origin.bucketID || !origin.Settings.IsVersioned() || origin.Settings.Versioning == w.getRoot().Settings.Versioning {
		return wrapError(err, "read the origin's versioning")
	}
	reconfigurer := w.service.options.Reconfigurer
	root, err := reconfigurer.Propose(ctx, w.record.BucketID, func(current *routing.Config) (*routing.Config, error) {
		settings := current.Settings
		w.service.adoptHistoryStart(&settings, &origin.Settings)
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

// isVersionedHead reports whether entry is the head of a key, and has been written with versioning.
func isVersionedHead(entry *object.Entry) bool {
	return !object.IsArchiveKey(entry.Key) && entry.GetAttribute(object.VersionStateAttribute) != ""
}

// importHead stores head between the archive rows that precede it and the tombstones of those that the origin has removed. The
// tombstone of a version that is still current in the standby would destroy it at the first put after a forced promotion.
func (w *worker) importHead(ctx context.Context, bucket string, head *object.Entry, inline []byte) error {
	var removedKeys []string
	storeRows := func() (err error) {
		removedKeys, err = w.storePrecedingRows(ctx, bucket, head)
		return wrapError(err, fmt.Sprintf("copy the versions of key %q", head.Key))
	}
	var err error
	if head.IsInline() { // The caller retries, after it has released the bytes of inline.
		err = storeRows()
	} else { // An outage in this step does not restart a large object either.
		err = w.retryStep(ctx, wire.CodeSuperseded, storeRows)
	}
	if err == nil {
		err = w.importEntry(ctx, bucket, head, inline)
	}
	if err != nil || len(removedKeys) == 0 {
		return err
	}
	// A later head may have promoted one of the versions before its removal. The watch then brings each row to removeRowAfterHead.
	if latest, err := w.readOriginEntry(ctx, head.Key); err != nil || latest.Version != head.Version {
		return wrapError(err, "read from the origin")
	}
	var removals errgroup.Group
	removals.SetLimit(rowConcurrency)
	for _, key := range removedKeys {
		if err := w.startRowStep(ctx, &removals, func() error { return w.removeRow(ctx, key) }); err != nil {
			return cmp.Or(removals.Wait(), err)
		}
	}
	return removals.Wait()
}

// startRowStep runs step in group, once the node has a slot for a row. It fails only if ctx ends.
func (w *worker) startRowStep(ctx context.Context, group *errgroup.Group, step func() error) error {
	releaseSlot, err := w.service.budgets.rowSlots.Acquire(ctx, w.origin.owner, 1)
	if err == nil {
		group.Go(func() error {
			defer releaseSlot()
			return step()
		})
	}
	return err
}

// storePrecedingRows returns once the standby has the archive rows of every write that precedes head (A2). The watch may deliver them
// much later, and a forced promotion would then lose versions that the standby has reported as copied. removedKeys are the
// standby's rows that the origin no longer has.
//
// Every stored head has passed this step. So the result does not depend on which head it replaces, and concurrent copies need no order.
// CodeSuperseded means that the origin no longer has the rows of head, so that only a later head can be copied.
func (w *worker) storePrecedingRows(ctx context.Context, bucket string, head *object.Entry) (removedKeys []string, err error) {
	if !w.getRoot().Settings.IsVersioned() { // The origin has enabled it since the watch's batch.
		if err := w.adoptVersioning(ctx); err != nil {
			return nil, err
		}
	}
	rows, next := archive.Archive{Quorum: standbyRows{worker: w, bucket: bucket}}, head.GetVersionState()
	var heldBytes int64
	if next.HasOlder {
		heldBytes = object.MaxInlineSize
	}
	releaseBytes, err := w.service.budgets.bufferedBytes.Acquire(ctx, w.origin.owner, heldBytes)
	if err != nil {
		return nil, err
	}
	defer releaseBytes()
	held, err := rows.ReadItem(ctx, nil, head.Key, !next.HasOlder)
	if err != nil || !held.Entry.Version.IsBelow(head.Version) {
		return nil, err
	}
	// The origin has stored these rows too, or later ones or their tombstones.
	err = rows.ApplyPendingChange(ctx, nil, held.Entry)
	if previous := held.Entry.GetVersionState(); err == nil && next.HasOlder && previous.HasVersion() && next.IsNoncurrent(&previous) {
		err = w.importEntry(ctx, bucket, object.CreateArchiveRow(held.Entry), held.Body)
	}
	releaseBytes() // The skipped rows may wait for the same bytes.
	if err != nil || head.Version == held.Entry.Version.GetSuccessor() {
		return nil, err
	}
	origin, err := w.origin.dispatcher.GetState(ctx, w.origin.name)
	if err != nil || !next.HasOlder && head.Version == consensus.ComputeSuccessor(origin, head.Key, held.Entry.Version) {
		return nil, err
	}
	if removedKeys, err = w.copySkippedRows(ctx, bucket, head, held.Entry.Version); err != nil || next.NullID.IsZero() {
		return removedKeys, err
	}
	latest, err := w.readOriginEntry(ctx, head.Key)
	if state := latest.GetVersionState(); err == nil && state.NullID != next.NullID && state.ID != next.NullID {
		return nil, wire.NewError(wire.CodeSuperseded, "the origin has replaced the null version during the copy")
	}
	return removedKeys, wrapError(err, "read from the origin")
}

// removeRowAfterHead copies the origin's current head, and then stores the tombstone of the archive row with rowKey. A put removes
// the null version that it replaces (A4), so a forced promotion between the two in the other order would keep neither version.
func (w *worker) removeRowAfterHead(ctx context.Context, rowKey string) error {
	head, err := w.readOriginEntry(ctx, getObjectKey(rowKey))
	if err != nil {
		return wrapError(err, "read from the origin")
	}
	held, err := w.readStandbyEntry(ctx, getObjectKey(rowKey))
	if err != nil {
		return wrapError(err, "read from the standby")
	}
	if held.Version.IsBelow(head.Version) {
		if err := w.tryCopyOnce(ctx, new(wire.NewChange(head).ListItem)); err != nil {
			return err
		}
	}
	return w.removeRow(ctx, rowKey)
}

func (w *worker) removeRow(ctx context.Context, rowKey string) error {
	err := w.importEntry(ctx, w.getRoot().Name, &object.Entry{Key: rowKey, Version: object.MaxVersion, IsTombstone: true}, nil)
	if err == nil {
		w.countCopy(1, 0)
	}
	return err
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
