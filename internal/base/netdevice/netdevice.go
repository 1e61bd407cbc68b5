// Package netdevice finds the network interface that carries a host's traffic. A machine's TCP counters would also
// include the segments of a tunnel that carries this interface.
package netdevice

import (
	"fmt"
	"net"
	"slices"
)

// FindName returns the name of the interface that has an address of host.
func FindName(host string) (string, error) {
	hostAddresses, err := net.LookupIP(host)
	if err != nil {
		return "", err
	}
	devices, err := net.Interfaces()
	if err != nil {
		return "", err
	}
	for _, device := range devices {
		addresses, _ := device.Addrs() // An interface that has disappeared has none.
		for _, address := range addresses {
			network, isIP := address.(*net.IPNet)
			if isIP && slices.ContainsFunc(hostAddresses, func(ip net.IP) bool { return network.IP.Equal(ip) || ip.IsLoopback() && network.Contains(ip) }) {
				return device.Name, nil
			}
		}
	}
	return "", fmt.Errorf("no network interface has an address of host %q (%v)", host, hostAddresses)
}
