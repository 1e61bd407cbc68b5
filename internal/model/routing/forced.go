package routing

import "slices"

// CopyWithEpoch returns the result c of ForceRebuild with a higher epoch, and the version that belongs to that.
func (c *Config) CopyWithEpoch(epoch uint64) *Config {
	raised := *c
	raised.Epoch, raised.Version = epoch, c.Version+(epoch-c.Epoch)*forcedVersionGap
	if raised.JointVersion = raised.Version; c.IsRoot() {
		raised.StateVersion = raised.Version
	}
	return &raised
}

// AddAbandonedSource returns a copy of c through which a sync addresses the abandoned copy on node. That source has no ID, so
// the result fails Validate and no node installs it.
func (c *Config) AddAbandonedSource(node Destination) *Config {
	extended := *c
	extended.Sources = append(slices.Clip(c.Sources), Source{NodeID: node.NodeID, Address: node.Address, State: StatePending})
	return &extended
}
