package hotcache

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// hintedCacheNodeCount bounds the addresses in one reply.
	hintedCacheNodeCount = 4
	// A round costs a source about sourceRoundWeight times as much as a relay, since it confirms and replicates it.
	sourceRoundWeight = 3
	// A node that forwards denseRate reads of a bucket a second fills its batches as well as a cache node does.
	denseRate = 1000
)

// view is what requests read without the balancer's mutex. It is immutable.
type view struct {
	hotBuckets    map[routing.PartitionID]hotBucket
	denseBuckets  map[routing.PartitionID]bool
	callerCount   int // Of the nodes that send rounds to this one, each with the weight of its rounds.
	roundInterval time.Duration
}

// hotBucket is the role of one node for a bucket with cache nodes.
type hotBucket struct {
	cacheAddresses []string // Without the relays.
	upstreams      []string // The relays that this node uses, the first one by preference.
	callerCount    int
	isHinted       bool // This node is in cacheAddresses.
	isCacheNode    bool // It is hinted, or a relay.
	isSource       bool
}

func computeRank(partitionID routing.PartitionID, address string) uint64 {
	return xxh3.HashStringSeed(address, uint64(partitionID))
}

// assignRole returns the role of the node at ownAddress. The relays are the members with the lowest ranks. Every hop
// thus lowers the rank, and no loop forms even while nodes hold different lists.
func assignRole(partitionID routing.PartitionID, members []string, relayCount int, ownAddress string, isSource bool) hotBucket {
	if relayCount < minRelayCount || relayCount >= len(members) {
		relayCount = 0
	} else {
		members = slices.SortedFunc(slices.Values(members), func(left, right string) int {
			return cmp.Compare(computeRank(partitionID, left), computeRank(partitionID, right))
		})
	}
	relays, index := members[:relayCount], slices.Index(members, ownAddress)
	role := hotBucket{cacheAddresses: members[relayCount:], isHinted: index >= relayCount, isCacheNode: index >= 0, isSource: isSource}
	switch {
	case isSource:
		role.callerCount = sourceRoundWeight * cmp.Or(relayCount, len(members))
	case role.isHinted:
		if role.callerCount = 2; relayCount > 0 { // Most of its callers forward too little to wait for a round.
			role.upstreams = []string{relays[index%relayCount], relays[(index+1+index/relayCount%(relayCount-1))%relayCount]}
		}
	case role.isCacheNode:
		role.callerCount = len(role.cacheAddresses) / relayCount
	}
	return role
}

// publishView requires b.mutex.
func (b *Balancer) publishView(roundInterval time.Duration) {
	previous := b.view.Load()
	next := &view{hotBuckets: make(map[routing.PartitionID]hotBucket), denseBuckets: make(map[routing.PartitionID]bool), roundInterval: roundInterval}
	var writeDelay time.Duration
	for partitionID, held := range b.announcements {
		role := assignRole(partitionID, held.CacheAddresses, held.RelayCount, b.options.Address, b.listSources(partitionID) != nil)
		next.hotBuckets[partitionID] = role
		if next.callerCount += role.callerCount; role.callerCount > 0 {
			writeDelay = max(writeDelay, computeWriteDelay(roundInterval, b.getRoundTrip(), role.isSource))
		}
	}
	for partitionID, rate := range b.rates {
		if rate >= denseRate || rate >= denseRate/2 && previous.denseBuckets[partitionID] {
			next.denseBuckets[partitionID] = true
		}
	}
	b.view.Store(next)
	if b.options.SetWriteDelay != nil {
		b.options.SetWriteDelay(writeDelay)
	}
}

// IsHot reports whether a leader has announced cache nodes of the bucket to this node.
func (b *Balancer) IsHot(partitionID routing.PartitionID) bool {
	return len(b.view.Load().hotBuckets[partitionID].cacheAddresses) > 0
}

// ListUpstreams implements the method of dispatch.ReadCache.
func (b *Balancer) ListUpstreams(partitionID routing.PartitionID) (addresses []string, isAssigned bool) {
	current := b.view.Load()
	role := current.hotBuckets[partitionID]
	return role.upstreams, role.isCacheNode || role.isSource || current.denseBuckets[partitionID]
}

// SampleCacheNodes returns a random few cache nodes of the bucket. One that serves clients always names itself.
func (b *Balancer) SampleCacheNodes(partitionID routing.PartitionID) []string {
	role := b.view.Load().hotBuckets[partitionID]
	addresses := role.cacheAddresses
	if len(addresses) <= hintedCacheNodeCount {
		return addresses
	}
	sample, first := make([]string, hintedCacheNodeCount), rand.N(len(addresses))
	for offset := range sample {
		sample[offset] = addresses[(first+offset*len(addresses)/hintedCacheNodeCount)%len(addresses)]
	}
	if role.isHinted && !slices.Contains(sample, b.options.Address) {
		sample[0] = b.options.Address
	}
	return sample
}
