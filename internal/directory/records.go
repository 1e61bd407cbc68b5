package directory

import (
	"github.com/reelhouse/reelstore/internal/routing"
)

// NodeRecord is the directory's record of one server. The node maintains its Destination; operators set the rest.
type NodeRecord struct {
	routing.Destination
	S3Endpoint string
	IsDraining bool
	DrainAt    int64 // Unix nanoseconds at which the windows of a drain switch; 0 means at once.
	IsRemoved  bool  // The node was removed, and its ID is not used again.
}

// Right is what an access key may do with a bucket. Each right includes the lower ones.
type Right uint8

// Rights.
const (
	RightNone Right = iota
	RightRead
	RightWrite
	RightAdmin
)

// AllBuckets is the key in AccessKey.Rights that applies to every bucket. RightAdmin on it administers the cluster.
const AllBuckets = "*"

// AccessKey is the directory's record of one credential.
type AccessKey struct {
	ID          string
	Secret      string
	Description string
	CreatedAt   int64
	Rights      map[string]Right // By bucket name.
}

// HasRight reports whether the key holds right on the bucket called bucketName.
func (k *AccessKey) HasRight(bucketName string, right Right) bool {
	return max(k.Rights[AllBuckets], k.Rights[bucketName]) >= right
}
