package hotcache

import "github.com/reelhouse/reelstore/internal/model/routing"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Leadership DemandRequest Demand
//msgp:limit arrays:1024

// Leadership identifies the source that chooses a bucket's cache nodes. A source that takes over raises Term.
type Leadership struct {
	Term   uint64
	NodeID routing.NodeID
}

func (l Leadership) isBelow(other Leadership) bool {
	return l.Term < other.Term || l.Term == other.Term && l.NodeID < other.NodeID
}

// DemandRequest goes from the leading source of a hot bucket to its other sources, its cache nodes and candidates for
// those. The reply is a Demand.
type DemandRequest struct {
	PartitionID    routing.PartitionID
	Leadership     Leadership
	CacheAddresses []string
	RelayCount     int // How many of CacheAddresses are relays.
	// SaturatingRate is the request rate at which the sources came to need cache nodes.
	SaturatingRate float64
}

// Demand is what one node serves of one bucket.
type Demand struct {
	RequestRate float64 // Read requests for the bucket per second. A batch counts once.
	Share       float64 // Their fraction of all read requests on the node.
	Utilization float64 // Of the node, from 0 to 1.
	// HasOtherHotBucket is set if the node is a source or a cache node of another bucket that has cache nodes.
	HasOtherHotBucket bool
}
