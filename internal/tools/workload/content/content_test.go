package content

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func verifyBytes(keyHash uint64, start, end int64, data []byte, writeSize int) (uint64, bool) {
	verifier := Verifier{KeyHash: keyHash, Start: start, End: end}
	for part := range slices.Chunk(data, writeSize) {
		_, _ = verifier.Write(part)
	}
	return verifier.GetResult()
}

func TestEveryRangeNamesItsValueAndEveryChangeIsDetected(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		keyHash, value, size := random.Uint64(), random.Uint64()|1, MinSize+random.Int64N(4*blockSize)
		start, end := int64(0), size
		if size > MinRangeLength && random.IntN(2) == 0 {
			start = random.Int64N(size - MinRangeLength)
			end = start + MinRangeLength
		}
		data, writeSize := Generate(keyHash, value, size)[start:end], 1+random.IntN(1000)
		found, isIntact := verifyBytes(keyHash, start, end, data, writeSize)
		require.True(t, isIntact)
		require.Equal(t, value, found)

		flipped := slices.Clone(data)
		flipped[random.IntN(len(data))] ^= 1 << random.IntN(8)
		for name, wrong := range map[string][]byte{"flipped": flipped, "truncated": data[:len(data)-1], "empty": nil,
			"extended": Generate(keyHash, value, size+1)[start : end+1], "other key": Generate(keyHash+1, value, size)[start:end]} {
			_, isIntact := verifyBytes(keyHash, start, end, wrong, writeSize)
			require.False(t, isIntact, name)
		}
	}
}
