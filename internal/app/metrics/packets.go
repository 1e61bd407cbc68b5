package metrics

import (
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/reelhouse/reelstore/internal/base/netdevice"
)

// NewPacketCollector returns the packet counts of the network interface that has the node's address. It reports nothing if
// there is none, as behind address translation, or on a system without /proc.
func NewPacketCollector(address string) prometheus.Collector {
	host, _, _ := net.SplitHostPort(address) // The configuration has been validated.
	findDevice := sync.OnceValues(func() (string, error) { return netdevice.FindName(host) })
	return sampler(func(s samples) {
		name, err := findDevice()
		process, processErr := procfs.Self()
		if err != nil || processErr != nil {
			return
		}
		if devices, err := process.NetDev(); err == nil {
			s.addCounters("network_packets_total", "Packets of the network interface that has the node's address.", "direction",
				map[string]float64{"received": float64(devices[name].RxPackets), "sent": float64(devices[name].TxPackets)})
		}
	})
}
