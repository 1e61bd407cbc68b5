package adminapi

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Right is what an access key may do with a bucket. Each right includes the ones before it.
type Right string

// Rights.
const (
	RightRead  Right = "read"
	RightWrite Right = "write"
	RightAdmin Right = "admin"
)

// AllBuckets is the bucket name that grants a right on every bucket. RightAdmin on it administers the cluster.
const AllBuckets = "*"

// Key is an access key.
type Key struct {
	AccessKey   string           `json:"access_key"`
	SecretKey   string           `json:"secret_key,omitempty"` // Only in the reply to a creation.
	Description string           `json:"description"`
	CreatedAt   time.Time        `json:"created_at,omitzero"`
	Rights      map[string]Right `json:"rights"` // By bucket name.
	// EndedRights are the names in Rights that a later bucket has, on which the key has no right.
	EndedRights []string `json:"ended_rights,omitempty"`
}

// CreateKeyRequest creates an access key.
type CreateKeyRequest struct {
	Description string           `json:"description"`
	Rights      map[string]Right `json:"rights"`
	// RequestID is random, and determines the key's ID. A repetition returns the same key, so it is as confidential as the secret.
	RequestID string `json:"request_id,omitempty"`
}

// RevokeKeyRequest names the access key to revoke.
type RevokeKeyRequest struct {
	AccessKey string `json:"access_key"`
}

// RevokeKeyReply lists the nodes that may still accept the key.
type RevokeKeyReply struct {
	Unconfirmed []routing.NodeID `json:"unconfirmed,omitempty"`
	// The client delivers Revocation to the Addresses of those nodes, because it may reach nodes that no other node does.
	Addresses  []string          `json:"addresses,omitempty"`
	Revocation *SignedRevocation `json:"revocation,omitempty"`
}

// SignedRevocation is the request of OperationDeliverRevocation, whose reply is the ID of the node that has stored it.
type SignedRevocation struct {
	Tombstone []byte `json:"tombstone"`
	MAC       []byte `json:"mac"`
}

const (
	deliveryTimeout     = 2 * time.Second
	deliveryConcurrency = 256
)

// deliverRevocation removes the nodes that store the revocation from reply.Unconfirmed.
func (c *Client) deliverRevocation(ctx context.Context, reply *RevokeKeyReply) {
	var group errgroup.Group
	group.SetLimit(deliveryConcurrency)
	confirmedIDs := make([]routing.NodeID, len(reply.Addresses))
	for index, address := range reply.Addresses {
		group.Go(func() error {
			return Send(ctx, c.transport, address, deliveryTimeout, Envelope{Operation: OperationDeliverRevocation}, reply.Revocation, &confirmedIDs[index])
		})
	}
	_ = group.Wait() // A node that has failed stays unconfirmed.
	reply.Unconfirmed = slices.DeleteFunc(reply.Unconfirmed, func(nodeID routing.NodeID) bool { return slices.Contains(confirmedIDs, nodeID) })
}

// CreateKey creates an access key and returns it with its secret, which no other operation reveals.
func (c *Client) CreateKey(ctx context.Context, description string, rights map[string]Right) (*Key, error) {
	return callOperation[Key](ctx, c, OperationCreateKey, CreateKeyRequest{Description: description, Rights: rights, RequestID: rand.Text()})
}

// ListKeys returns every access key without its secret, ordered by ID.
func (c *Client) ListKeys(ctx context.Context) ([]Key, error) {
	return listAllPages[Key](ctx, c, OperationListKeys, "")
}

// ConfirmKeys asserts that ListKeys shows no revoked key, and so ends their suspension after a forced recovery of the system bucket.
func (c *Client) ConfirmKeys(ctx context.Context) error {
	return c.executeOperation(ctx, OperationConfirmKeys, struct{}{}, nil)
}

// RevokeKey deletes an access key, and succeeds once every node refuses it. Otherwise it fails with CodeUnavailable,
// and may be repeated. It fails with CodeNotFound for a key that never existed, and with CodePreconditionFailed for the
// last key that administers the cluster.
func (c *Client) RevokeKey(ctx context.Context, accessKey string) error {
	reply, err := callOperation[RevokeKeyReply](ctx, c, OperationRevokeKey, RevokeKeyRequest{AccessKey: accessKey})
	if err != nil {
		return err
	}
	if c.deliverRevocation(ctx, reply); len(reply.Unconfirmed) > 0 {
		return wire.NewError(wire.CodeUnavailable, "access key %s is revoked, but nodes %v have not confirmed that, and may accept the key until they reach "+
			"the directory; repeat the command once they are reachable or removed", accessKey, reply.Unconfirmed)
	}
	return nil
}
