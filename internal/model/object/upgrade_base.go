package object

// upgradeTimestamp exceeds every reading of a clock, and so every timestamp of disk formats 1 and 2.
const upgradeTimestamp = 1 << 63

// GetUpgradeBase returns the base of the R7 instance that chooses a key's first write since the upgrade of its bucket from
// disk format 1 or 2. It does not depend on the key's version, on which quorums may disagree.
func GetUpgradeBase(bucketID uint64) Version {
	return Version{Timestamp: upgradeTimestamp, OperationID: bucketID}
}

// IsUpgraded reports whether v is above an upgrade base.
func (v Version) IsUpgraded() bool { return v.Timestamp >= upgradeTimestamp }
