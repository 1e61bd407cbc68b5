package wire

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// errMisdirected answers a request for another recipient. Its code makes a dispatcher try the next node.
var (
	errMisdirected    = NewError(CodeUnknownBucket, "the address belongs to another node, or to another cluster")
	misdirectedHeader = Encode(errMisdirected)
)

// ErrMisdirected stands for a response that satisfies IsMisdirected.
var ErrMisdirected = fmt.Errorf("%w: %s", rpc.ErrNotSent, errMisdirected.Message)

// IsMisdirected reports whether response comes from a node that is not the request's recipient, and so has not run it.
func IsMisdirected(response rpc.Response) bool {
	return bytes.Equal(response.Header, misdirectedHeader)
}

// HashNodeID returns the rpc.Recipient.NodeHash of nodeID, which is 0 only for "".
func HashNodeID(nodeID routing.NodeID) uint32 {
	if nodeID == "" {
		return 0
	}
	return max(uint32(xxh3.HashString(string(nodeID))), 1)
}

// Identity is the recipient that one node answers as. The node joins at most one cluster, because two clusters may share a
// secret, node IDs and, one after the other, an address.
type Identity struct {
	nodeHash  uint32
	clusterID atomic.Uint32
	// invitations is replaced as a whole. See SetInvitations.
	invitations atomic.Pointer[[]Invitation]
	// GetSystemConfig returns the newest known config of the system bucket. It is set before the first call. A node with
	// a former ID of the cluster gets it with the refusal of MethodExchangeConfig, and so adopts the new ID or exits.
	GetSystemConfig func() *routing.Config
}

// Invitation lets a node that has answered a forced recovery of the system bucket follow it to a new cluster ID (R19).
type Invitation struct{ FromID, ToID uint32 }

// SetInvitations replaces the invitations, which must be durable.
func (i *Identity) SetInvitations(invitations []Invitation) { i.invitations.Store(&invitations) }

// GetInvitations returns the last argument of SetInvitations.
func (i *Identity) GetInvitations() []Invitation {
	if invitations := i.invitations.Load(); invitations != nil {
		return *invitations
	}
	return nil
}

// NewIdentity returns the identity of a node that is in no cluster yet.
func NewIdentity(nodeID routing.NodeID) *Identity { return &Identity{nodeHash: HashNodeID(nodeID)} }

// GetClusterID returns 0 until the node has joined a cluster.
func (i *Identity) GetClusterID() uint32 { return i.clusterID.Load() }

// JoinCluster makes the node a member of clusterID. It returns false if the node is in another cluster, and not invited.
func (i *Identity) JoinCluster(clusterID uint32) (isMember bool) {
	if current := i.clusterID.Load(); current == clusterID {
		return true
	} else if current == 0 || hasInvitationChain(i.GetInvitations(), current, clusterID) {
		i.clusterID.CompareAndSwap(current, clusterID)
	}
	return i.clusterID.Load() == clusterID
}

// hasInvitationChain reports whether invitations lead from fromID to toID. A node can answer a forced recovery before it
// has stored the config of the previous one.
func hasInvitationChain(invitations []Invitation, fromID, toID uint32) bool {
	for range invitations { // Each ToID occurs once, so this bounds the length of a chain.
		index := slices.IndexFunc(invitations, func(invitation Invitation) bool { return invitation.ToID == toID })
		if index < 0 {
			return false
		}
		if toID = invitations[index].FromID; toID == fromID {
			return true
		}
	}
	return false
}

// refuseCall returns the answer to a call that acceptCall has not accepted.
func (i *Identity) refuseCall(call *rpc.Call) error {
	isFormerID := func(invitation Invitation) bool { return invitation.FromID == call.Recipient.ClusterID }
	if call.Method == MethodExchangeConfig && slices.ContainsFunc(i.GetInvitations(), isFormerID) {
		if system := i.GetSystemConfig(); system != nil && system.GetClusterID() != call.Recipient.ClusterID {
			return &Status{Code: CodeUnavailable, Message: "a forced recovery has given the cluster a new ID", Config: system}
		}
	}
	return errMisdirected
}

// acceptCall reports whether call is meant for this node. A node that has lost its disk rejoins the first cluster that
// calls it by its ID.
func (i *Identity) acceptCall(call *rpc.Call) bool {
	switch recipient := call.Recipient; {
	case !call.Principal.IsPeer || recipient == rpc.Recipient{}:
		return true
	case recipient.NodeHash != 0:
		return recipient.NodeHash == i.nodeHash && (recipient.ClusterID == 0 || i.JoinCluster(recipient.ClusterID))
	default:
		return i.GetClusterID() == 0 || i.JoinCluster(recipient.ClusterID)
	}
}
