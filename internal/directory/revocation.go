package directory

import (
	"context"
	"strings"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/wire"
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

// ApplyRevocation stores a result of ReadRevocation in this node's copy, durably, and without the system bucket.
func (d *Directory) ApplyRevocation(revocation []byte) error {
	entry := new(object.Entry)
	if _, err := entry.UnmarshalMsg(revocation); err != nil || !entry.IsTombstone || !strings.HasPrefix(entry.Key, keyTable) {
		return wire.NewError(wire.CodeInvalid, "the revocation is not the tombstone of an access key")
	}
	return d.mirror.Apply(0, replica.Item{Entry: entry})
}
