package adminapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestVerificationAcceptsTwoEncodingsOfRecordedConfig(t *testing.T) {
	const key = routing.ConfigKeyPrefix + "8000000000000002"
	original := wire.Row{ListItem: wire.ListItem{Key: key, Version: object.Version{Timestamp: 1}, Size: 100}, Checksum: 1}
	reencoded := original
	reencoded.Size, reencoded.Checksum = 101, 2
	newer, damaged := reencoded, reencoded
	newer.Version.Timestamp, damaged.IsDamaged = 2, true
	isMatch := func(partitionID routing.PartitionID, other wire.Row) bool {
		cursor := &copyCursor{request: wire.InspectRequest{PartitionID: partitionID}}
		return compareRows(key, []*copyCursor{cursor, cursor}, []*wire.Row{&original, &other}) == nil
	}
	require.True(t, isMatch(routing.SystemBucketID, reencoded))
	require.False(t, isMatch(routing.SystemBucketID, newer))
	require.False(t, isMatch(routing.SystemBucketID, damaged))
	require.False(t, isMatch(routing.SystemBucketID+1, reencoded), "the key names an object in any other bucket")
}
