package replica

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// SetSuspended makes the source refuse every fenced request, or serve again. A source is suspended from the start of
// its process until it has checked that no forced recovery has abandoned it (R11).
func (r *Replica) SetSuspended(isSuspended bool) { r.isSuspended.Store(isSuspended) }

// IsSuspended reports whether the source refuses fenced requests: see SetSuspended.
func (r *Replica) IsSuspended() bool {
	return r.isSuspended.Load() || r.registry.isSnapshotRestored.Load()
}

// newSuspendedError carries config, which shows the caller that the source knows no later one.
func (r *Replica) newSuspendedError(config *routing.Config) error {
	status := wire.NewError(wire.CodeUnavailable, "node %s has restarted, and has yet to confirm config version %d of bucket %s with its peers or the directory",
		r.registry.nodeID, config.Version, config.Name)
	status.Config = config
	return status
}
