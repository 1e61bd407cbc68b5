package wire

import (
	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple PrefetchRequest PrefetchReply
//msgp:limit arrays:1024

const (
	// NameShardCount is the number of shards into which bucket names are hashed.
	NameShardCount = 64
	// MaxPrefetchCount bounds the configs in a PrefetchReply.
	MaxPrefetchCount = 1024
)

// GetNameShard returns the shard of a bucket name.
func GetNameShard(name string) uint8 { return uint8(xxh3.HashString(name) % NameShardCount) }

// PrefetchRequest asks any node for the configs of one shard of the bucket names.
type PrefetchRequest struct {
	Shard uint8
}

// PrefetchReply holds configs from the node's copy of the directory, of buckets that the access key grants a right to.
type PrefetchReply struct {
	Configs []routing.Config
}
