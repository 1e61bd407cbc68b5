package directory

import (
	"context"

	"github.com/reelhouse/reelstore/internal/base/version"
)

const (
	clusterTable     = "cluster"
	clusterVersionID = "version"
)

type clusterVersionRecord struct{ Version uint8 }

// GetClusterVersion returns the cluster version in this node's copy. No node may send or store a format of a later one.
func (d *Directory) GetClusterVersion() uint8 {
	if record, isFound := NewTable[clusterVersionRecord](d, clusterTable).Get(clusterVersionID); isFound {
		return max(record.Version, version.MinCluster)
	}
	return version.MinCluster
}

// ReadClusterVersion is GetClusterVersion as a quorum of the system bucket holds it.
func (d *Directory) ReadClusterVersion(ctx context.Context) (uint8, error) {
	_, err := NewTable[clusterVersionRecord](d, clusterTable).Read(ctx, clusterVersionID)
	return d.GetClusterVersion(), err
}

// RaiseClusterVersion turns the formats up to target on. Every node must have raised its data directory to target before.
func (d *Directory) RaiseClusterVersion(ctx context.Context, target uint8) error {
	return NewTable[clusterVersionRecord](d, clusterTable).Update(ctx, clusterVersionID, func(current *clusterVersionRecord) (*clusterVersionRecord, error) {
		if current != nil && current.Version >= target {
			return current, nil
		}
		return &clusterVersionRecord{target}, nil
	})
}
