package wire

import "github.com/reelhouse/reelstore/internal/model/object"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple ReplicateTombstonesRequest
//msgp:limit arrays:16384

// ReplicateTombstonesRequest is ReplicateRequest for many tombstones. The reply is a Vote.
type ReplicateTombstonesRequest struct {
	Fence
	Tombstones    []object.Entry
	MayUseReserve bool
}
