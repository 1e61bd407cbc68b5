package frontend

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A source keeps the first body that it receives under a chunk ID, so an ID must never have two. A client's blob ID is
// therefore drawn by a node, and only that process grants the blob's indexes, each once and for one digest (R6). A node
// that has forgotten a blob grants no more of it, so this state needs neither a disk nor a quorum.

// openBlobGenerationSize bounds each of the two generations of an openBlobTable.
const openBlobGenerationSize = 1 << 14

// openBlobTable holds the next chunk ID of each blob that this process has drawn or continued recently.
type openBlobTable struct {
	mutex             sync.Mutex
	current, previous map[object.ChunkID]bool
}

// grantChunkID returns next if it continues an open blob, and otherwise the first ID of a new one. It returns no ID twice.
func (t *openBlobTable) grantChunkID(next object.ChunkID, isLast bool) object.ChunkID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.current[next] && !t.previous[next] {
		next.Index = 0
		_, _ = rand.Read(next.Blob[:]) // It never fails.
	}
	delete(t.current, next)
	delete(t.previous, next)
	if !isLast {
		if t.current == nil || len(t.current) >= openBlobGenerationSize {
			t.previous, t.current = t.current, map[object.ChunkID]bool{}
		}
		t.current[object.ChunkID{Blob: next.Blob, Index: next.Index + 1}] = true
	}
	return next
}

// serveChunkToken needs no source, so a forwarder answers by itself.
func (f *Frontend) serveChunkToken(ctx context.Context, call *rpc.Call, request *wire.ChunkTokenRequest) (wire.Reply, error) {
	if err := validateKey(call.Principal, request.Key); err != nil {
		return wire.Reply{}, err
	}
	admitted, err := f.admitRequest(ctx, call.Principal, request)
	if err != nil {
		return wire.Reply{}, err
	}
	if admitted.config.Settings.Site.Role == routing.RoleStandby && !admitted.isForwarded && !object.IsHiddenKey(request.Key) { // The write of the entry would be refused.
		return f.completeReply(admitted, wire.Reply{}, wire.NewRoleError(admitted.config))
	}
	chunk := f.openBlobs.grantChunkID(request.Next, request.IsLast)
	return f.completeReply(admitted, wire.Reply{Message: &wire.ChunkToken{Chunk: chunk, MAC: computeChunkMAC(f.options.Coordinator.TokenKey, chunk, request.Digest)}}, nil)
}

// checkChunkToken trusts a peer, which draws its own blob IDs or has checked the token of the client that it forwards.
func (f *Frontend) checkChunkToken(principal rpc.Principal, request *wire.PutChunkRequest, body []byte) error {
	if principal.IsPeer {
		return nil
	}
	if request.MAC == [16]byte{} {
		return wire.NewError(wire.CodeInvalid, "chunk %s has no token, so the client is older than the server: upgrade the client", request.Chunk)
	}
	digest := sha256.Sum256(body)
	hasIssued := func(tokenKey []byte) bool {
		expected := computeChunkMAC(tokenKey, request.Chunk, digest)
		return hmac.Equal(expected[:], request.MAC[:])
	}
	if !hasIssued(f.options.Coordinator.TokenKey) && !slices.ContainsFunc(f.options.Coordinator.OtherTokenKeys, hasIssued) {
		return wire.NewError(wire.CodeInvalid, "the token of chunk %s was not issued for this ID and body", request.Chunk)
	}
	return nil
}

// computeChunkMAC shares its key with write tokens, whose messages are all longer.
func computeChunkMAC(tokenKey []byte, chunk object.ChunkID, digest [sha256.Size]byte) [16]byte {
	mac := hmac.New(sha256.New, tokenKey)
	mac.Write(append(binary.BigEndian.AppendUint32(chunk.Blob[:], chunk.Index), digest[:]...))
	return [16]byte(mac.Sum(nil))
}
