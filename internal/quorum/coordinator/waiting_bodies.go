package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxWaitingBodyBytes bounds the bodies above maxUncountedBodySize that reads hold while they wait for a quorum.
	// Admission bounds the smaller ones.
	maxWaitingBodyBytes  = 16 << 20
	maxUncountedBodySize = 32 << 10
	// maxWriteBackBytes bounds those that reads hold during a write-back, which cannot drop its body.
	maxWriteBackBytes = 48 << 20
)

// holdWaitingBody returns body, or nil if it exceeds the bound. If the function were inlined, the compiler could choose
// between the two after the wait, and keep body alive until then.
//
//go:noinline
func (c *Coordinator) holdWaitingBody(body []byte) (held []byte, isHeld bool) {
	if len(body) > maxUncountedBodySize && c.waitingBodyBytes.Add(int64(len(body))) > maxWaitingBodyBytes {
		c.releaseWaitingBody(body)
		return nil, false
	}
	return body, true
}

func (c *Coordinator) releaseWaitingBody(held []byte) {
	if len(held) > maxUncountedBodySize {
		c.waitingBodyBytes.Add(-int64(len(held)))
	}
}

// writeBackWithinLimit is writeBack, or fails with wire.CodeOverloaded beyond maxWriteBackBytes.
func (c *Coordinator) writeBackWithinLimit(ctx context.Context, config *routing.Config, item replica.Item, holders routing.Set) error {
	release, err := c.reserveWriteBack(len(item.Body))
	if err != nil {
		return err
	}
	defer release()
	return c.writeBack(ctx, config, item, holders)
}

// reserveWriteBack counts a body of bodySize toward maxWriteBackBytes until release is called.
func (c *Coordinator) reserveWriteBack(bodySize int) (release func(), err error) {
	if bodySize <= maxUncountedBodySize {
		return func() {}, nil
	}
	release = func() { c.writeBackBytes.Add(-int64(bodySize)) }
	if c.writeBackBytes.Add(int64(bodySize)) > maxWriteBackBytes {
		release()
		return nil, wire.NewError(wire.CodeOverloaded, "the write-backs of node %s exceed %d bytes", c.Caller.NodeID, maxWriteBackBytes)
	}
	return release, nil
}

// reloadBody returns the body that a read has dropped, if this node still holds version intact.
func (c *Coordinator) reloadBody(config *routing.Config, request *wire.GetRequest, version object.Version) (body []byte, isLoaded bool) {
	stored, body, isRead, _ := c.readLocalEntry(config, request) // The read's next step meets a newer config again.
	return body, isRead && stored.Version == version && !stored.IsDamaged
}
