package directory

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ReadRevocation returns the encoded tombstone of the access key called id, or CodeNotFound if there is none.
func (d *Directory) ReadRevocation(ctx context.Context, id string) ([]byte, error) {
	if object.ValidateKey(keyTable+id) == nil {
		if item, err := d.readItem(ctx, keyTable+id); err != nil {
			return nil, err
		} else if item.Entry.IsTombstone && !item.Entry.Version.IsZero() {
			return wire.Encode(item.Entry), nil
		}
	}
	return nil, wire.NewError(wire.CodeNotFound, "access key %q does not exist", id)
}

// SignRevocation returns the MAC of a result of ReadRevocation. No bucket name has a slash, so it is no MAC of deriveBucketID.
func (d *Directory) SignRevocation(revocation []byte) []byte {
	return computeRevocationMAC(d.options.BucketIDKey, revocation)
}

// IsRevocationSigned reports whether mac is the result of SignRevocation on some node.
func (d *Directory) IsRevocationSigned(revocation, mac []byte) bool {
	return slices.ContainsFunc(d.listBucketIDKeys(), func(key []byte) bool { return hmac.Equal(mac, computeRevocationMAC(key, revocation)) })
}

func computeRevocationMAC(key, revocation []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(append([]byte(keyTable), revocation...))
	return mac.Sum(nil)
}

// IsRevocation reports whether entry, which is of the system bucket, is the tombstone of an access key.
func IsRevocation(entry *object.Entry) bool {
	return entry.IsTombstone && strings.HasPrefix(entry.Key, keyTable)
}

// ApplyRevocation stores a result of ReadRevocation in this node's copy, durably, and without the system bucket.
func (d *Directory) ApplyRevocation(revocation []byte) error {
	entry := new(object.Entry)
	if _, err := entry.UnmarshalMsg(revocation); err != nil || !IsRevocation(entry) {
		return wire.NewError(wire.CodeInvalid, "the revocation is not the tombstone of an access key")
	}
	err := d.mirror.Apply(0, replica.Item{Entry: entry})
	if err == nil && d.HasRefreshed() {
		d.options.Replicas.RenewStamp()
	}
	return err
}

// fetchRevocation stores the tombstone of the access key called id, if the copy of node has one.
func (d *Directory) fetchRevocation(ctx context.Context, node routing.Destination, id string) error {
	response, err := wire.Call(ctx, d.options.Caller.GetTransport(node.NodeID), node.Address,
		rpc.Request{Method: wire.MethodFetchRevocation, Header: wire.Encode(&wire.GetRequest{Key: id}), Timeout: peer.DefaultTimeout})
	if err == nil {
		_, err = wire.DecodeResponse(response, nil)
	}
	if err != nil || len(response.Body) == 0 {
		return err
	}
	return d.ApplyRevocation(response.Body)
}

// serveFetchRevocation denies a revocation only from a copy that cannot have lost it: see checkCopy.
func (d *Directory) serveFetchRevocation(_ context.Context, _ *rpc.Call, request *wire.GetRequest) (wire.Reply, error) {
	stored, err := d.options.Store.GetEntry(routing.MirrorSourceID, keyTable+request.Key)
	switch {
	case err != nil:
		return wire.Reply{}, err
	case stored.IsTombstone && !stored.Version.IsZero():
		return wire.Reply{Body: wire.Encode(&stored.Entry)}, nil
	}
	return wire.Reply{}, cmp.Or(d.checkCopy(), d.checkKeyNotSuspended(request.Key))
}
