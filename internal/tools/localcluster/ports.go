package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// Each node listens on consecutive ports, at these offsets from its first one.
const (
	rpcPortOffset = iota
	s3PortOffset
	adminPortOffset
	portsPerNode
)

// Free ports are drawn from below the ephemeral range (32768 and up on Linux, 49152 and up elsewhere), so that no
// outgoing connection takes the port of a node while it is down.
const (
	lowestFreePort  = 12_000
	highestFreePort = 32_000
)

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// reservePorts checks that a node's TCP ports are free, and binds the UDP port numbered firstPort. That socket keeps
// other local clusters away from the TCP ports while the node is down.
func reservePorts(firstPort int) (io.Closer, error) {
	reservation, err := net.ListenPacket("udp", formatAddress(firstPort))
	if err != nil {
		return nil, fmt.Errorf("port %d is not available: %w", firstPort, err)
	}
	for port := firstPort; port < firstPort+portsPerNode; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			reservation.Close()
			return nil, fmt.Errorf("port %d is not available: %w", port, err)
		}
		listener.Close()
	}
	return reservation, nil
}

func reserveFreePorts() (firstPort int, reservation io.Closer, err error) {
	for range 100 {
		firstPort = lowestFreePort + portsPerNode*rand.N((highestFreePort-lowestFreePort)/portsPerNode)
		if reservation, err = reservePorts(firstPort); err == nil {
			break
		}
	}
	return firstPort, reservation, err
}

// ReserveAddress returns a free loopback address for a server that the caller starts. No local cluster takes it until
// reservation is closed.
func ReserveAddress() (address string, reservation io.Closer, err error) {
	port, reservation, err := reserveFreePorts()
	return formatAddress(port), reservation, err
}
