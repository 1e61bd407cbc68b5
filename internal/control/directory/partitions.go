package directory

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The directory is the partition map of every bucket (R16).

// FindPartition returns the newest known config that covers routingKey in the bucket rootID, or nil. It returns the
// root's config if that is deleted.
func (d *Directory) FindPartition(rootID routing.PartitionID, routingKey string) *routing.Config {
	if config := d.FindNearestPartition(rootID, routingKey); !isLive(config) || config.Interval.Contains(routingKey) {
		return config
	}
	return nil
}

// FindNearestPartition is FindPartition, except that for a key that has left for an unknown partition it returns the config
// of the last known one before it. The result is no older than any known config that has covered routingKey.
func (d *Directory) FindNearestPartition(rootID routing.PartitionID, routingKey string) *routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.findNearestPartition(rootID, routingKey)
}

func (d *Directory) findNearestPartition(rootID routing.PartitionID, routingKey string) *routing.Config {
	config := d.loadConfig(rootID).config
	if config != nil && config.Status == routing.StatusDeleted {
		return config
	}
	if childID := d.children[rootID].Find(routingKey); childID != 0 {
		config = d.loadConfig(childID).config
	}
	return config
}

// FindOverridingConfig returns the config of another partition that has taken the start of config's interval under a higher
// version, or the root's if the bucket was deleted after a forced recovery. Otherwise it returns nil. A partition keeps its
// start, and its first version exceeds those under which its ancestors covered that start, so no split or move has this effect.
func (d *Directory) FindOverridingConfig(config *routing.Config) *routing.Config {
	if config.IsRoot() || config.IsView() {
		return nil
	}
	nearest := d.FindNearestPartition(config.RootID, config.Interval.Start)
	if nearest.GetVersion() > config.Version && nearest.PartitionID != config.PartitionID &&
		(nearest.Interval.Contains(config.Interval.Start) || !isLive(nearest) && nearest.WasForcedSince(config)) {
		return nearest
	}
	return nil
}

// ListPartitions returns the configs of all partitions that are not deleted, the system bucket included, in no particular order.
func (d *Directory) ListPartitions() []*routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if cached := d.livePartitions.Load(); cached != nil {
		return slices.Clone(*cached)
	}
	configs := make([]*routing.Config, 0, len(d.names))
	for _, known := range d.configs {
		if isLive(known.config) && d.isCurrent(known.config) {
			configs = append(configs, known.config)
		}
	}
	d.livePartitions.Store(&configs)
	return slices.Clone(configs)
}

// isCurrent is false for an overridden child, and for a root that a stale copy knows only from before the deletion that has
// freed its name.
func (d *Directory) isCurrent(config *routing.Config) bool {
	if config.IsRoot() {
		return d.loadNamedConfig(config.Name).PartitionID == config.PartitionID
	}
	return d.children[config.RootID].Get(config.Interval.Start) == config.PartitionID
}

// ListBucketPartitions returns root and the newest known configs of the other partitions of its bucket, in key order.
// They may leave gaps or overlap while this node's copy is behind.
func (d *Directory) ListBucketPartitions(root *routing.Config) []*routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.appendPartitions(nil, root)
}

func (d *Directory) appendPartitions(configs []*routing.Config, root *routing.Config) []*routing.Config {
	configs = append(configs, root)
	for _, childID := range d.children[root.PartitionID].List() {
		configs = append(configs, d.loadConfig(childID).config)
	}
	return configs
}

// addChild enters the partition of config into the map. Two partitions have one start only after a forced recovery.
func (d *Directory) addChild(config *routing.Config) {
	children := d.children[config.RootID]
	if heldID := children.Get(config.Interval.Start); d.loadConfig(heldID).config.GetVersion() < config.Version &&
		!d.findNearestPartition(config.RootID, config.Interval.Start).Overrides(config) {
		d.children[config.RootID] = children.With(config.Interval.Start, config.PartitionID)
	}
}

// removeOverriddenChildren takes the partitions that config overrides out of the map.
func (d *Directory) removeOverriddenChildren(config *routing.Config) {
	if children, isSplit := d.children[config.GetBucketID()]; isSplit {
		d.children[config.GetBucketID()] = children.WithoutOverridden(config, func(childID routing.PartitionID) *routing.Config { return d.loadConfig(childID).config })
	}
}

func (d *Directory) reportStateChange(root *routing.Config) {
	for _, childID := range d.children[root.PartitionID].List() {
		if d.loadConfig(childID).config.LacksState(root) {
			d.OnStateChange(childID)
		}
	}
}

// GetHighestEpoch returns the highest epoch of the partitions of the bucket of root in this node's copy. Each forced recovery raises it.
func (d *Directory) GetHighestEpoch(root *routing.Config) (epoch uint64) {
	for _, config := range d.ListBucketPartitions(root) {
		epoch = max(epoch, config.Epoch)
	}
	return epoch
}
