package wire

import "github.com/reelhouse/reelstore/internal/model/object"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple BlobRenewal RenewBlobRequest ReplicateRenewalRequest

// BlobRenewal restarts the lifetime of an upload's blob, or ends it. It has no effect on a blob that an entry refers to.
type BlobRenewal struct {
	Key         string // Of the object that is being uploaded.
	Blob        object.BlobID
	IsAbandoned bool // The upload has failed, so no entry will refer to the blob.
}

// RenewBlobRequest applies Renewal on every source. The reply has no message.
type RenewBlobRequest struct {
	Target
	Renewal BlobRenewal
}

// ReplicateRenewalRequest applies Renewal on one source. The reply is a Vote.
type ReplicateRenewalRequest struct {
	Fence
	Renewal BlobRenewal
}
