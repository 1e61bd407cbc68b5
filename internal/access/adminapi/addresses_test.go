package adminapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

type disconnectedTransport struct{ rpc.Transport }

func (disconnectedTransport) IsConnected(string) bool { return false }

// The known addresses may all be out of date, while a seed is a name that still resolves.
func TestEverySeedIsTriedAmongManyKnownAddresses(t *testing.T) {
	seeds := []string{"seed-1", "seed-2"}
	client := NewClient(disconnectedTransport{}, seeds)
	client.ListKnownAddresses = func() (addresses []string) {
		for index := range 1000 {
			addresses = append(addresses, fmt.Sprint("known-", index))
		}
		return addresses
	}
	ordered := client.orderAddresses("known-7")
	require.Subset(t, ordered, seeds)
	require.Equal(t, "known-7", ordered[0])
	require.Len(t, ordered, len(seeds)+maxExtraAddressCount)
}
