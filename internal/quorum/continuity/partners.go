package continuity

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// partnerCount is independent of the cluster's size. A node restarts only if it loses all of its partners at once.
	partnerCount = 8
	// rankingLifetime is how long the order of the candidates, and the failure of one, are remembered.
	rankingLifetime = 10 * time.Second
)

// rankCandidates returns the nodes other than ownID in the order in which it prefers them as partners. Each node has its
// own order, so that the heartbeats spread evenly. The zones take turns, so that the failure of one leaves partners.
func rankCandidates(ownID routing.NodeID, nodes []routing.Destination) []routing.Destination {
	ranked := slices.DeleteFunc(slices.Clone(nodes), func(node routing.Destination) bool { return node.NodeID == ownID })
	seed := xxh3.HashString(string(ownID))
	slices.SortFunc(ranked, func(left, right routing.Destination) int {
		return cmp.Compare(xxh3.HashStringSeed(string(left.NodeID), seed), xxh3.HashStringSeed(string(right.NodeID), seed))
	})
	turns, zoneCounts := map[routing.NodeID]int{}, map[string]int{}
	for _, node := range ranked {
		turns[node.NodeID] = zoneCounts[node.Zone]
		zoneCounts[node.Zone]++
	}
	slices.SortStableFunc(ranked, func(left, right routing.Destination) int { return turns[left.NodeID] - turns[right.NodeID] })
	return ranked
}

// partnerSelector keeps sessions with the first partnerCount candidates that answer. It does no I/O.
type partnerSelector struct {
	candidates []routing.Destination
	rankedAt   time.Time
	isOpening  map[routing.NodeID]bool
	hasFailed  map[routing.NodeID]bool // Since rankedAt.
}

// needsRanking is always true in a small cluster, where every node is a partner.
func (p *partnerSelector) needsRanking(now time.Time) bool {
	return len(p.candidates) <= partnerCount || now.Sub(p.rankedAt) >= rankingLifetime
}

func (p *partnerSelector) setCandidates(candidates []routing.Destination, now time.Time) {
	p.candidates, p.rankedAt, p.hasFailed = candidates, now, map[routing.NodeID]bool{}
}

// selectOpenings returns the nodes with which to open a session. It closes the other sessions of state once all selected ones
// work, and those with nodes that are no candidates any more once one does.
func (p *partnerSelector) selectOpenings(state *State) (openings []routing.Destination) {
	selected, workingCount := map[routing.NodeID]bool{}, 0
	for _, candidate := range p.candidates {
		session, isOpen := state.Sessions[candidate.NodeID]
		if len(selected) == partnerCount {
			break
		} else if session.FailureCount > 0 || !isOpen && p.hasFailed[candidate.NodeID] {
			continue
		}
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
