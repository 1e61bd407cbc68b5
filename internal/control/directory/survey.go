package directory

import (
	"context"
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// listIdentifiedNodes is listNodes without the other seeds.
func (d *Directory) listIdentifiedNodes() []routing.Destination {
	return slices.DeleteFunc(d.listNodes(), func(node routing.Destination) bool { return node.NodeID == "" })
}

// SurveyEveryNode is SurveySystemConfig, but fails unless each node that is registered on one of the sources in intact
// answers (R12). config is of the system bucket, and needs no quorum.
func (d *Directory) SurveyEveryNode(ctx context.Context, config *routing.Config, intact routing.Set) (*routing.Config, error) {
	for index := range intact.All() {
		if _, err := d.options.Puller.Sync(ctx, d.mirror, config, index); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(d.discoverSystemConfig(ctx, d.listIdentifiedNodes())...); err != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "a source of bucket %s has lost its disk, so every node must answer: %v", config.Name, err)
	}
	return d.GetSystemConfig(), nil
}
