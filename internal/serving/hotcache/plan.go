package hotcache

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// reportLifetime is how long a node's report holds.
	reportLifetime = 1500 * time.Millisecond
	// exclusionTime is how long a node that was removed as silent or busy is not used again.
	exclusionTime = 10 * time.Second
	// shrinkIntervalCount is for how many intervals fewer cache nodes must suffice before some leave.
	shrinkIntervalCount = 10
	// Each interval polls minPollCount cache nodes, or more so that each is polled once in pollPeriod intervals.
	minPollCount = 6
	pollPeriod   = 5
	// maxBusyReportCount consecutive reports far above the mean remove a cache node.
	maxBusyReportCount = 3
	// smallClusterSize is the number of nodes up to which the sources may be listed among the cache nodes, and no
	// node is spared as a relay.
	smallClusterSize = 12
)

type report struct {
	Demand
	requestedAt time.Time
	busyCount   int // Consecutive reports far above the mean.
}

// plan chooses the cache nodes of one hot bucket from reports. It performs no I/O.
type plan struct {
	leadership     Leadership
	members        []string // The addresses of the cache nodes. Replaced, never modified.
	saturatingRate float64
	reports        map[string]report // By address.
	excludedUntil  map[string]time.Time

	meanUtilization      float64 // Of the members.
	isOverloaded         bool    // The sources are.
	isClusterSmall       bool
	overloadedAt         time.Time
	settledAt            time.Time // Earlier reports predate the effect of the last change.
	nextProbeAt          time.Time
	surplusIntervalCount int
	pollIndex            int
}

// newPlan continues from the last announcement of another leader, which may be the zero value.
func newPlan(leadership Leadership, inherited DemandRequest) *plan {
	return &plan{leadership: leadership, members: inherited.CacheAddresses, saturatingRate: inherited.SaturatingRate,
		isClusterSmall: inherited.RelayCount == 0,
		reports:        make(map[string]report), excludedUntil: make(map[string]time.Time)}
}

func (p *plan) recordReport(address string, demand Demand, requestedAt time.Time) {
	received := report{Demand: demand, requestedAt: requestedAt}
	if demand.Utilization >= max(fullUtilization, p.meanUtilization+utilizationMargin) {
		received.busyCount = p.reports[address].busyCount + 1
	}
	p.reports[address] = received
}

// excludeNode removes a node from the members and from the candidates.
func (p *plan) excludeNode(address string, now time.Time) {
	p.members = slices.DeleteFunc(slices.Clone(p.members), func(member string) bool { return member == address })
	p.excludedUntil[address] = now.Add(exclusionTime)
	delete(p.reports, address)
}

// computeMean returns the mean of the reports from addresses that were requested at since or later.
func (p *plan) computeMean(addresses []string, since time.Time) (mean Demand, reportCount int) {
	for _, address := range addresses {
		if received, isFound := p.reports[address]; isFound && !received.requestedAt.Before(since) {
			reportCount++
			mean.RequestRate += (received.RequestRate - mean.RequestRate) / float64(reportCount)
			mean.Share += (received.Share - mean.Share) / float64(reportCount)
			mean.Utilization += (received.Utilization - mean.Utilization) / float64(reportCount)
		}
	}
	return mean, reportCount
}

// updateCounts runs once per interval, and returns the nodes to poll besides the sources. listNodes returns the addresses of
// all usable nodes.
func (p *plan) updateCounts(sources []string, isSaturated bool, listNodes func() []string, now time.Time) (polled []string) {
	maps.DeleteFunc(p.reports, func(_ string, received report) bool { return now.Sub(received.requestedAt) > reportLifetime })
	maps.DeleteFunc(p.excludedUntil, func(_ string, until time.Time) bool { return until.Before(now) })
	previous := p.members
	neededCount, maxUtilization := p.computeNeed(sources, isSaturated)
	if p.isOverloaded {
		p.overloadedAt = now
	}
	if neededCount >= len(p.members) {
		p.surplusIntervalCount = 0
	} else if p.surplusIntervalCount++; p.surplusIntervalCount >= shrinkIntervalCount {
		p.members, p.surplusIntervalCount = p.members[:neededCount], 0
	}
	missingCount := neededCount - len(p.members)
	busyIndex := slices.IndexFunc(p.members, func(member string) bool {
		return p.reports[member].busyCount >= maxBusyReportCount && p.reports[member].requestedAt.After(p.settledAt)
	})
	switch {
	case missingCount > 0:
		polled = p.addMembers(missingCount, maxUtilization, sources, listNodes(), now)
	case busyIndex >= 0:
		count := len(p.members)
		if polled = p.addMembers(1, p.meanUtilization, sources, listNodes(), now); len(p.members) > count ||
			count > minCacheNodeCount+len(sources) && slices.Contains(sources, p.members[busyIndex]) {
			p.excludeNode(p.members[busyIndex], now)
		}
	}
	p.updateSourceMembers(sources)
	if !slices.Equal(previous, p.members) {
		p.settledAt = now.Add(2 * BalanceInterval)
		return slices.Concat(polled, previous, p.members)
	}
	for range min(len(p.members), max(minPollCount, len(p.members)/pollPeriod+1)) {
		p.pollIndex = (p.pollIndex + 1) % len(p.members)
		polled = append(polled, p.members[p.pollIndex])
	}
	return polled
}

// updateSourceMembers lets the sources serve clients while there are few other members. Once there are enough,
// overloaded sources leave, because their clients delay the rounds of all cache nodes.
func (p *plan) updateSourceMembers(sources []string) {
	others := slices.DeleteFunc(slices.Clone(p.members), func(member string) bool { return slices.Contains(sources, member) })
	switch count := len(p.members); {
	case count > 0 && count < minCacheNodeCount:
		p.members = slices.Concat(p.members, slices.DeleteFunc(slices.Clone(sources), p.isTaken))
	case p.isOverloaded && len(others) >= minCacheNodeCount:
		p.members = others
	}
}

// computeNeed returns how many cache nodes the bucket needs, and how busy a new one may be.
func (p *plan) computeNeed(sources []string, isSaturated bool) (neededCount int, maxUtilization float64) {
	source, sourceCount := p.computeMean(sources, time.Time{})
	p.isOverloaded = source.Utilization >= fullUtilization
	count := len(p.members)
	if count == 0 {
		if !isSaturated || !p.isDemandSpread(sources, source.RequestRate) {
			return 0, 0
		}
		p.saturatingRate = source.RequestRate * float64(sourceCount)
		switch {
		case p.isOverloaded && source.Share >= dominantShare: // More is offered than they serve.
			return 2 * initialCacheNodeCount, source.Utilization - utilizationMargin
		case p.saturatingRate >= minBucketRate:
			return limitCacheNodeCount(initialCacheNodeCount, p.saturatingRate), source.Utilization - utilizationMargin
		}
		return 0, 0
	}
	mean, reportCount := p.computeMean(p.members, p.settledAt)
	if reportCount < min(minPollCount, count/2+1) {
		return count, 0
	}
	p.meanUtilization = mean.Utilization
	neededCount, maxUtilization = computeCacheNodeCount(count, mean), mean.Utilization-utilizationMargin/3
	work, totalRate := mean.Utilization*mean.Share*float64(count), mean.RequestRate*float64(count)
	switch {
	case mean.Utilization >= saturatedUtilization && mean.Share >= dominantShare: // A falling rate may then be the effect of overload.
		return max(neededCount, count), maxUtilization
	case p.isOverloaded && source.Share >= dominantShare:
	case totalRate < minBucketRate*3/4:
		return 0, 0
	case source.Utilization >= saturatedUtilization:
	case source.Utilization+work/float64(max(sourceCount, 1)) < targetUtilization && totalRate < 2*p.saturatingRate || totalRate < p.saturatingRate/2:
		return 0, 0
	}
	return neededCount, maxUtilization
}

// isDemandSpread reports whether two sources serve much of the bucket. A bulk transfer that keeps to one gains nothing
// from cache nodes.
func (p *plan) isDemandSpread(sources []string, meanRate float64) bool {
	busyCount := 0
	for _, address := range sources {
		if p.reports[address].RequestRate > meanRate/4 {
			busyCount++
		}
	}
	return busyCount > 1
}

// recordFailure excludes a node that did not answer a poll, unless this node's own overload may be the cause.
func (p *plan) recordFailure(address string, now time.Time) {
	if _, reportCount := p.computeMean(p.members, time.Time{}); 2*reportCount >= len(p.members) || !p.isOverloaded {
		p.excludeNode(address, now)
	}
}

func (p *plan) computeRelayCount() int {
	if p.isClusterSmall || len(p.members) <= maxDirectCount {
		return 0
	}
	return max((len(p.members)+relayGroupSize/2)/relayGroupSize, minRelayCount)
}

func (p *plan) isTaken(address string) bool {
	_, isExcluded := p.excludedUntil[address]
	return isExcluded || slices.Contains(p.members, address)
}

// addMembers adds up to count of the least busy nodes that have reported at most maxUtilization. If those are too few,
// it returns further nodes to poll.
func (p *plan) addMembers(count int, maxUtilization float64, sources, nodes []string, now time.Time) (probed []string) {
	var candidates []string
	p.isClusterSmall = len(nodes) <= smallClusterSize
	for _, address := range nodes {
		received, hasReported := p.reports[address]
		switch {
		case p.isTaken(address) || slices.Contains(sources, address) && (!p.isClusterSmall || len(p.members) == 0 || now.Sub(p.overloadedAt) < exclusionTime):
		case !hasReported:
			probed = append(probed, address)
		case received.rankCandidate() <= maxUtilization:
			candidates = append(candidates, address)
		}
	}
	slices.SortFunc(candidates, func(left, right string) int {
		return cmp.Compare(p.reports[left].rankCandidate(), p.reports[right].rankCandidate())
	})
	p.members = slices.Concat(p.members, candidates[:min(count, len(candidates))])
	if len(candidates) >= count || now.Before(p.nextProbeAt) {
		return nil
	}
	// A probe may cost a handshake, so a search that finds nothing must stay cheap.
	const probeSpacing = 15 * time.Millisecond
	rand.Shuffle(len(probed), func(left, right int) { probed[left], probed[right] = probed[right], probed[left] })
	probed = probed[:min(len(probed), (count-len(candidates))*3/2+2)]
	p.nextProbeAt = now.Add(time.Duration(len(probed)) * probeSpacing)
	return probed
}

// rankCandidate prefers nodes without another hot bucket, whose load may be about to rise.
func (d Demand) rankCandidate() float64 {
	if d.HasOtherHotBucket {
		return d.Utilization + utilizationMargin
	}
	return d.Utilization
}
