package placement

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Location holds the failure domains of a node. The nodes of a server with several disks share the host of their addresses.
type Location struct{ Zone, Host string }

// GetLocation returns the location of a node in zone that has address.
func GetLocation(zone, address string) Location {
	return Location{Zone: zone, Host: address[:max(strings.LastIndexByte(address, ':'), 0)]}
}

// GetLocation returns the node's failure domains.
func (n *Node) GetLocation() Location { return GetLocation(n.Zone, n.Address) }

// An overlap measures how many other sources of a partition would fail together with one. Placement minimizes it.
// Each that shares its zone counts zoneOverlap, and one more if it shares its host too, so hosts only break ties between zones.
const zoneOverlap = 16

func (l Location) measureOverlap(other Location) int {
	switch {
	case l.Zone != other.Zone:
		return 0
	case l.Host != other.Host:
		return zoneOverlap
	}
	return zoneOverlap + 1
}

func sharesHost(overlap int) bool { return overlap%zoneOverlap != 0 }

// MeasureOverlap returns the overlap of a source at location with those of config, apart from the one on nodeID.
func MeasureOverlap(config *routing.Config, nodeID routing.NodeID, location Location) (overlap int) {
	for index := range config.Sources {
		if source := &config.Sources[index]; source.NodeID != nodeID {
			overlap += location.measureOverlap(GetLocation(source.Zone, source.Address))
		}
	}
	return overlap
}

// measureOverlap returns the overlap of a source on the node with those on chosen.
func (n *Node) measureOverlap(chosen []*Node) (overlap int) {
	for _, other := range chosen {
		overlap += n.GetLocation().measureOverlap(other.GetLocation())
	}
	return overlap
}
