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
