package hotcache

import "github.com/reelhouse/reelstore/internal/routing"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple DemandRequest Demand
//msgp:limit arrays:1024

// DemandRequest goes from a busy source to the other nodes that serve its bucket. The reply is a Demand.
type DemandRequest struct {
	BucketID       routing.BucketID
	CacheAddresses []string // The cache nodes that the source has chosen.
}

// Demand is what one node serves of one bucket.
type Demand struct {
	ReadRate float64 // Reads of the bucket per second.
	Share    float64 // Their fraction of all reads on the node.
	Load     uint8   // Of the node, from 0 (idle) to 255 (refusing).
}
