package routing

import (
	"fmt"
	"time"
)

// A standby is a bucket that copies an origin, which is a bucket of another cluster (R22). A handover makes the standby the
// one that accepts writes (R23).

// Site roles.
const (
	RolePrimary     SiteRole = iota // It serves every request.
	RoleStandby                     // It serves reads, and stores only the entries of its origin.
	RoleHandingOver                 // It serves only its standby and watches, until the handover commits or is aborted.
	RoleHandedOver                  // It tells clients the location of its former standby.
)

func (r SiteRole) String() string {
	return getName(int(r), "primary", "standby", "handing over", "handed over")
}

// MaxLocationLength bounds Site.Location.
const MaxLocationLength = 512

// HasUnchosenEntries reports whether one source alone may hold an object's entry that R7 has not chosen in this bucket: an
// interrupted write of disk format 1 or 2, or an interrupted copy from an origin. After a forced recovery any bucket may be of those formats.
func (c *Config) HasUnchosenEntries() bool {
	return c.Epoch == 0 || c.WasForced() || c.Settings.Site.Generation > 0
}

// MayBePartialCopy reports whether the bucket may have stopped copying an origin between the entries of one key (R22).
func (c *Config) MayBePartialCopy() bool {
	return c.Settings.Site.Generation > 0 && !c.Settings.Site.IsCompleteCopy
}

// IsHandingOverTo reports whether the bucket is fenced for a handover to standbyID.
func (c *Config) IsHandingOverTo(standbyID PartitionID) bool {
	return c.Settings.Site.Role == RoleHandingOver && c.Settings.Site.PeerID == standbyID
}

// The following transitions apply to the root. They return nil if the config needs no successor.

// BeginHandover fences the bucket for standbyID, unless it is fenced for that bucket or has been handed over to it.
func (c *Config) BeginHandover(standbyID PartitionID, location string, timeout time.Duration) (*Config, error) {
	if site := c.Settings.Site; site.Role != RoleStandby && site.PeerID == standbyID {
		return nil, nil
	} else if err := c.checkPrimary(); err != nil {
		return nil, err
	} else if site.ImportID != 0 {
		return nil, fmt.Errorf("bucket %s has an import that has not ended", c.Name)
	}
	return c.changeSite(Site{Role: RoleHandingOver, PeerID: standbyID, Location: location, FenceVersion: c.Version + 1, FenceTimeout: int64(timeout)}), nil
}

// CommitHandover succeeds the fence with fenceVersion only. The caller must have copied a complete round under that fence.
func (c *Config) CommitHandover(standbyID PartitionID, fenceVersion uint64) *Config {
	if !c.IsHandingOverTo(standbyID) || c.Settings.Site.FenceVersion != fenceVersion {
		return nil
	}
	return c.changeSite(Site{Role: RoleHandedOver, PeerID: standbyID, Location: c.Settings.Site.Location})
}

// AbortHandover reopens a bucket that is fenced for standbyID.
func (c *Config) AbortHandover(standbyID PartitionID) *Config {
	if !c.IsHandingOverTo(standbyID) {
		return nil
	}
	return c.BecomePrimary()
}

// ForceHandover hands the bucket over to standbyID, which has been promoted without a handover.
func (c *Config) ForceHandover(standbyID PartitionID, location string) (*Config, error) {
	if site := c.Settings.Site; site.Role == RoleHandedOver && site.PeerID == standbyID {
		return nil, nil
	} else if err := c.checkPrimary(); err != nil && site.Role != RoleHandingOver {
		return nil, err
	}
	return c.changeSite(Site{Role: RoleHandedOver, PeerID: standbyID, Location: location}), nil
}

// BecomePrimary makes the bucket serve every request.
func (c *Config) BecomePrimary() *Config {
	if c.Settings.Site.Role == RolePrimary {
		return nil
	}
	return c.changeSite(Site{})
}

// DetachOrigin is BecomePrimary, and raises Site.DetachCount.
func (c *Config) DetachOrigin() *Config {
	successor := c.changeSite(Site{})
	successor.Settings.Site.DetachCount++
	return successor
}

// StartImport makes the bucket fetch its unwritten keys for the import importID, which replaces any other.
func (c *Config) StartImport(importID uint64) (*Config, error) {
	if err := c.checkPrimary(); err != nil {
		return nil, err
	}
	return c.changeImport(importID), nil
}

// EndImport ends the import importID, unless another has replaced it.
func (c *Config) EndImport(importID uint64) *Config {
	if c.Settings.Site.ImportID != importID {
		return nil
	}
	return c.changeImport(0)
}

func (c *Config) changeImport(importID uint64) *Config {
	settings := c.Settings
	settings.Site.ImportID = importID
	return c.ChangeSettings(settings)
}

func (c *Config) checkPrimary() error {
	if site := c.Settings.Site; site.Role != RolePrimary {
		return fmt.Errorf("bucket %s has the role %q with respect to %s", c.Name, site.Role, site.Location)
	} else if c.Status != StatusOpen {
		return fmt.Errorf("bucket %s is %s", c.Name, c.Status)
	}
	return nil
}

// changeSite keeps the generation, the counts and the import. A forced handover may interrupt that, and a detach resumes it.
func (c *Config) changeSite(site Site) *Config {
	settings := c.Settings
	site.Generation, site.DetachCount, site.ImportID = settings.Site.Generation, settings.Site.DetachCount, settings.Site.ImportID
	site.RecreationCount, site.IsCompleteCopy = settings.Site.RecreationCount, settings.Site.IsCompleteCopy
	settings.Site = site
	return c.ChangeSettings(settings)
}
