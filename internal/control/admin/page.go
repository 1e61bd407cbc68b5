package admin

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// maxPageBytes ends a page early, so that it fits a frame whatever its items hold.
const maxPageBytes = rpc.MaxFrameSize / 4

// selectPage returns the items of request, converted. It sorts items by getKey.
func selectPage[Item, Converted any](items []Item, request *adminapi.PageRequest, getKey func(Item) string, convert func(Item) Converted) *adminapi.Page[Converted] {
	items = slices.DeleteFunc(items, func(item Item) bool {
		return getKey(item) <= request.StartAfter || !strings.HasPrefix(getKey(item), request.Prefix)
	})
	slices.SortFunc(items, func(left, right Item) int { return strings.Compare(getKey(left), getKey(right)) })
	limit, page := request.Limit, &adminapi.Page[Converted]{Items: []Converted{}}
	if limit <= 0 || limit > adminapi.MaxPageSize {
		limit = adminapi.MaxPageSize
	}
	for index, byteCount := 0, 0; index < len(items); index++ {
		if index == limit || byteCount > maxPageBytes {
			page.NextStartAfter = getKey(items[index-1])
			break
		}
		converted := convert(items[index])
		encoded, _ := json.Marshal(converted) // The encoding of the reply reports an error.
		page.Items, byteCount = append(page.Items, converted), byteCount+len(encoded)
	}
	return page
}
