package wire

import "github.com/reelhouse/reelstore/internal/transport/rpc"

// Methods for clients. The header of each request from MethodGet to MethodList starts with a Target.
const (
	MethodLookup rpc.Method = iota + 1
	MethodGet
	MethodGetChunk
	MethodPutChunk
	MethodToken
	MethodPut
	MethodList
	MethodInspect
	MethodAdmin
	MethodGetBatch // Only nodes call it, on behalf of clients. Its header starts with a Target too.
	MethodPing     // Has no header. Any answer but CodeUnavailable shows that the node is worth waiting for.
	MethodPrefetch
	MethodRenewBlob  // Its header starts with a Target too.
	MethodChunkToken // Its header starts with a Target too.
)

// Methods for peers, on the path of a client's request or of a config change.
const (
	MethodVersions rpc.Method = iota + firstPeerMethod
	MethodReplicate
	MethodReplicateChunk
	MethodFetch
	MethodFetchChunk
	MethodScan
	MethodInstancePaxos
	MethodConfigPaxos
	MethodExchangeConfig
	MethodSync
	MethodReportLoad
	MethodProbe
	MethodExchangeAddresses // Its header is defined by package addressbook.
	MethodDemand            // Its header is a hotcache.DemandRequest.
	MethodGetHotBatch       // MethodGetBatch for a bucket with cache nodes. It is paced, and so needs no admission as a new request.
	MethodReportSlow        // Tells a node that it is much slower than the sender's other peers. Its header is the sender's ID.
	MethodReplicateRenewal
	MethodLimitWrites
	MethodSampleKeys       // Its header is a keysample.Request.
	MethodFetchRevocation  // Its header is a GetRequest whose key is the ID of an access key.
	MethodRestoreDirectory // Its header is the config of the system bucket.
	MethodFenceChild
	MethodReplicateTombstones
	MethodAnnounceNode // Its header is an addressbook.Claim.
)

// Methods for peers that run in the background.
const (
	MethodAnnounce rpc.Method = iota + firstBackgroundMethod
	MethodFeed
	MethodBackfill
	MethodBackfillChunk
	MethodVerify
	MethodRelay // Its header is defined by package directory.
	MethodLostBody
	MethodExchangeCheckpoints
)

const (
	firstPeerMethod       = 64
	firstBackgroundMethod = 128
)

// IsPeerMethod reports whether only holders of the cluster secret may call method.
func IsPeerMethod(method rpc.Method) bool { return method >= firstPeerMethod }

// IsBackgroundMethod reports whether method serves backfill, anti-entropy or repair.
func IsBackgroundMethod(method rpc.Method) bool { return method >= firstBackgroundMethod }
