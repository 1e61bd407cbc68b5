package admission

import (
	"cmp"
	"time"

	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Class is a priority of requests. Each has its own queue and memory.
type Class uint8

// Classes, from the highest priority to the lowest.
const (
	ClassPeer         Class = iota // Part of a request that another node has admitted, or of a config change.
	ClassContinuation              // A write that holds a token, a forwarded request, a read or upload that has started, or an operator's request.
	ClassNew                       // Any other request of a client.
	ClassExternal                  // An S3 request. It waits far longer than one of ClassNew before it is refused.
	ClassBackground                // Backfill, anti-entropy and repair.
	ClassCount
)

func (c Class) String() string {
	return [ClassCount]string{"peer", "continuation", "new", "s3", "background"}[c]
}

// slotBytes is the memory that one slot stands for.
const slotBytes = 32 << 10

func newQueues() [ClassCount]*fairQueue {
	return [ClassCount]*fairQueue{
		ClassPeer:         newFairQueue(capacity{4096, 1 << 15, 96 << 20}, false),
		ClassContinuation: newFairQueue(capacity{1024, 1 << 13, 32 << 20}, true),
		ClassNew:          newFairQueue(capacity{2048, 1 << 15, 96 << 20}, true),
		ClassExternal:     newFairQueue(capacity{2048, maxExternalRequests, 96 << 20}, true),
		ClassBackground:   newFairQueue(capacity{1024, 1 << 14, 16 << 20}, false),
	}
}

// classifyRequest returns the class of a request and the key of its flow: its bucket if it names one, else its method.
// header may be truncated to rpc.HeaderPrefixSize.
func classifyRequest(method rpc.Method, header []byte, isPeer bool) (Class, uint64) {
	key := uint64(method)
	if target, isFound := wire.PeekTarget(&rpc.Request{Method: method, Header: header}); isFound {
		key = ^cmp.Or(uint64(target.PartitionID), target.ConfigVersion) // A request by name has the name's hash as its version.
	} else if method == wire.MethodLookup {
		key = xxh3.Hash(header[:min(len(header), rpc.HeaderPrefixSize)]) // The header starts with the bucket's name.
	}
	switch {
	case isPeer && wire.IsBackgroundMethod(method):
		return ClassBackground, key
	case isPeer && wire.IsPeerMethod(method), method == wire.MethodPing: // A late answer to a ping provokes a handshake.
		return ClassPeer, key
	case method == wire.MethodPut, method == wire.MethodRenewBlob, method == wire.MethodChunkToken, isPeer, method == wire.MethodAdmin, method == wire.MethodInspect:
		return ClassContinuation, key
	}
	return ClassNew, key
}

// measureScope returns how many bytes at the start of a request's header identify its flow.
func measureScope(preview *rpc.Preview) int {
	target, isFound := wire.PeekTarget(&rpc.Request{Method: preview.Method, Header: preview.HeaderPrefix})
	if !isFound {
		return len(preview.HeaderPrefix)
	}
	const arrayHeaderBytes = 2 // Of the request and of its Target.
	var buffer [msgp.Uint64Size]byte
	return arrayHeaderBytes + len(msgp.AppendUint64(buffer[:0], uint64(target.PartitionID)))
}

// countSlots returns the weight of a running request. The response to a bulk request is presumed to hold a chunk, and a
// page the longest keys.
func countSlots(request *rpc.Request) int {
	size := len(request.Header) + len(request.Body)
	if request.IsBulk {
		size = max(size, object.ChunkSize)
	}
	pageSize := min(min(decodeRowLimit(request), wire.MaxListLimit)*object.MaxKeyLength, rpc.MaxFrameSize/2)
	return 1 + max(size, pageSize)/slotBytes
}

// watchRowCount is the number of longest keys that take as much memory as a large round of a watch.
const watchRowCount = 512

// decodeRowLimit returns how many rows a client's request asks for. The handler refuses one that does not decode.
func decodeRowLimit(request *rpc.Request) int {
	switch request.Method {
	case wire.MethodList:
		var list wire.ListRequest
		_, _ = list.UnmarshalMsg(request.Header)
		return max(list.Limit, 0)
	case wire.MethodListRows:
		var list wire.ListRowsRequest
		_, _ = list.UnmarshalMsg(request.Header)
		return max(list.Limit, 0)
	case wire.MethodWatch:
		return watchRowCount
	case wire.MethodInspect:
		var inspect wire.InspectRequest
		_, _ = inspect.UnmarshalMsg(request.Header)
		return max(inspect.Limit, 0)
	}
	return 0
}

// separateLongFlow gives the requests that may queue long a flow of their own. The others of their bucket would
// otherwise always find its queue above their limit.
func separateLongFlow(key uint64, timeout time.Duration) uint64 {
	if timeout >= wire.LongTimeout {
		return key ^ 1<<63
	}
	return key
}
