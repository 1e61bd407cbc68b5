package simulation

import (
	"fmt"
	"reflect"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (c *cluster) checkRunning() error {
	for _, host := range c.machines {
		if host.getNode() == nil {
			return fmt.Errorf("node %s is not running", host.name)
		}
	}
	return nil
}

// observeMachines lets the monitor see the configs that nodes have installed since their last message.
func (c *cluster) observeMachines() {
	for _, host := range c.machines {
		if running := host.process.Load(); running != nil {
			c.monitor.observeProcess(host, running)
		}
	}
}

// checkSettled returns an error unless every node is running, and every partition is settled and has equal copies of its keys only.
func (c *cluster) checkSettled() error {
	if err := c.checkRunning(); err != nil {
		return err
	}
	c.observeMachines()
	configs := c.monitor.listNewestConfigs()
	for _, check := range []func(*routing.Config) error{c.checkConfigSettled, c.checkPartitionsAdjoin, c.checkCopiesMatch, c.checkTrimmed} {
		for _, config := range configs {
			if err := check(config); err != nil {
				return fmt.Errorf("%v: %w%s", config, err, c.describeProgress(config))
			}
		}
	}
	return c.checkDiscarded()
}

// checkConfigSettled returns an error unless config calls for no further change, and all its sources vote under it.
func (c *cluster) checkConfigSettled(config *routing.Config) error {
	if config.IsMoving() || config.Status == routing.StatusSealed || config.GetSplitStep() != routing.SplitNone && config.Status != routing.StatusDeleted {
		return fmt.Errorf("the move, split or deletion of bucket %s has not ended", config.Name)
	}
	if root := c.monitor.getNewestByID(config.GetBucketID()); config.StateVersion != root.StateVersion {
		return fmt.Errorf("the partition has state version %d and its root has %d", config.StateVersion, root.StateVersion)
	}
	for _, source := range config.Sources {
		if err := c.getMachine(string(source.NodeID)).checkVoter(config); err != nil {
			return err
		}
	}
	return nil
}

// checkPartitionsAdjoin returns an error unless the bucket's next partition starts where config ends.
func (c *cluster) checkPartitionsAdjoin(config *routing.Config) error {
	nextStart := ""
	for _, other := range c.monitor.listPartitions(config.GetBucketID()) {
		if nextStart == "" && other.Interval.Start > config.Interval.Start {
			nextStart = other.Interval.Start
		}
	}
	if nextStart != config.Interval.End {
		return fmt.Errorf("the next partition starts at %q", nextStart)
	}
	return nil
}

// checkVoter returns an error unless the machine has installed config and votes under it.
func (m *machine) checkVoter(config *routing.Config) error {
	if running := m.getNode(); running != nil && running.Replicas.IsVoter(config) && !m.isRolledBack.Load() {
		if local := running.Replicas.GetReplica(config.PartitionID); local != nil && local.GetConfig().Version == config.Version {
			return nil
		}
	}
	return fmt.Errorf("node %s is not a voter at version %d", m.name, config.Version)
}

// checkCopiesMatch compares the keys, versions and checksums of all copies, tombstones included. Stored configs
// may differ in their encoding only.
func (c *cluster) checkCopiesMatch(config *routing.Config) error {
	if err := c.checkRowsMatch(config, ""); err != nil || !config.Settings.IsVersioned() {
		return err
	}
	return c.checkRowsMatch(config, object.ArchivePrefix)
}

func (c *cluster) checkRowsMatch(config *routing.Config, prefix string) error {
	var expected []wire.Row
	for index, source := range config.Sources {
		running := c.getMachine(string(source.NodeID)).getNode()
		if running == nil {
			return errNodeStopped
		}
		rows, _, err := running.Store.Scan(source.ID, storage.ScanOptions{Prefix: prefix, Limit: wire.MaxListLimit, IncludeTombstones: true})
		if err != nil {
			return err
		}
		if index == 0 {
			expected = rows
		}
		if len(rows) != len(expected) {
			return fmt.Errorf("node %s holds %d keys and node %s holds %d", source.NodeID, len(rows), config.Sources[0].NodeID, len(expected))
		}
		for position, row := range rows {
			if other := expected[position]; row.IsDamaged || !row.HasSameContent(config.PartitionID, &other) {
				return fmt.Errorf("node %s holds %+v and node %s holds %+v", source.NodeID, row, config.Sources[0].NodeID, other)
			} else if row.ListItem != other.ListItem || row.Checksum != other.Checksum {
				if err := c.checkStoredConfigsMatch(source, config.Sources[0], row.Key); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkStoredConfigsMatch returns an error unless the bodies of key on both sources are encodings of the same config.
func (c *cluster) checkStoredConfigsMatch(first, second routing.Source, key string) error {
	var decoded [2]routing.Config
	for index, source := range []routing.Source{first, second} {
		running := c.getMachine(string(source.NodeID)).getNode()
		if running == nil {
			return errNodeStopped
		}
		_, body, err := running.Store.ReadEntry(source.ID, key, object.Range{})
		if err == nil {
			_, err = decoded[index].UnmarshalMsg(body)
		}
		if err != nil {
			return fmt.Errorf("read the config in key %q of node %s: %w", key, source.NodeID, err)
		}
	}
	if !reflect.DeepEqual(&decoded[0], &decoded[1]) {
		return fmt.Errorf("key %q holds config %#v on node %s and %#v on node %s", key, &decoded[0], first.NodeID, &decoded[1], second.NodeID)
	}
	return nil
}

// checkTrimmed returns an error while a source of config keeps a row, hidden or not, of another partition (R14, R15).
func (c *cluster) checkTrimmed(config *routing.Config) error {
	if config.Interval.IsWhole() {
		return nil
	}
	for _, source := range config.Sources {
		running := c.getMachine(string(source.NodeID)).getNode()
		if running == nil {
			return errNodeStopped
		}
		rows, _, err := running.Store.Scan(source.ID, storage.ScanOptions{IncludeTombstones: true, IncludeHidden: true})
		if err != nil {
			return err
		}
		for _, row := range rows {
			if !config.Interval.ContainsKey(row.Key) {
				return fmt.Errorf("node %s holds key %q of another partition", source.NodeID, row.Key)
			}
		}
	}
	return nil
}

// checkDiscarded returns an error while a node keeps data of a partition that does not list it (R10), or of an aborted child (R14).
func (c *cluster) checkDiscarded() error {
	for _, host := range c.machines {
		running := host.getNode()
		if running == nil {
			return errNodeStopped
		}
		for _, local := range running.Replicas.ListReplicas() {
			installed := local.GetConfig()
			if newest := c.monitor.getNewestByID(installed.PartitionID); len(local.ListReplacedSources()) > 0 ||
				local.HasData() && (newest == nil || newest.FindSource(host.getNodeID()) == nil) {
				return fmt.Errorf("node %s has not discarded its copy of %v%s", host.name, installed, c.describeProgress(installed))
			}
		}
	}
	return nil
}

func (m *machine) hasData(partitionID routing.PartitionID) bool {
	running := m.getNode()
	if running == nil {
		return false
	}
	local := running.Replicas.GetReplica(partitionID)
	return local != nil && local.HasData()
}

func (c *cluster) describeProgress(config *routing.Config) (description string) {
	if view := config.GetChildView(); view != nil {
		description = c.describeProgress(view)
	}
	for _, host := range c.machines {
		if running := host.getNode(); running != nil {
			if local := running.Replicas.GetReplica(config.PartitionID); local != nil && local.HasData() {
				progress := local.GetProgress()
				description += fmt.Sprintf("\n\tnode %s: version %d, phase %q, wait reason %q", host.name, local.GetConfig().Version, progress.Phase, progress.WaitReason)
			}
		}
	}
	return description
}
