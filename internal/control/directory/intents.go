package directory

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// An intent announces a conditional change of a bucket before it is sent, so that a later command knows when it must
// fence that change (R13). Its key is the table and the bucket's name. Its timestamp is the lowest config version that the
// change could create, so it expires once the name has reached that version.
const (
	creationTable = "creation/"
	deletionTable = "deletion/"
)

const fenceConcurrency = 32

func (d *Directory) recordIntent(ctx context.Context, table, name string, configVersion uint64) error {
	return d.writeVersioned(ctx, table+name, nil, configVersion)
}

func (d *Directory) readIntent(ctx context.Context, table, name string) (configVersion uint64, err error) {
	item, err := d.readItem(ctx, table+name)
	if err != nil {
		return 0, err
	}
	return item.Entry.Version.Timestamp, nil
}

// RecordDeletionIntent precedes the proposal of sealed.
func (d *Directory) RecordDeletionIntent(ctx context.Context, sealed *routing.Config) error {
	return d.recordIntent(ctx, deletionTable, sealed.Name, sealed.Version)
}

// ReadDeletionIntent returns the highest version of a seal that may have been proposed for a bucket called name, or 0.
func (d *Directory) ReadDeletionIntent(ctx context.Context, name string) (configVersion uint64, err error) {
	return d.readIntent(ctx, deletionTable, name)
}

// FenceCreation is FenceCreations for one name, which must be valid.
func (d *Directory) FenceCreation(ctx context.Context, name string) error {
	version, err := d.readIntent(ctx, creationTable, name)
	if err != nil || version <= d.GetConfigByName(name).GetVersion() {
		return err
	}
	return d.rewriteItem(ctx, nameTable+name)
}

// FenceCreations returns once each creation that had checked its destinations before the call is in this node's copy,
// or must check them again.
func (d *Directory) FenceCreations(ctx context.Context) error {
	if err := d.Refresh(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fenceConcurrency)
	for _, name := range d.listPendingCreations() {
		group.Go(func() error { return d.rewriteItem(ctx, nameTable+name) })
	}
	return group.Wait()
}

func (d *Directory) listPendingCreations() (names []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for name, intent := range d.tables[creationTable] {
		if intent.version.Timestamp > d.loadNamedConfig(name).GetVersion() {
			names = append(names, name)
		}
	}
	return names
}

// rewriteItem writes the value of key again, so that each conditional write on an earlier base has been applied or fails.
func (d *Directory) rewriteItem(ctx context.Context, key string) error {
	// A fence undoes no command, so it applies whether or not a client still waits.
	ctx = requester.WithWaitCheck(ctx, func(context.Context) error { return nil })
	return d.updateItem(ctx, key, func(current []byte) ([]byte, error) { return current, nil })
}
