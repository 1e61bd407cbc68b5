package version

import (
	"fmt"
	"strconv"
	"sync/atomic"
)

// A cluster version numbers the messages between nodes and the format of their data directories together.
// CONTRIBUTING.md has the rules for a new one.
const (
	MinCluster = 4
	Cluster5   = 5 // The messages and stored formats that release fbce5825 lacks.
	maxCluster = Cluster5
)

// maxClusterOverride is set by the linker, so that a test can build a later release from this source.
var maxClusterOverride string

// Range is the versions from Min to Max, both included.
type Range struct {
	Min uint8 `json:"min"`
	Max uint8 `json:"max"`
}

// GetClusterRange returns the cluster versions that this build supports.
func GetClusterRange() Range {
	if maxClusterOverride == "" {
		return Range{MinCluster, maxCluster}
	}
	override, err := strconv.ParseUint(maxClusterOverride, 10, 8)
	if err != nil {
		panic(fmt.Sprintf("parse maxClusterOverride: %v", err))
	}
	return Range{MinCluster, uint8(override)}
}

// Contains reports whether number is in the range.
func (r Range) Contains(number uint8) bool { return r.Min <= number && number <= r.Max }

// Clamp returns the version in the range that is nearest to number.
func (r Range) Clamp(number uint8) uint8 { return min(max(number, r.Min), r.Max) }

func (r Range) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d-%d", r.Min, r.Max)
}

// LowerBound is the lowest cluster version that one node still speaks. It is safe for concurrent use. A nil or zero
// LowerBound is at MinCluster.
type LowerBound struct{ number atomic.Uint32 }

// Raise excludes the versions below number.
func (b *LowerBound) Raise(number uint8) {
	for current := b.number.Load(); current < uint32(number) && !b.number.CompareAndSwap(current, uint32(number)); {
		current = b.number.Load()
	}
}

// GetRange returns the cluster versions of this build from the bound on.
func (b *LowerBound) GetRange() Range {
	versions := GetClusterRange()
	if b != nil {
		versions.Min = versions.Clamp(uint8(b.number.Load()))
	}
	return versions
}
