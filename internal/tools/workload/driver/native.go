package driver

import (
	"bytes"
	"context"
	"io"
	"sync"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

type native struct {
	*rpc.Pool
	dispatcher *dispatch.Dispatcher
	getAdmin   func() *adminapi.Client // Few drivers need one, and it copies the address list.
}

// NewNative returns a driver for the binary protocol. It sets the transport of options.
func NewNative(poolOptions rpc.PoolOptions, options dispatch.Options) Driver {
	pool := newPool(poolOptions)
	options.Transport, options.ConnectionLimit = pool, poolOptions.MaxConnections
	if pinConfig := options.PinConfig; pinConfig != nil && poolOptions.MaxConnections >= len(options.Seeds) {
		options.PinConfig = func(newest *routing.Config) *routing.Config {
			pinned := pinConfig(newest)
			connectToRemovedSources(pool, pinned, newest)
			return pinned
		}
	}
	return newNative(pool, options)
}

// connectToRemovedSources gives a stale client the connections that it would have kept from before a move. A client
// prefers the connections that it has, so a few clients might otherwise never write to an outgoing copy.
func connectToRemovedSources(pool *rpc.Pool, pinned, newest *routing.Config) {
	for index := range pinned.Sources {
		if source := &pinned.Sources[index]; newest.FindSource(source.NodeID) == nil {
			pool.Connect(source.Address)
		}
	}
}

func newPool(options rpc.PoolOptions) *rpc.Pool {
	options.Dial, options.ReusesBodies = dialServer, true
	return rpc.NewPool(options)
}

func newNative(pool *rpc.Pool, options dispatch.Options) *native {
	seeds := options.Seeds
	return &native{Pool: pool, dispatcher: dispatch.New(options),
		getAdmin: sync.OnceValue(func() *adminapi.Client { return adminapi.NewClient(pool, seeds) })}
}

func (n *native) CreateBucket(ctx context.Context, request adminapi.CreateBucketRequest) error {
	if _, err := n.getAdmin().CreateBucket(ctx, request); wire.GetCode(err) != wire.CodeAlreadyExists {
		return err
	}
	return nil
}

func (n *native) Get(ctx context.Context, bucket, key string, selected object.Range, sink io.Writer) ([16]byte, error) {
	found, err := n.dispatcher.Get(ctx, bucket, key, dispatch.GetOptions{Range: selected})
	if err != nil {
		return [16]byte{}, err
	}
	if found.Entry.IsInline() {
		_, err = sink.Write(found.Body)
		rpc.ReleaseBody(found.Body)
		return found.Entry.MD5, err
	}
	body := n.dispatcher.OpenBody(ctx, found, selected)
	defer body.Close()
	_, err = io.Copy(sink, body)
	return found.Entry.MD5, err
}

func (n *native) Put(ctx context.Context, bucket, key string, body []byte, condition wire.Condition) ([16]byte, error) {
	var entry object.Entry
	var err error
	if len(body) <= object.MaxInlineSize {
		entry = dispatch.DescribeInlineBody(body)
	} else if entry, body, err = n.dispatcher.UploadBody(ctx, bucket, key, bytes.NewReader(body), int64(len(body))); err != nil {
		return entry.MD5, err
	}
	entry.Key = key
	_, err = n.dispatcher.Write(ctx, bucket, &entry, body, dispatch.WriteOptions{Condition: condition, NeedsVersion: true})
	return entry.MD5, err
}

func (n *native) Delete(ctx context.Context, bucket, key string) error {
	_, err := n.dispatcher.Write(ctx, bucket, &object.Entry{Key: key, IsTombstone: true}, nil, dispatch.WriteOptions{})
	return err
}

func (n *native) List(ctx context.Context, bucket, prefix, startAfter string, limit int) (*wire.ListReply, error) {
	return n.dispatcher.List(ctx, bucket, dispatch.ListOptions{Prefix: prefix, StartAfter: startAfter, Limit: limit})
}

// IsRetryable is false because the dispatcher has retried already.
func (*native) IsRetryable(error) bool { return false }
