package keysample

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// scanTimeout suffices for a partition far above the size at which the placer splits.
	scanTimeout     = 2 * time.Minute
	requestsTimeout = 2 * time.Second
)

// Client asks nodes for samples.
type Client struct {
	Transport rpc.Transport     // Has the peer credential.
	Addresses *addressbook.Book // May be nil.
}

func (c Client) callNode(ctx context.Context, nodeID routing.NodeID, address string, request *Request, timeout time.Duration) (*Reply, error) {
	reply := new(Reply)
	response, err := wire.Call(ctx, c.Transport, c.Addresses.Resolve(nodeID, address),
		rpc.Request{Method: wire.MethodSampleKeys, Header: wire.Encode(request), Timeout: timeout})
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", nodeID, err)
	}
	return reply, nil
}

// SampleObjects returns samples of the objects of config's partition, from the first of sources that answers. The caller
// passes sources whose nodes are up. Each object weighs its size plus objectWeight bytes.
func (c Client) SampleObjects(ctx context.Context, config *routing.Config, sources routing.Set, objectWeight int64) (*Reply, error) {
	request := &Request{PartitionID: config.PartitionID, Interval: config.Interval, IsStored: true, ObjectWeight: objectWeight}
	errs := []error{fmt.Errorf("no source of %s has sampled its objects", config)}
	for index := range sources.All() {
		reply, err := c.callNode(ctx, config.Sources[index].NodeID, config.Sources[index].Address, request, scanTimeout)
		if err == nil {
			return reply, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

// SampleRequests returns the samples of the recent requests for config's partition, from those of nodes that answer.
func (c Client) SampleRequests(ctx context.Context, config *routing.Config, nodes []routing.Destination) (samples []Sample) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			if reply, err := c.callNode(ctx, node.NodeID, node.Address, &Request{PartitionID: config.PartitionID}, requestsTimeout); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples = append(samples, reply.Samples...)
			}
		})
	}
	group.Wait()
	return samples
}
