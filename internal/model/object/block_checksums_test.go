package object

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockChecksumsDoNotDependOnTheSteps(t *testing.T) {
	for _, size := range []int{0, 1, BlockSize, BlockSize + 1, 3 * BlockSize, 3*BlockSize + 17} {
		body := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(body)
		var expectedPrefixes []byte
		for end := BlockSize; end < size; end += BlockSize {
			expectedPrefixes = binary.LittleEndian.AppendUint32(expectedPrefixes, ComputeChecksum(body[:end]))
		}
		for _, step := range []int{1000, BlockSize, 2*BlockSize + 1} {
			var checksums BlockChecksums
			for end := 0; end < size+2*step; end += step {
				checksums.Extend(body[:min(end, size)])
			}
			require.Equal(t, ComputeChecksum(body), checksums.Whole, "size %d, step %d", size, step)
			require.Equal(t, expectedPrefixes, checksums.Prefixes, "size %d, step %d", size, step)
		}
	}
}

func TestKnownChecksumsApplyOnlyToTheirOwnMemory(t *testing.T) {
	body := []byte("a body")
	known := ResolveChecksums(body, nil)
	known.Whole++ // Shows whether the result is computed.
	require.Equal(t, known.Whole, ResolveChecksums(body, &known).Whole)
	require.Equal(t, ComputeChecksum(body), ResolveChecksums(bytes.Clone(body), &known).Whole)
	require.Equal(t, ComputeChecksum(body[:3]), ResolveChecksums(body[:3], &known).Whole)
}
