package directory

import (
	"context"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// After a forced recovery of the system bucket, several buckets may have one name. routing.CompareBuckets selects its owner.
// Buckets of disk format 1 have no first version, and so no stable order. Among them, the name's record decides (R13).

// NeedsNameCheck reports whether root is a live bucket of disk format 1 whose sources must call CheckName.
func (d *Directory) NeedsNameCheck(root *routing.Config) bool {
	if root.FirstVersion > 0 || !root.IsRoot() || !isLive(root) || root.PartitionID == routing.SystemBucketID || !d.GetSystemConfig().WasForced() {
		return false
	}
	isOwner, isChecked := d.nameChecks.Load(root.PartitionID)
	return !isChecked || isOwner == true && root.Status == routing.StatusOpen
}

// CheckName reports whether the record of root's name holds root, which should then choose a first version. Otherwise root
// is superseded. AssignName never reverses either result in favour of a bucket of disk format 1.
func (d *Directory) CheckName(ctx context.Context, root *routing.Config) (isOwner bool, err error) {
	item, err := d.readItem(ctx, nameTable+root.Name)
	if err == nil && !item.Entry.IsLive() {
		if err = d.AssignName(ctx, root.Name, root); err == nil {
			item, err = d.readItem(ctx, nameTable+root.Name)
		}
	}
	if err != nil {
		return false, err
	}
	owner, err := decodeConfig(item.Body)
	if err != nil {
		return false, err
	}
	isOwner = owner.PartitionID == root.PartitionID
	d.nameChecks.Store(root.PartitionID, isOwner)
	return isOwner, nil
}

// mayReplaceOwner reports whether root may replace owner, the config in the record of a name. Within disk format 1, only a
// bucket that was created after owner's deletion may, which restores a lost creation.
func (d *Directory) mayReplaceOwner(owner, root *routing.Config) bool {
	newest := d.GetConfig(owner.PartitionID)
	if root.FirstVersion == 0 {
		return !isLive(newest) && routing.CompareCreationTimes(newest, root) < 0 && routing.CompareBuckets(newest, root) < 0
	}
	return routing.CompareBuckets(owner, root) < 0
}

// hasFormerName reports whether root, a known config, precedes a renaming. It requires the mutex.
func (d *Directory) hasFormerName(root *routing.Config) bool {
	return d.loadConfig(root.PartitionID).config.Name != root.Name
}

// releaseName offers the former name of a renamed bucket to the other known buckets with that name, whose config versions may
// be lower. It requires the mutex.
func (d *Directory) releaseName(name string) {
	for _, partitionID := range slices.AppendSeq(slices.Collect(maps.Keys(d.configs)), maps.Keys(d.packedConfigs)) {
		if config := d.loadConfig(partitionID).config; config.IsRoot() && config.Name == name {
			d.advanceConfig(config, 0)
		}
	}
}

// AssignName stores root, a chosen config, as the owner of name, unless a later bucket has that name.
func (d *Directory) AssignName(ctx context.Context, name string, root *routing.Config) error {
	current, err := d.readStoredItem(ctx, nameTable+name)
	if err != nil {
		return err
	}
	if current.Entry.IsLive() {
		if named, err := decodeConfig(current.Body); err != nil || !d.mayReplaceOwner(named, root) {
			return err
		}
	}
	err = d.replaceItem(ctx, current.Entry.Version, newItem(nameTable+name, wire.Encode(root)))
	if code := wire.GetCode(err); code == wire.CodeConflict || code == wire.CodeSuperseded || code == wire.CodePreconditionFailed {
		return d.AssignName(ctx, name, root) // Another node has written the name.
	}
	return err
}

// RecordNameOwner stores the bucket that has name in this node's copy as its owner, and records its config. The entry of name
// may hold a superseded bucket under the same version, which no feed replaces.
func (d *Directory) RecordNameOwner(ctx context.Context, name string) error {
	owner := d.GetConfigByName(name)
	if err := d.RecordConfig(ctx, owner); err != nil {
		return err
	}
	return d.AssignName(ctx, name, owner)
}

// IsSuperseded reports whether root is live although a bucket has taken its name after a forced recovery of the system
// bucket. That happens only if each node that knew root was unreachable, and also unregistered, draining or abandoned,
// or in disk format 1 or 2.
func (d *Directory) IsSuperseded(root *routing.Config) bool {
	system, named := d.GetSystemConfig(), d.GetConfigByName(root.Name)
	if !system.WasForced() || !root.IsRoot() || !isLive(root) || named == nil {
		return false
	}
	isOwner, _ := d.nameChecks.Load(root.PartitionID)
	return root.FirstVersion == 0 && isOwner == false || named.FirstVersion > 0 && routing.CompareBuckets(named, root) > 0
}

// FindSuperseded returns the superseded root that is to be called name but has not been renamed yet, or nil.
func (d *Directory) FindSuperseded(name string) *routing.Config {
	if !d.GetSystemConfig().WasForced() {
		return nil
	}
	var found *routing.Config
	d.mutex.RLock()
	for _, known := range d.configs {
		if root := known.config; isLive(root) && root.IsRoot() && !d.isCurrent(root) && root.DeriveRecoveredName() == name {
			found = root
		}
	}
	d.mutex.RUnlock()
	if found == nil || found.FirstVersion > 0 && !d.IsSuperseded(found) { // Only its sources check the name of a bucket of disk format 1.
		return nil
	}
	return found
}
