package storage

import (
	"slices"
	"sort"
)

// keyRange is the index keys from start up to, but excluding, end.
type keyRange struct{ start, end string }

// keyRanges is a sorted list of disjoint, non-empty ranges.
type keyRanges []keyRange

// dropBefore returns the ranges that end above key.
func (r keyRanges) dropBefore(key []byte) keyRanges {
	return r[sort.Search(len(r), func(index int) bool { return r[index].end > string(key) }):]
}

// isAdjacent reports whether key is the first one after a range, or the last one before it.
func (r keyRanges) isAdjacent(key []byte) bool {
	index := sort.Search(len(r), func(index int) bool { return r[index].end >= string(key) })
	return index < len(r) && (r[index].end == string(key) || r[index].start == string(key)+"\x00")
}

// addRange returns the union of r and added, in the memory of r.
func (r keyRanges) addRange(added keyRange) keyRanges {
	first := len(r) - len(r.dropBefore([]byte(added.start)))
	last := first
	for ; last < len(r) && r[last].start < added.end; last++ {
		added = keyRange{min(added.start, r[last].start), max(added.end, r[last].end)}
	}
	return slices.Replace(r, first, last, added)
}

// hasKey reports whether a range contains key.
func (r keyRanges) hasKey(key []byte) bool {
	rest := r.dropBefore(key)
	return len(rest) > 0 && rest[0].start <= string(key)
}

// removeKey returns r without key, which it must contain, in the memory of r.
func (r keyRanges) removeKey(key []byte) keyRanges {
	index := len(r) - len(r.dropBefore(key))
	parts := slices.DeleteFunc(keyRanges{{r[index].start, string(key)}, {string(key) + "\x00", r[index].end}},
		func(part keyRange) bool { return part.start == part.end })
	return slices.Replace(r, index, index+1, parts...)
}
