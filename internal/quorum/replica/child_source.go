package replica

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A child source has two replicas (R14). That of the parent only follows the parent's configs. That of the child holds
// the data, under the view of the last parent config that named it. Every config of the child has a higher version than
// any view, so installing one ends the source's votes under the view, and no parent config can drop the data.

// listWithChildren returns the chosen configs, each preceded by the child's config that it carries.
func listWithChildren(configs []*routing.Config) []*routing.Config {
	listed := make([]*routing.Config, 0, len(configs))
	for _, config := range configs {
		if child := config.GetCarriedChild(); child != nil {
			listed = append(listed, child)
		}
		listed = append(listed, config.GetChosen())
	}
	return listed
}

// isChildSource reports whether the split of config, which has not committed, moves keys to this node.
func (r *Registry) isChildSource(config *routing.Config) bool {
	return config.IsSplitting() && config.FindIndex(r.nodeID) < 0 && config.GetChildView().FindIndex(r.nodeID) >= 0
}

// getFencedReplica returns the replica that answers requests with fence, or nil.
func (r *Registry) getFencedReplica(fence wire.Fence) *Replica {
	named := r.GetReplica(fence.PartitionID)
	if fence.ChildID != 0 && (named == nil || named.GetConfig().Version <= fence.ConfigVersion) {
		if child := r.GetReplica(fence.ChildID); child != nil {
			return child
		}
	}
	return named
}

// resolveFence returns the config that fence names, or its view, if the replica has installed that version.
func (r *Replica) resolveFence(fence wire.Fence) (*routing.Config, error) {
	installed := r.durable.Load()
	config := installed.Config
	if err := r.checkFence(installed, fence.ConfigVersion); err != nil {
		return nil, err
	}
	if fence.ChildID != 0 && config.IsSplitting() {
		config = config.GetChildView()
	}
	if wire.NewFence(config) != fence {
		return nil, wire.NewError(wire.CodeInvalid, "config %s does not match the fence %+v", config, fence)
	}
	return config, nil
}
