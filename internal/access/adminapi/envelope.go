// Package adminapi defines the administrative operations of a cluster and a client for them. A call uses
// wire.MethodAdmin, with an Envelope as its header and JSON as its request and response bodies.
package adminapi

import (
	"time"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Envelope Challenge

// Envelope is the header of a wire.MethodAdmin request.
type Envelope struct {
	Operation string
	// IsForwarded and AccessKey are set by a node that relays a request. They are ignored unless the sender is a peer.
	IsForwarded bool
	AccessKey   string // The key on whose behalf the request is relayed, or "" for a peer.
	// ChallengeID, unless it is 0, answers a Challenge. Such a request has no body, and continues the command.
	ChallengeID uint64
}

// Challenge is the message of a successful response. Unless ID is 0, the response has no result yet: the command is about
// to change something, and continues only if the client shows that it still waits by sending ID to the same node.
type Challenge struct {
	ID uint64
}

// Names of operations.
const (
	OperationPing              = "ping"
	OperationInitialize        = "cluster.init"
	OperationGetStatus         = "cluster.status"
	OperationRebalance         = "cluster.rebalance"
	OperationUpdateLimits      = "cluster.limits"
	OperationFinalizeUpgrade   = "cluster.upgrade-finalize"
	OperationListNodes         = "node.list"
	OperationListAddresses     = "node.list-addresses"
	OperationDrainNode         = "node.drain"
	OperationGetDrain          = "node.drain-progress"
	OperationRemoveNode        = "node.remove"
	OperationConfirmDisk       = "node.confirm-disk"
	OperationCheckStop         = "node.safe-to-stop"
	OperationCreateBucket      = "bucket.create"
	OperationListBuckets       = "bucket.list"
	OperationListNames         = "bucket.list-names"
	OperationListConfigs       = "bucket.list-configs"
	OperationShowBucket        = "bucket.show"
	OperationDeleteBucket      = "bucket.delete"
	OperationMoveBucket        = "bucket.move"
	OperationSplitBucket       = "bucket.split"
	OperationGetSplit          = "bucket.split-progress"
	OperationAbortMove         = "bucket.abort-move"
	OperationForceRecover      = "bucket.force-recover"
	OperationCheckQuorum       = "bucket.check-quorum"
	OperationCreateKey         = "key.create"
	OperationListKeys          = "key.list"
	OperationRevokeKey         = "key.revoke"
	OperationConfirmKeys       = "key.confirm"
	OperationDeliverRevocation = "key.deliver-revocation"
)

// MaxPageSize bounds the items in one page of a listing, so that a reply fits rpc.MaxFrameSize.
const MaxPageSize = 2000

// DecodeTime converts Unix nanoseconds to a time in UTC. 0 becomes the zero time.
func DecodeTime(nanoseconds int64) time.Time {
	if nanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanoseconds).UTC()
}

// EncodeTime converts a time to Unix nanoseconds. The zero time becomes 0.
func EncodeTime(instant time.Time) int64 {
	if instant.IsZero() {
		return 0
	}
	return instant.UnixNano()
}
