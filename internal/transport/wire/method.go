package wire

import "github.com/reelhouse/reelstore/internal/transport/rpc"

// Methods for clients. The header of each request from MethodGet to MethodList starts with a Target.
const (
	MethodLookup     rpc.Method = 1
	MethodGet        rpc.Method = 2
	MethodGetChunk   rpc.Method = 3
	MethodPutChunk   rpc.Method = 4
	MethodToken      rpc.Method = 5
	MethodPut        rpc.Method = 6
	MethodList       rpc.Method = 7
	MethodInspect    rpc.Method = 8
	MethodAdmin      rpc.Method = 9
	MethodGetBatch   rpc.Method = 10 // Only nodes call it, on behalf of clients. Its header starts with a Target too.
	MethodPing       rpc.Method = 11 // Has no header. Any answer but CodeUnavailable shows that the node is worth waiting for.
	MethodPrefetch   rpc.Method = 12
	MethodRenewBlob  rpc.Method = 13 // Its header starts with a Target too.
	MethodChunkToken rpc.Method = 14 // Its header starts with a Target too.
	MethodWatch      rpc.Method = 15 // Its header starts with a Target too.
	MethodChangeWait rpc.Method = 16

	MethodGetVersion    rpc.Method = 17 // Its header starts with a Target too.
	MethodChangeVersion rpc.Method = 18 // Its header starts with a Target too.
	MethodExport        rpc.Method = 20 // Its header starts with a Target too.
	MethodImport        rpc.Method = 21 // Only nodes call it. Its header starts with a Target too.
	MethodListRows      rpc.Method = 22 // Its header starts with a Target too.
	MethodReadVote      rpc.Method = 23 // Its header starts with a Target too.
)

// Methods for peers, on the path of a client's request or of a config change.
const (
	MethodVersions            rpc.Method = 64
	MethodReplicate           rpc.Method = 65
	MethodReplicateChunk      rpc.Method = 66
	MethodFetch               rpc.Method = 67
	MethodFetchChunk          rpc.Method = 68
	MethodScan                rpc.Method = 69
	MethodInstancePaxos       rpc.Method = 70
	MethodConfigPaxos         rpc.Method = 71
	MethodExchangeConfig      rpc.Method = 72
	MethodSync                rpc.Method = 73
	MethodReportLoad          rpc.Method = 74
	MethodProbe               rpc.Method = 75
	MethodExchangeAddresses   rpc.Method = 76 // Its header is defined by package addressbook.
	MethodDemand              rpc.Method = 77 // Its header is a hotcache.DemandRequest.
	MethodGetHotBatch         rpc.Method = 78 // MethodGetBatch for a bucket with cache nodes. It is paced, and so needs no admission as a new request.
	MethodReportSlow          rpc.Method = 79 // Tells a node that it is much slower than the sender's other peers. Its header is the sender's ID.
	MethodReplicateRenewal    rpc.Method = 80
	MethodLimitWrites         rpc.Method = 81
	MethodSampleKeys          rpc.Method = 82 // Its header is a keysample.Request.
	MethodFetchRevocation     rpc.Method = 83 // Its header is a GetRequest whose key is the ID of an access key.
	MethodRestoreDirectory    rpc.Method = 84 // Its header is the config of the system bucket.
	MethodFenceChild          rpc.Method = 85
	MethodReplicateTombstones rpc.Method = 86
	MethodAnnounceNode        rpc.Method = 87 // Its header is an addressbook.Claim.
	MethodHeartbeat           rpc.Method = 88 // Its header is a continuity.Heartbeat.
	MethodReadNodeClock       rpc.Method = 93 // Has no header, and returns a ClockReply.
	MethodReadClock           rpc.Method = 95
	MethodCommit              rpc.Method = 96
	MethodReportClientLag     rpc.Method = 99 // Its header is defined by package clockskew.
)

// Methods for peers, for watches, webhooks, standbys and imports.
const (
	MethodChangePage         rpc.Method = 100
	MethodKeyStates          rpc.Method = 101
	MethodListWebhookWorkers rpc.Method = 102 // Its header is defined by package assignment.
	MethodListStandbyWorkers rpc.Method = 103 // The same.
	MethodListImportWorkers  rpc.Method = 104 // The same.
	MethodFetchUnwrittenKey  rpc.Method = 105 // Its header is defined by package s3import.
)

// Methods for peers that run in the background.
const (
	MethodAnnounce            rpc.Method = 128
	MethodFeed                rpc.Method = 129
	MethodBackfill            rpc.Method = 130
	MethodBackfillChunk       rpc.Method = 131
	MethodVerify              rpc.Method = 132
	MethodRelay               rpc.Method = 133 // Its header is defined by package directory.
	MethodLostBody            rpc.Method = 134
	MethodExchangeCheckpoints rpc.Method = 135
)

// The number of a method never changes, and that of a removed method is not reused.
const (
	firstPeerMethod       = 64
	firstBackgroundMethod = 128
)

// IsPeerMethod reports whether only holders of the cluster secret may call method.
func IsPeerMethod(method rpc.Method) bool { return method >= firstPeerMethod }

// IsBackgroundMethod reports whether method serves backfill, anti-entropy or repair.
func IsBackgroundMethod(method rpc.Method) bool { return method >= firstBackgroundMethod }
