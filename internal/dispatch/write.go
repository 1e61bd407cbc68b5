package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/wire"
)

// Extensions of the hedge delay of a put, for its body and for the chunks that the sources must check.
const (
	putDelayPerByte  = 50 * time.Nanosecond
	putDelayPerChunk = 100 * time.Microsecond
)

// WriteOptions modify a write.
type WriteOptions struct {
	Condition wire.Condition
	// ShouldReserve orders later writes of the key after this one even if it is abandoned; see wire.TokenRequest.
	ShouldReserve bool
	// BeforeStore runs after each token has been obtained. An error cancels the write, and is returned as it is.
	BeforeStore func() error
}

// WriteResult describes an acknowledged write.
type WriteResult struct {
	Version       object.Version
	ModifiedAt    int64
	ConfigVersion uint64 // Of the config under which the write was served.
}

// Write stores entry, whose body is inline or its already uploaded extents, or a tombstone (R5, R7). entry must have
// its Key, Size and Checksum set; its Version, ModifiedAt and WriterID are ignored.
func (d *Dispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options WriteOptions) (WriteResult, error) {
	deadline := d.computeDeadline(ctx)
	for conflictCount := 0; ; conflictCount++ {
		token, err := d.createToken(ctx, bucket, entry, options, deadline)
		if err != nil {
			return WriteResult{}, err
		}
		// Only a conflict proves that the token can never take effect, so nothing else may lead to a new one.
		result, err := d.putEntry(ctx, bucket, token, entry, inline, deadline)
		if wire.GetCode(err) != wire.CodeConflict {
			return result, err
		}
		_ = clock.Sleep(ctx, clock.ComputeBackoff(conflictCount, time.Millisecond, 50*time.Millisecond)) // createToken checks ctx.
	}
}

// CreateToken tests the condition and fixes the version of a write of entry. It stores nothing.
func (d *Dispatcher) CreateToken(ctx context.Context, bucket string, entry *object.Entry, options WriteOptions) (wire.Token, error) {
	return d.createToken(ctx, bucket, entry, options, d.computeDeadline(ctx))
}

// WriteWithToken stores the entry for which token was created. It may be repeated with the same token at any time.
// After CodeConflict the token is void.
func (d *Dispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (WriteResult, error) {
	return d.putEntry(ctx, bucket, token, entry, inline, d.computeDeadline(ctx))
}

func (d *Dispatcher) createToken(ctx context.Context, bucket string, entry *object.Entry, options WriteOptions, deadline time.Time) (wire.Token, error) {
	var token wire.Token
	c := createTokenCall(&wire.TokenRequest{Key: entry.Key, Digest: entry.ComputeDigest(), Condition: options.Condition,
		ShouldReserve: options.ShouldReserve})
	c.bucketName, c.deadline, c.decodeReply = bucket, deadline, createDecoder(&token)
	_, err := d.execute(ctx, c)
	if err == nil && options.BeforeStore != nil {
		err = options.BeforeStore()
	}
	if err != nil {
		return wire.Token{}, err
	}
	return token, nil
}

func (d *Dispatcher) putEntry(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte, deadline time.Time) (WriteResult, error) {
	c := createPutCall(&wire.PutRequest{Token: token, Entry: *entry}, inline)
	c.bucketName, c.deadline = bucket, deadline
	configVersion, err := d.execute(ctx, c)
	if err != nil {
		return WriteResult{}, err
	}
	return WriteResult{Version: token.Version, ModifiedAt: token.ModifiedAt, ConfigVersion: configVersion}, nil
}

func createTokenCall(request *wire.TokenRequest) *call {
	return &call{method: wire.MethodToken, class: classRead, key: request.Key, message: request, target: &request.Target}
}

func createPutCall(request *wire.PutRequest, inline []byte) *call {
	c := &call{method: wire.MethodPut, class: classPut, key: request.Entry.Key, message: request, target: &request.Target,
		body: inline, isConditional: request.Token.WriterID != 0}
	c.extraHedgeDelay = time.Duration(len(inline))*putDelayPerByte + time.Duration(request.Entry.Size/object.ChunkSize)*putDelayPerChunk
	if c.isConditional {
		c.extraHedgeDelay += minHedgeDelays[classPut] // Paxos needs more rounds, and a hedge would compete with them.
	}
	return c
}

func createPutChunkCall(request *wire.PutChunkRequest, body []byte) *call {
	return &call{method: wire.MethodPutChunk, class: classPutChunk, message: request, target: &request.Target, body: body, isBulk: true}
}
