package s3import

import "github.com/reelhouse/reelstore/internal/model/routing"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple fetchRequest

// fetchRequest is the header of wire.MethodFetchUnwrittenKey. The reply has no message.
type fetchRequest struct {
	BucketID routing.PartitionID
	ImportID uint64
	Key      string
}
