package directory

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A deleted config stays in memory for good, so that no earlier one can replace it. Once the system bucket has recorded it,
// it moves from Directory.configs and names to packedConfigs and packedNames. These methods require the mutex.

func (d *Directory) loadConfig(partitionID routing.PartitionID) knownConfig {
	known, isFound := d.configs[partitionID]
	if !isFound {
		known.config = d.packedConfigs[partitionID].Unpack()
		known.recordedVersion = known.config.GetVersion()
	}
	return known
}

func (d *Directory) loadNamedConfig(name string) *routing.Config {
	if config := d.names[name]; config != nil {
		return config
	}
	return d.packedNames[name].Unpack()
}

// packIfDeleted also drops the intents that the deletion has made expire.
func (d *Directory) packIfDeleted(known knownConfig) {
	config := known.config
	if config == nil {
		return
	} else if config.Status != routing.StatusDeleted || known.recordedVersion < config.Version {
		delete(d.packedConfigs, config.PartitionID) // A forced config can follow a deleted one.
		return
	}
	packed, name := config.Pack()
	if delete(d.configs, config.PartitionID); d.packedConfigs[config.PartitionID] != packed { // An equal one may be shared with packedNames.
		d.packedConfigs[config.PartitionID] = packed
	}
	if !d.names[name].IsEqual(config) {
		return
	}
	delete(d.names, name)
	d.packedNames[name] = packed
	shard := wire.GetNameShard(name)
	d.shardedNames[shard] = slices.DeleteFunc(d.shardedNames[shard], func(other string) bool { return other == name })
	for _, table := range []string{creationTable, deletionTable} {
		if intent := d.tables[table][name]; intent != nil && intent.version.Timestamp <= config.Version {
			delete(d.tables[table], name)
		}
	}
}

// isDroppedIntent reports whether the entry id of table, with timestamp, is one that packIfDeleted drops.
func (d *Directory) isDroppedIntent(table, id string, timestamp uint64) bool {
	return (table == creationTable || table == deletionTable) && timestamp <= d.packedNames[id].Unpack().GetVersion()
}
