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
	case strings.HasPrefix(r.Prefix, object.ArchivePrefix): // Only From routes these.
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

// DescribeEntry returns the item that lists entry.
func DescribeEntry(entry *object.Entry, includeVersions bool) ListItem {
	item := ListItem{Key: entry.Key, Version: entry.Version, Size: entry.Size, MD5: entry.MD5, PartCount: entry.PartCount, ModifiedAt: entry.ModifiedAt}
	if includeVersions {
		item.VersionState = new(entry.GetVersionState())
		item.VersionState.Tags = ""
	}
	return item
}

// IsVersion reports whether the item is a version or a delete marker of a bucket with versioning.
func (i *ListItem) IsVersion() bool { return i.VersionState != nil && i.VersionState.HasVersion() }

// GetVersionID returns the ListRequest.AfterVersion of the page after the item.
func (i *ListItem) GetVersionID() (id object.Version) {
	if i.VersionState != nil {
		id = i.VersionState.ID
	}
	return id
}

// DescribeVersion returns an item of a listing with IncludeVersions, with its VersionState even if the bucket has no
// versioning. isVersion is false for a common prefix, and for an item that only marks a position.
func (i ListItem) DescribeVersion() (_ ListItem, isVersion bool) {
	if i.VersionState == nil && !i.IsPrefix {
		i.VersionState, i.IsLatest = &object.VersionState{ID: i.Version, CreatedAt: object.ComputeReportedTime(i.Version, i.ModifiedAt), IsNull: true}, true
	}
	return i, i.IsVersion()
}
