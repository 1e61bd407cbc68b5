package frontend

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var _ dispatch.LocalReader = readCache{}

// GetLocal implements dispatch.LocalReader. It declines a hot bucket, whose replies carry hints for the dispatcher.
func (c readCache) GetLocal(ctx context.Context, config *routing.Config, key string, selected object.Range) (*dispatch.Object, error) {
	f := c.frontend
	request := wire.GetRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version}, Key: key, Range: selected}
	local, admitted := f.tryAdmitGet(rpc.Principal{IsPeer: true}, &request)
	// Only a reply teaches the dispatcher a newer config.
	if local == nil || admitted.config.Version != config.Version || f.isHot(config) {
		return nil, nil
	}
	get := &localGet{outcome: make(chan bool, 1)}
	if !f.options.Coordinator.StartReadInto(&get.StartedRead, get.found.Buffer.Allocate, local, admitted.config, &request, get) {
		return nil, nil
	}
	isConfirmed := false
	select {
	case isConfirmed = <-get.outcome:
	case <-ctx.Done():
	}
	if !isConfirmed {
		return nil, nil
	}
	local.CountRequest(false)
	f.options.Meter.RecordRead(config, key, len(get.Body))
	f.balancer.RecordRead(config.PartitionID, len(get.Body))
	if err := checkLiveness(config, &get.Reply.Entry); err != nil {
		return nil, err
	}
	found := &get.found
	found.Bucket, found.Entry, found.Body, found.ConfigVersion = config.Name, get.Reply.Entry, get.Body, config.Version
	return found, nil
}

type localGet struct {
	coordinator.StartedRead
	found   dispatch.Object
	outcome chan bool
}

func (g *localGet) HandleRead(isConfirmed bool) {
	if !isConfirmed {
		g.Body = nil // An unanswered version query still refers to g.
		g.found.Buffer.Release()
	}
	g.outcome <- isConfirmed
}
