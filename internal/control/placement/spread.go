package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// ErrColocated means that a choice would let one zone or server take more copies of a partition with it than before.
var ErrColocated = errors.New("the copies would share a zone or a server")

// Spread counts the distinct failure domains of some nodes, each up to routing.CopyCount.
type Spread struct {
	ZoneCount int
	// LocationCount counts a host once for each of its zones, as placement does. HostCount counts it once.
	LocationCount, HostCount int
}

// MeasureSpread returns the spread of nodes at locations.
func MeasureSpread(locations []Location) Spread {
	return Spread{
		ZoneCount:     countDistinct(locations, func(location Location) Location { return Location{Zone: location.Zone} }),
		LocationCount: countDistinct(locations, func(location Location) Location { return location }),
		HostCount:     countDistinct(locations, func(location Location) Location { return Location{Host: location.Host} }),
	}
}

func countDistinct(locations []Location, getDomain func(Location) Location) int {
	domains := make([]Location, 0, routing.CopyCount)
	for _, location := range locations {
		if domain := getDomain(location); len(domains) < routing.CopyCount && !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return len(domains)
}

// IsBelow reports whether s has fewer zones than other, or fewer hosts within them.
func (s Spread) IsBelow(other Spread) bool {
	return s.ZoneCount < other.ZoneCount || s.LocationCount < other.LocationCount
}

// HasFewerHosts reports whether s is below other, and has fewer servers whatever their zones.
func (s Spread) HasFewerHosts(other Spread) bool {
	return s.IsBelow(other) && s.HostCount < other.HostCount
}

// ListLocations returns the location of each of nodes.
func ListLocations(nodes []*Node) []Location {
	locations := make([]Location, len(nodes))
	for index, node := range nodes {
		locations[index] = node.GetLocation()
	}
	return locations
}

// ListSourceLocations returns the location of each source of config that is in set.
func ListSourceLocations(config *routing.Config, set routing.Set) (locations []Location) {
	for index := range set.All() {
		locations = append(locations, GetLocation(config.Sources[index].Zone, config.Sources[index].Address))
	}
	return locations
}

// checkChildSpread returns ErrColocated if the child of parent on nodes would have fewer zones or hosts than parent.
func checkChildSpread(parent *routing.Config, nodes []*Node) error {
	before, after := MeasureSpread(ListSourceLocations(parent, parent.GetAllSources())), MeasureSpread(ListLocations(nodes))
	if !after.IsBelow(before) {
		return nil
	}
	return fmt.Errorf("%w: a partition of bucket %s is in %d zones on %d servers, and the nodes that hold no source of it offer only %d and %d; add a node to each zone or server that has only one",
		ErrColocated, parent.Name, before.ZoneCount, before.LocationCount, after.ZoneCount, after.LocationCount)
}

// CheckDestination returns ErrColocated if the move of the source on from to destination would put all sources of config on one
// host, although one of nodes offers another.
func CheckDestination(nodes []*Node, config *routing.Config, from routing.NodeID, destination routing.Destination) error {
	staying := ListSourceLocations(config, config.SelectSources(func(source *routing.Source) bool { return source.NodeID != from }))
	measureWith := func(node *Node) Spread { return MeasureSpread(append(slices.Clip(staying), node.GetLocation())) }
	requested := measureWith(&Node{Destination: destination})
	for _, node := range nodes {
		if requested.HostCount == 1 && config.FindSource(node.NodeID) == nil && requested.HasFewerHosts(measureWith(node)) {
			return fmt.Errorf("%w: all copies of bucket %s would be on the server of node %s; choose a node on another, such as %s",
				ErrColocated, config.Name, destination.NodeID, node.NodeID)
		}
	}
	return nil
}
