package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// archiveQuorum implements archive.Quorum.
type archiveQuorum struct{ *Coordinator }

func (c *Coordinator) getArchive() archive.Archive { return archive.Archive{Quorum: archiveQuorum{c}} }

func (q archiveQuorum) ReadItem(ctx context.Context, config *routing.Config, key string, isHeadOnly bool) (archive.Item, error) {
	options := &readOptions{acceptsDamage: true}
	entry, body, err := q.readEntry(ctx, config, &wire.GetRequest{Key: key, IsHeadOnly: isHeadOnly}, options, q.writeBack)
	if err == nil && options.isDamaged {
		entry, err = q.readDamagedEntry(config, entry)
	}
	return archive.Item{Entry: entry, Body: body, IsDamaged: options.isDamaged}, err
}

func (q archiveQuorum) StoreItem(ctx context.Context, config *routing.Config, item archive.Item) error {
	return q.writeBack(ctx, config, replica.Item{Entry: item.Entry, Body: item.Body}, 0)
}

// readDamagedEntry returns this node's copy of damaged, a result of readOptions.acceptsDamage. Its attributes are intact.
func (c *Coordinator) readDamagedEntry(config *routing.Config, damaged *object.Entry) (*object.Entry, error) {
	stored, _, _, err := c.readLocalEntry(config, &wire.GetRequest{Key: damaged.Key, IsHeadOnly: true})
	if err == nil && stored.Version != damaged.Version {
		err = wire.NewError(wire.CodeUnavailable, "key %q is damaged on a quorum, and node %s has another version", damaged.Key, c.Caller.NodeID)
	}
	return &stored.Entry, err
}
