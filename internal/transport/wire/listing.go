package wire

import (
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// AfterPrefix is a suffix with which a prefix sorts after every object key that starts with it.
const AfterPrefix = "\xff"

// GetCommonPrefix returns the common prefix under which the listing reports key.
func (r *ListRequest) GetCommonPrefix(key string) (prefix string, isGrouped bool) {
	if r.Delimiter == "" || !strings.HasPrefix(key, r.Prefix) {
		return "", false
	}
	index := strings.Index(key[len(r.Prefix):], r.Delimiter)
	if index < 0 {
		return "", false
	}
	return key[:len(r.Prefix)+index+len(r.Delimiter)], true
}

// GetPosition returns the key after which the listing starts.
func (r *ListRequest) GetPosition() string {
	if prefix, isGrouped := r.GetCommonPrefix(r.StartAfter); isGrouped { // That prefix does not sort after StartAfter.
		return prefix + AfterPrefix
	}
	return r.StartAfter
}

// ComputeInterval returns the routing keys that the listing has yet to cover, in the bucket of a partition with interval.
func (r *ListRequest) ComputeInterval(interval routing.Interval) routing.Interval {
	remaining := routing.Interval{IsHashed: interval.IsHashed}
	prefix, isOfUploads := strings.CutPrefix(r.Prefix, object.UploadPrefix)
	switch lowestKey := max(r.Prefix, r.GetPosition()); {
	case object.IsHiddenKey(r.Prefix) && !isOfUploads: // The parts of one upload, or keys that are not routed.
		remaining.Start = interval.ComputeRoutingKey(r.Prefix)
		remaining.End = remaining.Start + object.KeySeparator
	case interval.IsHashed:
	case isOfUploads:
		remaining.Start, _, _ = strings.Cut(strings.TrimPrefix(lowestKey, object.UploadPrefix), object.KeySeparator)
		remaining.End = prefix + AfterPrefix
	default:
		remaining.Start, remaining.End = lowestKey, prefix+AfterPrefix
	}
	remaining.Start = max(remaining.Start, r.From)
	return remaining
}
