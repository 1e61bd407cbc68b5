package keysample

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Request Reply Sample
//msgp:limit arrays:16384

// Request is the header of wire.MethodSampleKeys.
type Request struct {
	PartitionID routing.PartitionID
	Interval    routing.Interval
	// IsStored selects the objects of the node's copy, instead of the requests that the node has received.
	IsStored bool
	// ObjectWeight is what each stored object weighs in addition to its size in bytes.
	ObjectWeight int64
}

// Reply answers a Request.
type Reply struct {
	Samples                []Sample
	ObjectCount, ByteCount int64 // Stored in the interval, if Request.IsStored is set.
}

// Sample stands for the requests or stored objects near one routing key.
type Sample struct {
	RoutingKey string
	Weight     float64       // A load (see Meter), or stored bytes.
	Age        time.Duration // Of a request.
	IsWrite    bool
}
