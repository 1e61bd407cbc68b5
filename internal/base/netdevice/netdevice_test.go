package netdevice

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindName(t *testing.T) {
	name, err := FindName("127.0.1.7")
	require.NoError(t, err)
	device, err := net.InterfaceByName(name)
	require.NoError(t, err)
	require.NotZero(t, device.Flags&net.FlagLoopback)

	_, err = FindName("192.0.2.199")
	require.ErrorContains(t, err, `no network interface has an address of host "192.0.2.199"`)
}
