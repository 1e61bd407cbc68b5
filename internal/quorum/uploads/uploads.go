// Package uploads orders the writes of a key after the multipart uploads that have been decided on it, and preserves the
// outcomes of those (R6). A coordinator calls it before it issues a token.
package uploads

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Quorum runs operations on the entries of a partition. None has an inline body.
type Quorum interface {
	// ReadEntry is R4. With acceptsDamage, an entry that a quorum holds damaged has only its key, version and time.
	ReadEntry(ctx context.Context, config *routing.Config, key string, acceptsDamage bool) (*object.Entry, error)
	ListAtVersion(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error)
	// WriteBack returns once a quorum holds entry or a higher version.
	WriteBack(ctx context.Context, config *routing.Config, entry *object.Entry) error
	// WriteOrdered proposes entry in the instance of its version (R7). isRepeated is as in wire.PutRequest.
	WriteOrdered(ctx context.Context, config *routing.Config, entry *object.Entry, isRepeated bool) error
}

// Resolver finishes uploads through a Quorum.
type Resolver struct{ Quorum }

// FinishUploads precedes the token of request if a source has reported wire.PrecedingUpload. The token then needs a new
// base, and StoreLegacyReceipts.
func (r Resolver) FinishUploads(ctx context.Context, config *routing.Config, request *wire.TokenRequest, base *object.Entry) error {
	if err := r.finishLegacyUploads(ctx, config, request, base); err != nil {
		return err
	}
	if err := r.writeDecidedUpload(ctx, config, request.Key, base); peer.GetNewerConfig(config, err) != nil {
		return err
	}
	return nil
}
