package routing

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// ConfigKeyPrefix starts the key under which the system bucket holds a partition's latest recorded config.
const ConfigKeyPrefix = "config/"

// IsConfigKey reports whether key holds an encoded Config in the partition partitionID: an entry of its history, or a
// record of the directory. Each writer of such an entry encodes the config itself, and the encoding grows with each
// release that adds a field. Two copies of one version may therefore differ in size and checksum.
func IsConfigKey(partitionID PartitionID, key string) bool {
	return strings.HasPrefix(key, object.HistoryPrefix) || partitionID == SystemBucketID && strings.HasPrefix(key, ConfigKeyPrefix)
}
