package routing

import (
	"fmt"
	"hash/fnv"
	"strings"
)

// A bucket is renamed only if a later bucket has taken its name after a forced recovery of the system bucket (R13).

const (
	recoveredInfix = "-recovered-"
	// maxRecoveredPrefixLength leaves room for the infix and the hash within the 63 bytes of a bucket name.
	maxRecoveredPrefixLength = 44
)

// DeriveRecoveredName returns the name that the bucket of c takes after the loss of its own. All nodes derive the same one.
func (c *Config) DeriveRecoveredName() string {
	hash := fnv.New32a()
	hash.Write([]byte(c.Name + c.GetBucketID().String()))
	return fmt.Sprintf("%s%s%08x", strings.TrimRight(c.Name[:min(len(c.Name), maxRecoveredPrefixLength)], ".-"), recoveredInfix, hash.Sum32())
}

// ReopenAs returns an open successor that is called name. c must be of the root.
func (c *Config) ReopenAs(name string) *Config {
	successor := c.ChangeStatus(StatusOpen)
	successor.setName(name)
	return successor
}

func (c *Config) setName(name string) {
	if c.Name != name {
		c.Name, c.FirstVersion = name, c.Version
	}
}

// WasRenamedSince reports whether the partition had another name at version, which is 0 if it is unknown.
func (c *Config) WasRenamedSince(version uint64) bool {
	return 0 < version && version < c.FirstVersion && strings.Contains(c.Name, recoveredInfix)
}

// AssignFirstVersion returns a successor that CompareBuckets orders after every bucket of disk format 1. c must be the root of one.
func (c *Config) AssignFirstVersion() *Config {
	successor := c.ChangeStatus(c.Status)
	successor.FirstVersion = 1
	return successor
}
