package coordinator

import (
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// candidate is a key that at least one voter lists, as live or as an unsynced tombstone.
type candidate struct {
	wire.ListItem
	isResolved, isLive bool
	hasLiveRow         bool // Some voter lists the key as live.
	isTombstone        bool // The highest listed version is a tombstone.
	holderIndex        int  // Of a voter that lists the highest version.
	isAccepted         bool // Some voter has an accepted value of the key.
}

// mergePages merges the voters' pages, only up to the smallest last key of the truncated ones. A candidate is resolved
// if a quorum lists the highest version, or if that is a tombstone which a quorum is known to have stored.
func mergePages(config *routing.Config, voters routing.Set, pages []*wire.ScanReply) (candidates []candidate, isTruncated bool) {
	var remaining [routing.MaxSourceCount][]wire.Row
	var indexes []int
	longestPage := 0
	for index := range voters.All() {
		remaining[index], indexes = pages[index].Rows, append(indexes, index)
		longestPage = max(longestPage, len(pages[index].Rows))
	}
	candidates = make([]candidate, 0, longestPage)
	var knownQuorum routing.Set
	for {
		var next *wire.Row
		var holders routing.Set
		var holderIndex int
		for _, index := range indexes {
			if len(remaining[index]) == 0 {
				if pages[index].IsTruncated {
					return candidates, true
				}
				continue
			}
			row := &remaining[index][0]
			if next == nil || row.Key < next.Key || row.Key == next.Key && next.Version.IsBelow(row.Version) {
				next, holders, holderIndex = row, 0, index
			}
			if row.Key == next.Key && row.Version == next.Version {
				holders |= routing.NewSet(index)
			}
		}
		if next == nil {
			return candidates, false
		}
		hasLiveRow := false
		for _, index := range indexes {
			if len(remaining[index]) > 0 && remaining[index][0].Key == next.Key {
				hasLiveRow = hasLiveRow || !remaining[index][0].IsTombstone
				remaining[index] = remaining[index][1:]
			}
		}
		if holders != knownQuorum && config.HasQuorum(holders) {
			knownQuorum = holders
		}
		isResolved := holders == knownQuorum || next.IsTombstone && next.Sequence > 0 && next.Sequence <= pages[holderIndex].QuorumSequence
		candidates = append(candidates, candidate{next.ListItem, isResolved, isResolved && !next.IsTombstone, hasLiveRow, next.IsTombstone, holderIndex, false})
	}
}

// addAcceptedKeys leaves each key that has an accepted value to a read (W5). Its arguments include the results of mergePages.
func addAcceptedKeys(candidates []candidate, isTruncated bool, voters routing.Set, pages []*wire.ScanReply) ([]candidate, bool) {
	var keys []string
	var lastKey string // Of the range that every page covers, if isTruncated.
	if isTruncated && len(candidates) > 0 {
		lastKey = candidates[len(candidates)-1].Key
	}
	for index := range voters.All() {
		accepted := pages[index].AcceptedKeys
		if keys = append(keys, accepted...); pages[index].HasMoreAcceptedKeys && (!isTruncated || accepted[len(accepted)-1] < lastKey) {
			lastKey, isTruncated = accepted[len(accepted)-1], true
		}
	}
	if len(keys) == 0 {
		return candidates, isTruncated
	}
	slices.Sort(keys)
	merged := make([]candidate, 0, len(candidates)+len(keys))
	for _, key := range slices.Compact(keys) {
		position, isListed := slices.BinarySearchFunc(candidates, key, func(c candidate, key string) int { return strings.Compare(c.Key, key) })
		merged, candidates = append(merged, candidates[:position]...), candidates[position:]
		accepted := candidate{ListItem: wire.ListItem{Key: key}, isAccepted: true}
		if isListed {
			accepted.hasLiveRow, candidates = candidates[0].hasLiveRow, candidates[1:]
		}
		merged = append(merged, accepted)
	}
	return slices.DeleteFunc(append(merged, candidates...), func(c candidate) bool { return isTruncated && c.Key > lastKey }), isTruncated
}

// listing accumulates one page from resolved candidates.
type listing struct {
	request     *wire.ListRequest
	items       []wire.ListItem
	byteCount   int
	position    string            // The next scan starts after it.
	deletedKeys []wire.DeletedKey // The sorted keys after position that are resolved as deleted.
	isExhausted bool
}

func newListing(request *wire.ListRequest) *listing {
	return &listing{request: request, position: request.GetPosition()}
}

// addCandidates emits a common prefix only for a key that is confirmed live. A voter reports just its first live key of
// each common prefix, so if that key turns out to be deleted, the pages say nothing about the keys after it. The
// round then ends, unless another key confirms that prefix.
func (l *listing) addCandidates(candidates []candidate, isTruncated bool) {
	defer l.updateDeletedKeys(candidates)
	l.items = slices.Grow(l.items, len(candidates))
	for index := range candidates {
		item := candidates[index].ListItem
		if item.Key <= l.position {
			continue
		}
		l.position = item.Key
		prefix, isGrouped := l.request.GetCommonPrefix(item.Key)
		switch {
		case !candidates[index].isLive && isGrouped && candidates[index].hasLiveRow && !hasLiveKey(candidates[index:], prefix):
			return
		case !candidates[index].isLive:
			continue
		case isGrouped:
			item, l.position = wire.ListItem{Key: prefix, IsPrefix: true}, prefix+wire.AfterPrefix
		}
		l.items = append(l.items, item)
		if l.byteCount += item.Msgsize(); l.byteCount > maxListBytes {
			return
		}
	}
	l.isExhausted = !isTruncated
}

// hasLiveKey reports whether one of the leading candidates with prefix is live.
func hasLiveKey(candidates []candidate, prefix string) bool {
	index := slices.IndexFunc(candidates, func(c candidate) bool { return c.isLive })
	return index >= 0 && strings.HasPrefix(candidates[index].Key, prefix)
}

// updateDeletedKeys lets the next scan pass the deleted candidates that this round has not reached. A voter that lacks
// their tombstones would otherwise end one round with each.
// Another voter's page may have omitted a later write of such a key, so each key carries its version.
func (l *listing) updateDeletedKeys(candidates []candidate) {
	var keys []wire.DeletedKey
	for index := range candidates {
		if candidate := &candidates[index]; !candidate.isLive {
			keys = append(keys, wire.DeletedKey{Key: candidate.Key, Version: candidate.Version})
		}
	}
	keys = slices.DeleteFunc(append(keys, l.deletedKeys...), func(deleted wire.DeletedKey) bool { return deleted.Key <= l.position })
	slices.SortStableFunc(keys, func(a, b wire.DeletedKey) int { return strings.Compare(a.Key, b.Key) })
	keys = slices.CompactFunc(keys, func(a, b wire.DeletedKey) bool { return a.Key == b.Key })
	l.deletedKeys = keys[:min(len(keys), maxExtraRowCount)]
}

// markPosition lets a page of heads end early, with an item after which the next page starts. It fails within a common prefix,
// which that page would skip.
func (l *listing) markPosition() (isMarked bool) {
	_, isGrouped := l.request.GetCommonPrefix(l.position)
	if isGrouped || object.IsHiddenKey(l.position) || l.position <= l.request.StartAfter {
		return false
	}
	if len(l.items) == 0 || l.items[len(l.items)-1].Key != l.position {
		l.items = append(l.items, wire.ListItem{Key: l.position, VersionState: new(object.VersionState)})
	}
	return true
}

func (l *listing) createReply() *wire.ListReply {
	return &wire.ListReply{Items: l.items[:min(len(l.items), l.request.Limit)], IsTruncated: len(l.items) > l.request.Limit || !l.isExhausted}
}
