package report

import (
	"fmt"
	"io"
	"slices"
)

// NetworkUsage holds what servers sent and received during the measured load.
type NetworkUsage struct {
	// PacketCount is the number of packets that the servers' network interfaces sent and received, those of other processes included.
	PacketCount      float64 `json:"packet_count"`
	ClientWriteCount float64 `json:"client_write_count"` // Writes to the sockets of native clients.
	PeerWriteCount   float64 `json:"peer_write_count"`
	PeerMessageCount float64 `json:"peer_message_count"`
	// PeerCounts holds, for each server, the mean number of nodes that it called within a second.
	PeerCounts []float64 `json:"peer_counts"`
	// AcceptedCounts and DialedCounts hold, for each server, the most connections that it had accepted, and dialed to other nodes.
	AcceptedCounts []float64 `json:"accepted_counts"`
	DialedCounts   []float64 `json:"dialed_counts"`
}

// AddUsage adds the traffic of other servers to u.
func (u *NetworkUsage) AddUsage(other *NetworkUsage) {
	u.PacketCount += other.PacketCount
	u.ClientWriteCount += other.ClientWriteCount
	u.PeerWriteCount += other.PeerWriteCount
	u.PeerMessageCount += other.PeerMessageCount
	u.PeerCounts = append(u.PeerCounts, other.PeerCounts...)
	u.AcceptedCounts, u.DialedCounts = append(u.AcceptedCounts, other.AcceptedCounts...), append(u.DialedCounts, other.DialedCounts...)
}

func (u *NetworkUsage) printRates(w io.Writer, operationCount float64) {
	if u.PeerWriteCount == 0 || len(u.PeerCounts) == 0 {
		return
	}
	fmt.Fprintf(w, "Per operation: %.2f packets on the servers' machines, %.2f writes to native clients, and %.2f writes to peers with %.2f messages.\n",
		u.PacketCount/operationCount, u.ClientWriteCount/operationCount, u.PeerWriteCount/operationCount, u.PeerMessageCount/operationCount)
	fmt.Fprintf(w, "Distinct peers called within a second: %.1f by the median server, at most %.1f.\n", computeMedian(u.PeerCounts), slices.Max(u.PeerCounts))
	if len(u.AcceptedCounts) > 0 {
		fmt.Fprintf(w, "Connections of the median server: %.0f accepted (at most %.0f) and %.0f dialed.\n", computeMedian(u.AcceptedCounts),
			slices.Max(u.AcceptedCounts), computeMedian(u.DialedCounts))
	}
}

// computeMedian returns 0 if values is empty.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
