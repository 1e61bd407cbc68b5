package object

// upgradeTimestamp exceeds every reading of a clock, and so every timestamp of disk formats 1 and 2.
const upgradeTimestamp = 1 << 63

// GetUpgradeBase returns the base of the R7 instance that chooses a key's first write since the upgrade of its bucket from
// disk format 1 or 2, or since its promotion. It does not depend on the key's version, on which quorums may disagree. It is
// above every version of a lower siteGeneration.
func GetUpgradeBase(bucketID uint64, siteGeneration uint32) Version {
	return Version{Timestamp: upgradeTimestamp + uint64(siteGeneration), OperationID: bucketID}
}

// IsUpgraded reports whether v is above an upgrade base.
func (v Version) IsUpgraded() bool { return v.Timestamp >= upgradeTimestamp }
