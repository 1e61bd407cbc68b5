package standby

import (
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// listedVersion is an item of a listing of versions, in the form in which both buckets must agree on it.
type listedVersion struct {
	item  wire.ListItem // Without its VersionState.
	state object.VersionState
}

// newListedVersion gives the objects of a bucket without versioning the form of null versions.
func newListedVersion(item wire.ListItem) listedVersion {
	item, _ = item.DescribeVersion()
	state := *item.VersionState
	item.VersionState = nil
	return listedVersion{item, state}
}

// precedes reports whether a listing has v before other. An item that only marks a position follows all versions of its key.
func (v *listedVersion) precedes(other *listedVersion) bool {
	return v.item.Key < other.item.Key || v.item.Key == other.item.Key && other.state.ID.IsBelow(v.state.ID)
}

// pageComparison is the result of comparePages.
type pageComparison struct {
	next         *dispatch.ListOptions // The position after the compared items, or nil if both listings have ended.
	versionCount int
	// differingKeys are those of the heads and archive rows of the versions that the pages do not agree on.
	differingKeys []string
}

// comparePages compares two pages of versions that start at the same position, as far as both reach.
func comparePages(pages ...*wire.ListReply) (comparison pageComparison) {
	var end *listedVersion
	for _, page := range pages {
		if !page.IsTruncated {
			continue
		} else if last := newListedVersion(page.Items[len(page.Items)-1]); end == nil || last.precedes(end) {
			end, comparison.next = &last, &dispatch.ListOptions{StartAfter: last.item.Key, AfterVersion: last.state.ID}
		}
	}
	pageCounts := make(map[listedVersion]int)
	for _, page := range pages {
		for _, item := range page.Items {
			if listed := newListedVersion(item); listed.state.HasVersion() && (end == nil || !end.precedes(&listed)) {
				pageCounts[listed]++
			}
		}
	}
	isDiffering := make(map[string]bool)
	for listed, pageCount := range pageCounts {
		if pageCount == len(pages) {
			continue
		}
		if isDiffering[listed.item.Key] = true; !listed.item.IsLatest {
			isDiffering[object.FormatArchiveKey(listed.item.Key, listed.state.ID)] = true
		}
	}
	comparison.versionCount, comparison.differingKeys = len(pageCounts), slices.Sorted(maps.Keys(isDiffering))
	return comparison
}
