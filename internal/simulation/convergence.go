package simulation

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/wire"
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

// checkSettled returns an error unless every node is running, and every bucket is settled and has equal copies.
func (c *cluster) checkSettled() error {
	if err := c.checkRunning(); err != nil {
		return err
	}
	c.observeMachines()
	configs := c.monitor.listNewestConfigs()
	for _, check := range []func(*routing.Config) error{c.checkConfigSettled, c.checkCopiesMatch, c.checkDiscarded} {
		for _, config := range configs {
			if err := check(config); err != nil {
				return fmt.Errorf("%v: %w%s", config, err, c.describeProgress(config))
			}
		}
	}
	return nil
}

// checkConfigSettled returns an error unless config calls for no further change, and all its sources vote under it.
func (c *cluster) checkConfigSettled(config *routing.Config) error {
	if config.IsMoving() || config.Status == routing.StatusSealed {
		return fmt.Errorf("the move or deletion of bucket %s has not ended", config.Name)
	}
	for _, source := range config.Sources {
		if err := c.getMachine(string(source.NodeID)).checkVoter(config); err != nil {
			return err
		}
	}
	return nil
}

// checkVoter returns an error unless the machine has installed config and votes under it.
func (m *machine) checkVoter(config *routing.Config) error {
	if running := m.getNode(); running != nil && running.Replicas.IsVoter(config) {
		if local := running.Replicas.GetReplica(config.PartitionID); local != nil && local.GetConfig().Version == config.Version {
			return nil
		}
	}
	return fmt.Errorf("node %s is not a voter at version %d", m.name, config.Version)
}

// checkCopiesMatch compares the keys, versions and checksums of all copies, tombstones included.
func (c *cluster) checkCopiesMatch(config *routing.Config) error {
	var expected []wire.Row
	for index, source := range config.Sources {
		running := c.getMachine(string(source.NodeID)).getNode()
		if running == nil {
			return errNodeStopped
		}
		rows, _, err := running.Store.Scan(source.ID, storage.ScanOptions{Limit: wire.MaxListLimit, IncludeTombstones: true})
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
			if other := expected[position]; row.IsDamaged || row.ListItem != other.ListItem || row.Checksum != other.Checksum {
				return fmt.Errorf("node %s holds %+v and node %s holds %+v", source.NodeID, row, config.Sources[0].NodeID, other)
			}
		}
	}
	return nil
}

// checkDiscarded returns an error while a node that config does not list keeps data of the bucket (R10).
func (c *cluster) checkDiscarded(config *routing.Config) error {
	for _, host := range c.machines {
		if config.FindSource(host.getNodeID()) == nil && host.hasData(config.PartitionID) {
			return fmt.Errorf("node %s has not discarded its copy", host.name)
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
