package server

import (
	"fmt"
	"math"
	"syscall"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/storage"
)

const (
	minDescriptorLimit = 500
	// minReservedDescriptors is the least for outgoing connections to peers, listeners, pollers and files being written.
	minReservedDescriptors = 128
	maxAdminConnections    = 64
	// descriptorsPerS3Connection includes the file in which an upload may collect a chunk.
	descriptorsPerS3Connection = 2
	// descriptorsPerOutboundRequest includes the idle connections, of which imports and webhooks each keep one for two requests.
	descriptorsPerOutboundRequest = 2
	// Imports and webhooks together have up to maxOutboundRequests in flight, or node.DefaultOutboundRequestLimit if the process has
	// fewer than largeDescriptorLimit descriptors.
	maxOutboundRequests  = 512
	largeDescriptorLimit = 32768
)

// descriptorBudget divides the process's file descriptors, so that clients cannot take those that the store, the peers,
// imports and webhooks need. The native and the S3 port share the rest, and each keeps a part that the other cannot take.
type descriptorBudget struct {
	storeFileCount       int
	outboundRequestCount int
	sharedCount          int
	// These are set before any port serves. countS3Connections is nil if S3 is off.
	countNativeConnections, countS3Connections func() int
}

func readDescriptorBudget() (*descriptorBudget, error) {
	var limit syscall.Rlimit // The Go runtime has raised the soft limit to the hard one.
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("get file descriptor limit: %w", err)
	}
	return newDescriptorBudget(int(min(limit.Cur, math.MaxInt32)))
}

func newDescriptorBudget(limit int) (*descriptorBudget, error) {
	if limit < minDescriptorLimit {
		return nil, fmt.Errorf("the file descriptor limit (ulimit -n) is %d, expected at least %d", limit, minDescriptorLimit)
	}
	storeFileCount := min(max(limit/16, storage.MinOpenFiles), storage.DefaultOpenFiles)
	outboundRequestCount := maxOutboundRequests
	if limit < largeDescriptorLimit {
		outboundRequestCount = min(limit/16/descriptorsPerOutboundRequest, node.DefaultOutboundRequestLimit)
	}
	return &descriptorBudget{storeFileCount: storeFileCount, outboundRequestCount: outboundRequestCount,
		sharedCount: limit - storeFileCount - max(limit/16, minReservedDescriptors) - maxAdminConnections - descriptorsPerOutboundRequest*outboundRequestCount}, nil
}

// getNativeLimit returns how many connections the native port may have now, those of peers included.
func (b *descriptorBudget) getNativeLimit() int {
	if b.countS3Connections == nil {
		return b.sharedCount
	}
	return b.sharedCount - max(b.countS3Connections()*descriptorsPerS3Connection, b.sharedCount/16)
}

// getS3Limit returns how many connections the S3 port may have now.
func (b *descriptorBudget) getS3Limit() int {
	return (b.sharedCount - max(b.countNativeConnections(), b.sharedCount/4)) / descriptorsPerS3Connection
}
