package wire

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ChunkTokenRequest ChunkToken

// ChunkTokenRequest asks for the ID under which a client may store one body as a chunk (R6). The reply is a ChunkToken.
type ChunkTokenRequest struct {
	Target
	Key    string   // Of the object (R15).
	Digest [32]byte // The SHA-256 of the body.
	// Next is the ID that would continue the upload's blob, or zero. A node that cannot grant it starts a new blob.
	Next   object.ChunkID
	IsLast bool // No chunk will follow.
}

// ChunkToken binds Chunk to the digest of its request.
type ChunkToken struct {
	Chunk object.ChunkID
	MAC   [16]byte
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ChunkTokenRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}
