package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// prefetchThreshold is the number of names that a client looks up singly before it counts as a user of many buckets.
const prefetchThreshold = 32

// prefetchState lets such a client fetch each shard of the names once, in place of a lookup per bucket.
type prefetchState struct {
	lookupCount     atomic.Int64
	requestedShards atomic.Uint64 // A bit for each of wire.NameShardCount.
}

// prefetchConfigs follows the first successful lookup of name. It does not block.
func (d *Dispatcher) prefetchConfigs(name string) {
	if d.prefetch.lookupCount.Add(1) <= prefetchThreshold {
		return
	}
	shard := wire.GetNameShard(name)
	bit := uint64(1) << shard
	connected := d.connections.sampleServers(nil, d.options.Transport)
	if len(connected) == 0 || d.prefetch.requestedShards.Or(bit)&bit != 0 {
		return
	}
	request := rpc.Request{Method: wire.MethodPrefetch, Header: wire.Encode(&wire.PrefetchRequest{Shard: shard}), Timeout: d.options.Timeout}
	var reply wire.PrefetchReply
	d.sendSingleAttempt(Attempt{Address: connected[0].address, Bucket: name, StartedAt: time.Now()}, request, &reply, func(err error) {
		if err == nil { // After a failure, the shard's names are looked up singly.
			for _, config := range reply.Configs {
				d.AdvanceConfig(&config)
			}
		}
	})
}
