package object

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Disk format 1 stored the clock's nanoseconds unchanged.
func TestEntryOfFormat1HasUnambiguousDate(t *testing.T) {
	const writtenAt = 1_790_000_000_123_456_999
	for _, version := range []Version{{Timestamp: writtenAt, OperationID: 1}, {CASCount: 1}} {
		entry := Entry{ModifiedAt: writtenAt, Version: version}
		require.False(t, entry.HasAmbiguousDate())
		require.Equal(t, 1_790_000_001*second, entry.GetReportedTime())

		successor := Entry{Version: GetUpgradeBase(1, 0).GetSuccessor(), ModifiedAt: EncodeModifiedAt(writtenAt+second, entry.GetReportedTime())}
		require.Equal(t, entry.GetReportedTime()/second, successor.GetReportedTime()/second)
		require.True(t, successor.HasAmbiguousDate(), "an overwrite in the reported second must not validate the old content")
	}
}
