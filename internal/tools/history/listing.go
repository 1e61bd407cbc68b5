package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// listedWrite is a write that took effect or may take effect, as the listing check needs it.
type listedWrite struct {
	start, end  int64
	latestStart int64 // Among this write and those that ended before it.
	digest      uint64
	isPut       bool
}

// indexWrites sorts the writes by their end.
func (r *register) indexWrites() {
	slices.SortFunc(r.writes, func(a, b listedWrite) int { return cmp.Compare(a.end, b.end) })
	latestStart := beginning
	for index := range r.writes {
		latestStart = max(latestStart, r.writes[index].start)
		r.writes[index].latestStart = latestStart
	}
}

// indexFirstWrites sets firstWriteEnds. The writes of each key must have been indexed.
func (b *bucketHistory) indexFirstWrites() {
	b.firstWriteEnds = make([]int64, len(b.sortedKeys))
	firstEnd := never
	for index, key := range slices.Backward(b.sortedKeys) {
		if writes := b.registers[key].writes; len(writes) > 0 {
			firstEnd = min(firstEnd, writes[0].end)
		}
		b.firstWriteEnds[index] = firstEnd
	}
}

// isListable reports whether listing may show the key as live with digest, or as absent. That takes a write of that
// state which no acknowledged write had replaced when the listing began.
func (r *register) isListable(listing *Listing, isLive bool, digest uint64) bool {
	findEnd := func(instant int64) int {
		return sort.Search(len(r.writes), func(index int) bool { return r.writes[index].end >= instant })
	}
	candidates := r.writes
	if acknowledgedCount := findEnd(listing.Start); acknowledgedCount > 0 {
		candidates = r.writes[findEnd(r.writes[acknowledgedCount-1].latestStart):]
	} else if !isLive || r.hasUnknownStart {
		return true
	}
	return !r.isComplete || slices.ContainsFunc(candidates, func(write listedWrite) bool {
		return write.start <= listing.End && write.isPut == isLive && (digest == 0 || write.digest == 0 || digest == write.digest)
	})
}

// getItemKey returns the key or common prefix under which the listing shows key, which has the listing's prefix.
func (l *Listing) getItemKey(key string) (itemKey string, isPrefix bool) {
	if index := strings.Index(key[len(l.Prefix):], l.Delimiter); l.Delimiter != "" && index >= 0 {
		return key[:len(l.Prefix)+index+len(l.Delimiter)], true
	}
	return key, false
}

func (b *bucketHistory) checkListing(listing *Listing, result *Result) {
	verdict := &result.Verdicts[PromiseConsistency]
	verdict.CheckedCount++
	if violation := cmp.Or(b.findWrongItem(listing), b.findOmittedKey(listing)); violation != "" {
		verdict.addViolation("%s: the listing of prefix %q after %q by client %d from %s to %s %s", b.name, listing.Prefix,
			listing.StartAfter, listing.Client, formatTime(listing.Start), formatTime(listing.End), violation)
	}
}

func (b *bucketHistory) findWrongItem(listing *Listing) string {
	previousKey := listing.StartAfter
	for index, item := range listing.Items {
		// The first common prefix may be the one that contains StartAfter.
		isOrdered := item.Key > previousKey || index == 0 && item.IsPrefix && strings.HasPrefix(previousKey, item.Key)
		if !isOrdered || !strings.HasPrefix(item.Key, listing.Prefix) {
			return fmt.Sprintf("holds %q out of order or out of range", item.Key)
		}
		previousKey = item.Key
		if itemKey, isPrefix := listing.getItemKey(item.Key); itemKey != item.Key || isPrefix != item.IsPrefix {
			return fmt.Sprintf("groups %q wrongly for delimiter %q", item.Key, listing.Delimiter)
		}
		if !b.isItemListable(listing, item) {
			return fmt.Sprintf("holds %q in a state that was never written or had been replaced", item.Key)
		}
	}
	return ""
}

func (b *bucketHistory) isItemListable(listing *Listing, item ListedKey) bool {
	if keyRegister := b.registers[item.Key]; keyRegister != nil && !item.IsPrefix {
		return keyRegister.isListable(listing, true, item.Digest)
	}
	if listing.IsPartial || !item.IsPrefix {
		return listing.IsPartial
	}
	for _, key := range b.sortedKeys[sort.SearchStrings(b.sortedKeys, item.Key):] {
		if !strings.HasPrefix(key, item.Key) {
			break
		}
		if b.registers[key].isListable(listing, true, 0) {
			return true
		}
	}
	return false
}

func (b *bucketHistory) findOmittedKey(listing *Listing) string {
	items := listing.Items
	for index := sort.SearchStrings(b.sortedKeys, max(listing.Prefix, listing.StartAfter)); index < len(b.sortedKeys); index++ {
		// Without the second condition, each listing of the newest time-ordered keys would visit all later uploads.
		key := b.sortedKeys[index]
		if !strings.HasPrefix(key, listing.Prefix) || b.firstWriteEnds[index] >= listing.Start {
			break
		}
		itemKey, _ := listing.getItemKey(key)
		for len(items) > 0 && items[0].Key < itemKey {
			items = items[1:]
		}
		if len(items) == 0 && listing.IsTruncated {
			break
		}
		isListed := len(items) > 0 && items[0].Key == itemKey
		if !isListed && itemKey > listing.StartAfter && !b.registers[key].isListable(listing, false, 0) {
			return fmt.Sprintf("omits %q, whose put had been acknowledged", key)
		}
	}
	return ""
}
