package replica

import "github.com/reelhouse/reelstore/internal/transport/wire"

// A forced recovery keeps only what its survivor has synced. A vote that a synced source gave later could complete a quorum
// with the earlier vote of a destroyed source. So a source that feeds a survivor is fenced: it is no voter under that config
// version (R19). Each vote is taken after its operation, so an operation whose vote counts is in the feed that the survivor reads.
// The fence is in memory only, because a node that restarts is no voter under that version either.

// fenceVotes ends this source's votes under version and all earlier ones.
func (r *Replica) fenceVotes(version uint64) {
	for fenced := r.fencedVersion.Load(); fenced < version; fenced = r.fencedVersion.Load() {
		if r.fencedVersion.CompareAndSwap(fenced, version) {
			r.registry.OnFence(r)
		}
	}
}

// IsFenced reports whether this source gives no vote under version. The caller asks after the operation that it would count.
func (r *Replica) IsFenced(version uint64) bool { return version <= r.fencedVersion.Load() }

// fenceRemovedSource lets a copy that the config of fence does not list pass checkFence, so that it can feed a survivor.
func (r *Registry) fenceRemovedSource(fence wire.Fence) {
	if replica := r.getFencedReplica(fence); replica != nil {
		if installed := replica.GetConfig(); installed.Version == fence.ConfigVersion && installed.FindIndex(r.nodeID) < 0 {
			replica.fenceVotes(installed.Version)
		}
	}
}
