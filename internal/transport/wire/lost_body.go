package wire

import "github.com/reelhouse/reelstore/internal/model/object"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple LostBodyRequest LostBodyReply
//msgp:limit arrays:16384

// LostBodyRequest makes a source read the damaged parts of an entry again (MethodLostBody).
type LostBodyRequest struct {
	Fence
	Key     string
	Version object.Version
}

// LostBodyReply names the parts that the source cannot have again by itself: their bytes are wrong or gone, not just
// unreadable. It names none unless the source holds the request's version.
type LostBodyReply struct {
	Vote
	IsInlineBodyLost bool
	LostChunks       []object.ChunkID // The first ones of the body.
}
