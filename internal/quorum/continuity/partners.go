package continuity

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// partnerCount is independent of the cluster's size. A node restarts only if it loses all of its partners at once.
	partnerCount = 8
	// peerPartnerCount of them are nodes that share partitions with this one, so that a quorum can prove its continuity by itself.
	peerPartnerCount = partnerCount / 2
	// rankingLifetime is how long the order of the candidates, and the failure of one, are remembered.
	rankingLifetime = 10 * time.Second
)

// rankCandidates returns the nodes other than ownID in the order in which it prefers them as partners. Each node has its
// own order, so that the heartbeats spread evenly. The zones take turns, and so do the hosts of each zone, so that the
// failure of one leaves partners.
func rankCandidates(ownID routing.NodeID, nodes []routing.Destination) []routing.Destination {
	ranked := slices.DeleteFunc(slices.Clone(nodes), func(node routing.Destination) bool { return node.NodeID == ownID })
	seed := xxh3.HashString(string(ownID))
	slices.SortFunc(ranked, func(left, right routing.Destination) int {
		return cmp.Compare(xxh3.HashStringSeed(string(left.NodeID), seed), xxh3.HashStringSeed(string(right.NodeID), seed))
	})
	interleaveDomains(ranked, func(node routing.Destination) string {
		host, _, _ := net.SplitHostPort(node.Address) // Addresses without a port count as one host.
		return node.Zone + "/" + host
	})
	interleaveDomains(ranked, func(node routing.Destination) string { return node.Zone })
	return ranked
}

// interleaveDomains sorts nodes by their index within their failure domain, and otherwise keeps their order.
func interleaveDomains(nodes []routing.Destination, getDomain func(routing.Destination) string) {
	indexes, domainCounts := map[routing.NodeID]int{}, map[string]int{}
	for _, node := range nodes {
		domain := getDomain(node)
		indexes[node.NodeID] = domainCounts[domain]
		domainCounts[domain]++
	}
	slices.SortStableFunc(nodes, func(left, right routing.Destination) int { return indexes[left.NodeID] - indexes[right.NodeID] })
}

// preferPeers returns ranked with the peerPartnerCount nodes first that share the most partitions with this one.
func preferPeers(ranked []routing.Destination, peers map[routing.NodeID]Peer) []routing.Destination {
	preferred := slices.DeleteFunc(slices.Clone(ranked), func(node routing.Destination) bool { return peers[node.NodeID].PartitionCount == 0 })
	slices.SortStableFunc(preferred, func(left, right routing.Destination) int {
		return peers[right.NodeID].PartitionCount - peers[left.NodeID].PartitionCount
	})
	preferred = preferred[:min(len(preferred), peerPartnerCount)]
	return slices.Concat(preferred, slices.DeleteFunc(slices.Clone(ranked), func(node routing.Destination) bool { return slices.Contains(preferred, node) }))
}

// partnerSelector keeps sessions with the first partnerCount candidates that answer. It does no I/O.
type partnerSelector struct {
	ranked     []routing.Destination // By rankCandidates.
	rankedAt   time.Time
	candidates []routing.Destination // By preferPeers.
	orderedAt  time.Time
	isOpening  map[routing.NodeID]bool
	hasFailed  map[routing.NodeID]bool // Since rankedAt.
}

// needsRanking is always true in a small cluster, where every node is a partner.
func (p *partnerSelector) needsRanking(now time.Time) bool {
	return len(p.candidates) <= partnerCount || now.Sub(p.rankedAt) >= rankingLifetime
}

func (p *partnerSelector) setCandidates(candidates []routing.Destination, now time.Time) {
	p.ranked, p.candidates, p.rankedAt, p.orderedAt, p.hasFailed = candidates, candidates, now, time.Time{}, map[routing.NodeID]bool{}
}

// needsPeers is never true in a small cluster.
func (p *partnerSelector) needsPeers(now time.Time) bool {
	return len(p.ranked) > partnerCount && now.Sub(p.orderedAt) >= heartbeatInterval
}

func (p *partnerSelector) setPeers(peers map[routing.NodeID]Peer, now time.Time) {
	p.candidates, p.orderedAt = preferPeers(p.ranked, peers), now
}

// selectPartners returns the first partnerCount candidates that have not failed. The failures of availableID do not count.
func (p *partnerSelector) selectPartners(state *State, availableID routing.NodeID) (partners []routing.Destination) {
	for _, candidate := range p.candidates {
		session, isOpen := state.Sessions[candidate.NodeID]
		if hasFailed := session.FailureCount > 0 || !isOpen && p.hasFailed[candidate.NodeID]; !hasFailed || candidate.NodeID == availableID {
			if partners = append(partners, candidate); len(partners) == partnerCount {
				break
			}
		}
	}
	return partners
}

// selectOpenings returns the nodes with which to open a session. It closes the other sessions of state once all selected ones
// work, and those with nodes that are no candidates any more once one does.
func (p *partnerSelector) selectOpenings(state *State) (openings []routing.Destination) {
	selected, workingCount := map[routing.NodeID]bool{}, 0
	for _, candidate := range p.selectPartners(state, "") {
		session, isOpen := state.Sessions[candidate.NodeID]
		if selected[candidate.NodeID] = true; session.isWorking() {
			workingCount++
		} else if !isOpen && !p.isOpening[candidate.NodeID] {
			p.isOpening[candidate.NodeID], openings = true, append(openings, candidate)
		}
	}
	maps.DeleteFunc(state.Sessions, func(partnerID routing.NodeID, _ Session) bool {
		return !selected[partnerID] && (workingCount == partnerCount || workingCount > 0 &&
			!slices.ContainsFunc(p.candidates, func(candidate routing.Destination) bool { return candidate.NodeID == partnerID }))
	})
	return openings
}
