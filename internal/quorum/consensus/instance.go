package consensus

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// NeedsUpgradeBase reports whether a disk outside the quorum may hold an entry above version of key that R7 has not chosen.
// Disk formats 1 and 2 changed directory entries and upload records by R7, so their instances must continue.
func NeedsUpgradeBase(config *routing.Config, key string, version object.Version) bool {
	return config.HasUnchosenEntries() && version.IsBelow(object.GetUpgradeBase(0, config.Settings.Site.Generation)) &&
		config.PartitionID != routing.SystemBucketID && !strings.HasPrefix(key, object.UploadPrefix)
}

// ComputeSuccessor returns the version of the write that succeeds base as the version of key (R7).
func ComputeSuccessor(config *routing.Config, key string, base object.Version) object.Version {
	if NeedsUpgradeBase(config, key, base) {
		base = object.GetUpgradeBase(uint64(config.GetBucketID()), config.Settings.Site.Generation)
	}
	return ComputeDirectSuccessor(config, base)
}

// ComputeDirectSuccessor returns the version that base's own instance chooses.
func ComputeDirectSuccessor(config *routing.Config, base object.Version) object.Version {
	return base.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch).GetSuccessor()
}

// ComputeBase returns the base of the instance that chooses version.
func ComputeBase(version object.Version) object.Version {
	version.CASCount--
	return version
}

// IsObsolete reports whether new writes of key bypass the instance that chooses version. A value that is only accepted there
// must not take effect, because a conditional write on the same base may have succeeded in another instance.
func IsObsolete(config *routing.Config, key string, version object.Version) bool {
	return version.GetEpoch() < config.Epoch || NeedsUpgradeBase(config, key, version)
}

// CommitsLazily reports whether version of key takes effect once a quorum has accepted it (W4), so that reads must honour
// accepted values (W5). Any other version takes effect with its write-back, because nodes read hidden entries and the
// system bucket from their own copies.
func CommitsLazily(config *routing.Config, key string, version object.Version) bool {
	return !object.IsHiddenKey(key) && config.PartitionID != routing.SystemBucketID && !IsObsolete(config, key, version)
}

// EncodeBallot returns the version of the hidden entry that holds a value accepted at ballot.
func EncodeBallot(ballot paxos.Ballot) object.Version {
	return object.Version{Timestamp: ballot.ConfigVersion, OperationID: ballot.Round, CASCount: ballot.Nonce}
}

// DecodeBallot is the inverse of EncodeBallot.
func DecodeBallot(version object.Version) paxos.Ballot {
	return paxos.Ballot{ConfigVersion: version.Timestamp, Round: version.OperationID, Nonce: version.CASCount}
}
