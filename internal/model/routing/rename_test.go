package routing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveredNameIsValidAndNew(t *testing.T) {
	for _, name := range []string{"abc", strings.Repeat("a", 63), strings.Repeat("a", maxRecoveredPrefixLength-1) + ".b"} {
		config := &Config{PartitionID: 2, Name: name}
		for range 2 {
			recovered := config.DeriveRecoveredName()
			require.NoError(t, ValidateBucketName(recovered))
			require.NotEqual(t, config.Name, recovered)
			config.Name = recovered
		}
	}
}

func TestBucketsWithOneFirstVersionKeepTheirOrder(t *testing.T) {
	later := &Config{PartitionID: 10, FirstVersion: 1, Version: 2, Settings: Settings{CreatedAt: 2}}
	require.Positive(t, CompareBuckets(later.MarkDeleted(0), &Config{PartitionID: 11, FirstVersion: 1, Version: 1, Settings: Settings{CreatedAt: 1}}))
	for version := uint64(1); version <= 3; version++ {
		require.Positive(t, CompareBuckets(later, &Config{PartitionID: 11, FirstVersion: 1, Version: version, Settings: Settings{CreatedAt: 1}}))
		require.Negative(t, CompareBuckets(later, &Config{PartitionID: 11, FirstVersion: 1, Version: version, Settings: later.Settings}))
	}
}
