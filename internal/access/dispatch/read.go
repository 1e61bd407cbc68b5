package dispatch

import (
	"context"
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// GetOptions select the part of an object that Get returns.
type GetOptions struct {
	Range      object.Range
	IsHeadOnly bool
}

// Object is one version of a live key. Its slices are shared and must not be modified.
type Object struct {
	Bucket        string
	Entry         object.Entry
	Body          []byte // The requested range of an inline body.
	ConfigVersion uint64 // Of the config under which the read was served.
	// HeadVersion and LastChange are as in wire.GetVersionReply. Only a read of a selected version sets them.
	HeadVersion, LastChange object.Version
	// Buffer may hold Body. The caller of Get may release it once it no longer uses Body.
	Buffer rpc.BodyBuffer
}

// ReadCache serves the reads of a node's dispatcher for buckets of which that node is not a source. It fetches what it
// lacks with GetFromSources, GetBatch and GetChunkFromSources.
type ReadCache interface {
	Get(ctx context.Context, config *routing.Config, key string, options GetOptions) (*Object, error)
	GetChunk(ctx context.Context, config *routing.Config, key string, chunk object.ChunkID, selected object.Range) (ChunkData, error)
	// ListUpstreams returns the nodes through which this node reaches a hot bucket, in order of preference, or none if
	// it asks the sources. Unless isAssigned, it uses the cache nodes as a client does.
	ListUpstreams(partitionID routing.PartitionID) (addresses []string, isAssigned bool)
}

// SetReadCache routes later calls of Get and OpenBody through cache.
func (d *Dispatcher) SetReadCache(cache ReadCache) { d.readCache.Store(&cache) }

// findReadCache returns the cache that should serve a read of key and the config of the key's partition, or nils.
func (d *Dispatcher) findReadCache(bucket, key string) (ReadCache, *routing.Config) {
	cache := d.readCache.Load()
	if cache == nil || bucket == routing.SystemBucketName {
		return nil, nil
	}
	newest := d.findKeyRoute(bucket, key)
	isLocal := func(source *routing.Source) bool {
		return source.Address == d.options.LocalAddress && source.ServesClients()
	}
	if newest == nil || newest.config.SelectSources(isLocal) != 0 {
		return nil, nil
	}
	return *cache, newest.config
}

// Get reads key (R4). It returns CodeNotFound unless the key is live.
func (d *Dispatcher) Get(ctx context.Context, bucket, key string, options GetOptions) (*Object, error) {
	if cache, config := d.findReadCache(bucket, key); cache != nil && requester.Authorize(ctx, config) == nil {
		if found, err := cache.Get(ctx, config, key, options); wire.GetCode(err) != wire.CodeNoSuchBucket {
			return found, err
		}
	}
	return d.getPreferringLocal(ctx, bucket, key, options)
}

// GetFromSources is Get for the bucket of config, without the read cache.
func (d *Dispatcher) GetFromSources(ctx context.Context, config *routing.Config, key string, options GetOptions) (*Object, error) {
	return d.getObject(ctx, &call{bucketName: config.Name, config: config}, key, options)
}

func (d *Dispatcher) getObject(ctx context.Context, c *call, key string, options GetOptions) (*Object, error) {
	request := &wire.GetRequest{Key: key, Range: options.Range, IsHeadOnly: options.IsHeadOnly}
	found := &Object{Bucket: c.bucketName}
	c.method, c.class, c.key, c.message, c.request = wire.MethodGet, classRead, key, request, request
	c.deadline = d.computeDeadline(ctx)
	c.decodeReply = found.createDecoder(request)
	var err error
	if found.ConfigVersion, err = d.executeCall(ctx, c); err != nil {
		return nil, err
	}
	return found, nil
}

// createDecoder returns a decodeReply function that sets the entry and the body of o.
func (o *Object) createDecoder(request *wire.GetRequest) func(header, body []byte) error {
	return func(header, body []byte) error {
		var reply wire.GetReply
		if _, err := reply.UnmarshalMsg(header); err != nil {
			return err
		}
		o.Entry, o.Body = reply.Entry, body
		return verifyGetReply(request, &reply, body)
	}
}

func verifyGetReply(request *wire.GetRequest, reply *wire.GetReply, body []byte) error {
	entry := &reply.Entry
	if entry.Key != request.Key {
		return fmt.Errorf("entry has key %q, expected %q", entry.Key, request.Key)
	}
	if request.IsHeadOnly || !entry.IsInline() {
		return verifyBody(body, 0, reply.BodyChecksum)
	}
	start, end := request.Range.Resolve(entry.Size)
	if end-start == entry.Size {
		return verifyBody(body, entry.Size, entry.Checksum) // The checksum that the writer computed.
	}
	return verifyBody(body, end-start, reply.BodyChecksum)
}

// verifyBody checks the checksum of body, and its size unless expectedSize is negative.
func verifyBody(body []byte, expectedSize int64, expectedChecksum uint32) error {
	if expectedSize >= 0 && int64(len(body)) != expectedSize {
		return fmt.Errorf("body has %d bytes, expected %d", len(body), expectedSize)
	}
	if checksum := object.ComputeChecksum(body); checksum != expectedChecksum {
		return fmt.Errorf("body has checksum %08x, expected %08x", checksum, expectedChecksum)
	}
	return nil
}

// createDecoder returns a decodeReply function for a reply without a body.
func createDecoder(reply wire.Message) func(header, body []byte) error {
	return func(header, _ []byte) error {
		_, err := reply.UnmarshalMsg(header)
		return err
	}
}
