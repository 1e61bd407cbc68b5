package seglog

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSealedSegmentHoldsNoBlocksBeyondItsEnd(t *testing.T) {
	const statBlockSize, maxExcessBytes = 512, 256 << 10
	f := newDiskFixture(t)
	f.writer.prewriteSize = 256 << 10
	require.NoError(t, f.appendFrame(1000))
	header := Header{Position: f.position, IsLast: true}
	require.NoError(t, f.writer.Append(&header, nil, nil))
	var stat syscall.Stat_t
	require.NoError(t, syscall.Stat(f.log.GetPath(header.Position.GetSegment()), &stat))
	require.Less(t, stat.Blocks*statBlockSize, stat.Size+maxExcessBytes)
	require.Len(t, readFrames(t, f.log), 2)
}
