package object

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredVersionsKeepTheirEpochs(t *testing.T) {
	for epoch := range uint64(lastWideEpoch) {
		require.Equal(t, epoch<<40, Version{}.GetInstanceBase(2, epoch).CASCount)
		require.Equal(t, epoch, Version{CASCount: epoch<<40 + math.MaxUint32 + 1}.GetEpoch())
	}
}

func TestInstanceBaseStartsItsEpoch(t *testing.T) {
	for _, epoch := range []uint64{1, lastWideEpoch - 1, lastWideEpoch, lastWideEpoch + 1, 1 << 24, math.MaxInt32 + 1000} {
		base := Version{}.GetInstanceBase(2, epoch)
		require.Equal(t, epoch, base.GetEpoch())
		require.Equal(t, epoch-1, Version{CASCount: base.CASCount - 1}.GetEpoch())
	}
}
