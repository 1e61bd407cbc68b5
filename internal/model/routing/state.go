package routing

// The state of a bucket is its name, its status and its settings. Only the root changes it, and its other partitions adopt it (R17).

// GetBucketID returns the ID of the bucket, which is that of the partition with its lowest keys.
func (c *Config) GetBucketID() PartitionID {
	if c.IsRoot() {
		return c.PartitionID
	}
	return c.RootID
}

// IsRoot reports whether the config is of the partition with the bucket's lowest keys.
func (c *Config) IsRoot() bool { return c.RootID == 0 }

// ChangeStatus seals, reopens or deletes the bucket (R13). c must be of the root.
func (c *Config) ChangeStatus(status Status) *Config {
	return c.changeState(status, c.Settings, c.Version+1)
}

// ChangeSettings replaces the bucket's settings. c must be of the root.
func (c *Config) ChangeSettings(settings Settings) *Config {
	return c.changeState(c.Status, settings, c.Version+1)
}

// LacksState reports whether root, which may be nil, has a later state than c.
func (c *Config) LacksState(root *Config) bool {
	return root != nil && !c.IsRoot() && c.StateVersion < root.StateVersion
}

// AdoptState returns a successor with the state of root, or nil unless LacksState holds.
func (c *Config) AdoptState(root *Config) *Config {
	if !c.LacksState(root) {
		return nil
	}
	successor := c.changeState(root.Status, root.Settings, root.StateVersion)
	successor.setName(root.Name)
	successor.FirstVersion = max(successor.FirstVersion, min(root.FirstVersion, 1)) // See AssignFirstVersion.
	return successor
}

func (c *Config) changeState(status Status, settings Settings, stateVersion uint64) *Config {
	successor := c.CreateSuccessor()
	successor.Status, successor.Settings, successor.StateVersion = status, settings, stateVersion
	if status == StatusDeleted {
		successor.Sources, successor.JointVersion = nil, 0
		if c.IsSplitting() { // A carried child stays, so that its sources learn of it and discard it.
			successor.Split = nil
		}
	}
	return successor
}
