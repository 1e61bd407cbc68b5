package object

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/knownbug"
)

// Disk format 1 stored the clock's nanoseconds unchanged.
func TestFirstWriteInFormat1HasUnambiguousDate(t *testing.T) {
	const writtenAt = 1_790_000_000_123_456_999
	entry := Entry{ModifiedAt: writtenAt, Version: Version{Timestamp: writtenAt}}
	knownbug.ExpectFailure(t, "One in 1,000 objects of `c646be4` fails date conditions", func(t require.TestingT) {
		require.False(t, entry.HasAmbiguousDate())
	})
}
