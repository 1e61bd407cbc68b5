package dispatch

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// issuerHedgeDelay extends the wait for the node that has drawn the blob, since an answer of another one adds an extent.
const issuerHedgeDelay = 100 * time.Millisecond

// blobUpload assigns the chunks of one body to blobs, and renews those.
type blobUpload struct {
	dispatcher  *Dispatcher
	bucket, key string
	isPeer      bool // The upload draws one blob ID by itself, and needs no tokens.

	extents        []object.Extent
	next           object.ChunkID
	issuer         *server
	tokenDuration  time.Duration // Of the last request for a token, which counts toward the timeout of its chunk.
	finishRenewals []func(uploadErr error)
	chunksInFlight sync.WaitGroup
}

// addChunk returns the token of the body's next chunk. The renewals of a new blob run under renewalCtx.
func (u *blobUpload) addChunk(ctx, renewalCtx context.Context, body []byte, isLast bool) (token wire.ChunkToken, err error) {
	switch {
	case !u.isPeer:
		request := &wire.ChunkTokenRequest{Key: u.key, Digest: sha256.Sum256(body), Next: u.next, IsLast: isLast}
		if token, err = u.requestChunkToken(ctx, request); wire.GetCode(err) == wire.CodeUnavailable && len(u.extents) > 0 {
			u.chunksInFlight.Wait() // On a slow link, the upload's own chunks may have delayed the request.
			token, err = u.requestChunkToken(ctx, request)
		}
	case len(u.extents) == 0:
		_, _ = rand.Read(token.Chunk.Blob[:]) // It never fails.
	default:
		token.Chunk = u.next
	}
	if err != nil {
		return token, err
	}
	if token.Chunk.Index == 0 {
		if len(u.extents) == object.MaxExtentCount {
			return token, wire.NewError(wire.CodeUnavailable, "the upload of key %q has lost its node %d times", u.key, len(u.extents))
		}
		u.extents = append(u.extents, object.Extent{Blob: token.Chunk.Blob})
		u.finishRenewals = append(u.finishRenewals, u.dispatcher.StartRenewals(renewalCtx, u.bucket, u.key, token.Chunk.Blob))
	}
	u.extents[len(u.extents)-1].Size += int64(len(body))
	u.next = object.ChunkID{Blob: token.Chunk.Blob, Index: token.Chunk.Index + 1}
	return token, nil
}

func (u *blobUpload) requestChunkToken(ctx context.Context, request *wire.ChunkTokenRequest) (token wire.ChunkToken, err error) {
	c := &call{method: wire.MethodChunkToken, class: classRead, bucketName: u.bucket, key: u.key, message: request, request: request,
		deadline: u.dispatcher.computeDeadline(ctx), decodeReply: createDecoder(&token), pinned: u.issuer}
	if u.issuer != nil {
		c.extraHedgeDelay = issuerHedgeDelay
	}
	if _, err = u.dispatcher.executeCall(ctx, c); err != nil {
		return token, err
	}
	u.tokenDuration = time.Since(c.createdAt)
	if u.issuer = c.servedBy; token.Chunk.Index != 0 && token.Chunk != u.next {
		return token, wire.NewError(wire.CodeInternal, "node %s granted chunk %s, expected %s or a new blob", u.issuer.address, token.Chunk, u.next)
	}
	return token, nil
}

// finishUpload ends the renewals, and releases the blobs after an error.
func (u *blobUpload) finishUpload(uploadErr error) {
	var releases sync.WaitGroup
	for _, finish := range u.finishRenewals {
		releases.Go(func() { finish(uploadErr) })
	}
	releases.Wait()
}
