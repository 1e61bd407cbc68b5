package routing

const firstEpoch = 1

// EpochVersionGap separates the config versions of the buckets that were created in different epochs of the system bucket.
const EpochVersionGap = 1_000_000_000

// GetEpoch returns the config's epoch, or 0 if c is nil.
func (c *Config) GetEpoch() uint64 {
	if c == nil {
		return 0
	}
	return c.Epoch
}

// WasForced reports whether c, which may be nil, is or descends from the config of a forced recovery.
func (c *Config) WasForced() bool { return c.GetEpoch() > firstEpoch }

// SelectFirstVersion returns the first version of a bucket that takes the name of previous, which may be nil (R13). It
// also exceeds the versions of any bucket whose name a forced recovery of system has lost.
func SelectFirstVersion(previous, system *Config) uint64 {
	return max(previous.GetVersion(), (max(system.GetEpoch(), firstEpoch)-firstEpoch)*EpochVersionGap) + 1
}
