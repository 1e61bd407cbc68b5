package peer

import (
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// NodeTransport reaches one node, whose address may have changed since it was listed. No other node runs its requests.
type NodeTransport struct {
	caller *Caller
	nodeID routing.NodeID
}

// GetTransport returns the transport to nodeID. With "", it reaches any node of the cluster, as a seed needs.
func (c *Caller) GetTransport(nodeID routing.NodeID) NodeTransport { return NodeTransport{c, nodeID} }

// IsConnected implements rpc.Transport.
func (t NodeTransport) IsConnected(listedAddress string) bool {
	return t.caller.Transport.IsConnected(t.caller.Addresses.Resolve(t.nodeID, listedAddress))
}

// checkDelivery returns err, or an error if another node has answered. After either it starts a search for the node.
func (t NodeTransport) checkDelivery(listedAddress string, response rpc.Response, err error) error {
	if err == nil && wire.IsMisdirected(response) {
		err = wire.ErrMisdirected
	}
	if err != nil {
		t.caller.Addresses.AddSuspect(t.nodeID, listedAddress)
	}
	return err
}

// Send implements rpc.Transport, and records the outcome in Caller.Health.
func (t NodeTransport) Send(listedAddress string, request rpc.Request, done func(rpc.Response, error)) {
	c := t.caller
	address := c.Addresses.Resolve(t.nodeID, listedAddress)
	request.Recipient.NodeHash = wire.HashNodeID(t.nodeID)
	endpoint, size := c.Health.GetEndpoint(string(t.nodeID)), int64(len(request.Body))
	c.addBacklog(endpoint, size)
	if request.IsBulk || request.Method == wire.MethodSync || wire.IsBackgroundMethod(request.Method) {
		sentAt, timeout, isTransfer := time.Now(), request.Timeout, isTransferRequest(&request)
		c.Transport.Send(address, request, func(response rpc.Response, err error) {
			c.addBacklog(endpoint, -size)
			err = t.checkDelivery(listedAddress, response, err)
			endpoint.RecordOutcome(time.Now(), err == nil)
			if isTransfer {
				t.recordTransfer(listedAddress, min(time.Since(sentAt), timeout), err)
			}
			done(response, err)
		})
		return
	}
	method, sent := request.Method, health.Request{Kind: health.KindWrite, SentAt: time.Now()}
	if method == wire.MethodVersions || method == wire.MethodFetch || method == wire.MethodProbe || method == wire.MethodPing {
		sent.Kind = health.KindQuery
	}
	if request.IsDeferrable {
		sent.MaxDeferral = rpc.MaxDeferral
	}
	endpoint.BeginRequest(sent)
	c.Transport.Send(address, request, func(response rpc.Response, err error) {
		c.addBacklog(endpoint, -size)
		err = t.checkDelivery(listedAddress, response, err)
		latency := endpoint.EndRequest(sent, time.Now(), response.PacingDelay, err == nil)
		isComparable := method == wire.MethodVersions || method == wire.MethodReplicate || method == wire.MethodInstancePaxos
		if isComparable && (err == nil || errors.Is(err, rpc.ErrTimeout)) {
			endpoint.RecordSample(sent.Kind, latency)
		}
		done(response, err)
	})
}
