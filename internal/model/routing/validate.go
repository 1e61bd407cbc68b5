package routing

import (
	"fmt"
	"net/netip"
	"strings"
)

func isIPAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}

// ValidateBucketName applies the naming rules of S3. The gateway calls it for each request, so it avoids a regular
// expression, and the allocation of an error by netip.ParseAddr.
func ValidateBucketName(name string) error {
	if len(name) < 3 || len(name) > 63 || strings.TrimLeft(name, "abcdefghijklmnopqrstuvwxyz0123456789.-") != "" || strings.Trim(name, ".-") != name ||
		strings.Contains(name, ".") && (isIPAddress(name) || strings.Contains(name, "..") || strings.Contains(name, ".-") || strings.Contains(name, "-.")) {
		return fmt.Errorf("invalid bucket name %q: expected 3 to 63 lower-case letters, digits, dots or hyphens, "+
			"with a letter or digit at both ends and beside each dot, and not an IP address", name)
	}
	return nil
}

// Validate returns an error if the config breaks a structural invariant.
func (c *Config) Validate() error {
	switch {
	case c.PartitionID == 0 || c.Version == 0:
		return fmt.Errorf("config %s has no bucket ID or no version", c)
	case c.Status > StatusDeleted || len(c.Sources) > MaxSourceCount:
		return fmt.Errorf("config %s has an invalid status or more than %d sources", c, MaxSourceCount)
	case c.Status == StatusDeleted:
		return nil
	case c.GetNewSet().Count() < CopyCount || c.GetOldSet() == 0:
		return fmt.Errorf("config %s has fewer than %d sources", c, CopyCount)
	case c.IsJoint() != (c.GetOldSet() != c.GetNewSet()):
		return fmt.Errorf("config %s has joint version %d, which contradicts its source states", c, c.JointVersion)
	}
	for index, source := range c.Sources {
		if c.FindIndex(source.NodeID) != index || source.State > StateLeaving || source.ID <= MirrorSourceID {
			return fmt.Errorf("config %s has an invalid or duplicate source on node %s", c, source.NodeID)
		}
	}
	return c.validateSplit()
}
