package routing

import (
	"math"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
)

const firstEpoch = 1

// EpochVersionGap separates the config versions of the buckets that were created in different epochs of the system bucket.
const EpochVersionGap = 1_000_000_000

// narrowEpochVersionGap replaces EpochVersionGap in the later epochs of object.ScaleEpoch. It exceeds forcedVersionGap, so a
// new bucket also starts above a lost one that was forced. Versions stay below 2^53, and so exact in JSON, for 25 years.
const narrowEpochVersionGap = 10 * forcedVersionGap

// GetEpoch returns the config's epoch, or 0 if c is nil.
func (c *Config) GetEpoch() uint64 {
	if c == nil {
		return 0
	}
	return c.Epoch
}

// WasForced reports whether c, which may be nil, is or descends from the config of a forced recovery.
func (c *Config) WasForced() bool { return c.GetEpoch() > firstEpoch }

// LacksForcedEpoch reports whether c, which may be nil, is a config of the system bucket after a forced recovery of disk format 1 or 2.
// That has raised no epoch, so the nodes have not written back the entries that it lost (R13).
func (c *Config) LacksForcedEpoch() bool {
	return c.GetVersion() > forcedVersionGap && c.Epoch == 0 && c.PartitionID == SystemBucketID
}

// WasForcedSince reports whether a forced recovery lies between earlier and c. One of disk format 1 or 2 raised only the version.
func (c *Config) WasForcedSince(earlier *Config) bool {
	return c.Epoch > earlier.Epoch || earlier.Epoch == 0 && c.Version/forcedVersionGap > earlier.Version/forcedVersionGap
}

// IsForcedAfter reports whether a forced recovery lies between the config with version and c.
func (c *Config) IsForcedAfter(version uint64) bool { return c.Version >= version+forcedVersionGap }

// RaiseEpoch returns a successor with the epoch of a forced recovery.
func (c *Config) RaiseEpoch() *Config {
	successor := c.CreateSuccessor()
	successor.Epoch = max(c.Epoch, firstEpoch) + 1
	return successor
}

// createForcedSuccessor returns a successor with the epoch and the version of a forced recovery at now. c may come from a backup
// that precedes another forced recovery, of which no reachable node knows. So both also rise with each second of the bucket's age.
func (c *Config) createForcedSuccessor(now int64) *Config {
	successor := c.RaiseEpoch()
	if c.LacksForcedEpoch() { // The abandoned sources may have chosen the next epoch in the upgrade (R13).
		successor.Epoch++
	}
	ageSeconds := min(max(now-c.Settings.CreatedAt, 0)/int64(time.Second), math.MaxInt32)
	successor.Epoch = max(successor.Epoch, firstEpoch+1+uint64(ageSeconds))
	successor.Version += (successor.Epoch - max(c.Epoch, firstEpoch)) * forcedVersionGap
	return successor
}

// GetMinFirstVersion returns the lowest first version of a bucket that is created under the system config c. It exceeds
// the versions of any bucket whose name a forced recovery of the system bucket has lost (R13).
func (c *Config) GetMinFirstVersion() uint64 {
	return object.ScaleEpoch(max(c.GetEpoch(), firstEpoch)-firstEpoch, EpochVersionGap, narrowEpochVersionGap) + 1
}

// GetMinGeneration is GetMinFirstVersion for Settings.Generation, so that the rights on a bucket whose name was lost do not
// apply to a later bucket with that name.
func (c *Config) GetMinGeneration() uint64 { return c.GetMinFirstVersion() - 1 }
