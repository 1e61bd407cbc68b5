package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/uploads"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// uploadQuorum implements uploads.Quorum.
type uploadQuorum struct{ *Coordinator }

func (c *Coordinator) getUploadResolver() uploads.Resolver {
	return uploads.Resolver{Quorum: uploadQuorum{c}}
}

func (q uploadQuorum) ReadEntry(ctx context.Context, config *routing.Config, key string, acceptsDamage bool) (*object.Entry, error) {
	entry, _, err := q.readEntry(ctx, config, &wire.GetRequest{Key: key, IsHeadOnly: true}, &readOptions{acceptsDamage: acceptsDamage}, q.writeBack)
	return entry, err
}

func (q uploadQuorum) WriteBack(ctx context.Context, config *routing.Config, entry *object.Entry) error {
	return q.writeBack(ctx, config, replica.Item{Entry: entry}, 0)
}

func (q uploadQuorum) WriteOrdered(ctx context.Context, config *routing.Config, entry *object.Entry, isRepeated bool) error {
	return q.writeConditionally(ctx, config, replica.Item{Entry: entry}, isRepeated)
}
