package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPortsShareDescriptorsWithoutExceedingThem(t *testing.T) {
	for _, limit := range []int{minDescriptorLimit, 1024, 20_000, 65_536} {
		for _, isS3First := range []bool{false, true} {
			budget, err := newDescriptorBudget(limit)
			require.NoError(t, err)
			var nativeCount, s3Count int
			budget.countNativeConnections, budget.countS3Connections = func() int { return nativeCount }, func() int { return s3Count }
			if isS3First {
				s3Count = budget.getS3Limit()
			}
			nativeCount = budget.getNativeLimit()
			s3Count = budget.getS3Limit()
			require.Positive(t, min(nativeCount, s3Count, budget.outboundRequestCount/2))
			require.LessOrEqual(t, nativeCount+descriptorsPerS3Connection*s3Count+maxAdminConnections+budget.storeFileCount+minReservedDescriptors+
				descriptorsPerOutboundRequest*budget.outboundRequestCount, limit)
			require.False(t, limit >= 20_000 && !isS3First && nativeCount < 16_000, "%d native connections of %d descriptors", nativeCount, limit)
		}
	}
	_, err := newDescriptorBudget(256)
	require.ErrorContains(t, err, "ulimit -n")
}
