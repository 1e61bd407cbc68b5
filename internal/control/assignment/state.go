package assignment

import (
	"bytes"
	"context"
	"io"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A job keeps its state in a hidden entry of its bucket's root, so that the state moves with the root.

// LoadState returns the body of key, or CodeNotFound.
func LoadState(ctx context.Context, dispatcher *dispatch.Dispatcher, bucket, key string) ([]byte, error) {
	found, err := dispatcher.Get(ctx, bucket, key, dispatch.GetOptions{})
	if err != nil {
		return nil, err
	}
	body := dispatcher.OpenBody(ctx, found, object.Range{})
	defer body.Close()
	return io.ReadAll(body)
}

// SaveState replaces the body of key if condition holds.
func SaveState(ctx context.Context, dispatcher *dispatch.Dispatcher, bucket, key string, state []byte, condition wire.ConditionKind) error {
	entry, inline, err := dispatcher.UploadBody(ctx, bucket, key, bytes.NewReader(state), int64(len(state)))
	if entry.Key = key; err == nil {
		_, err = dispatcher.Write(ctx, bucket, &entry, inline, dispatch.WriteOptions{Condition: wire.Condition{Kind: condition}, ShouldReserve: true})
	}
	return err
}
