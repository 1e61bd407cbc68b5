package adminapi

import (
	"context"
	"time"
)

// firstPageSize applies to a client with a Timeout. So many bucket names cross a link of 35 KB/s in under 1 s.
const firstPageSize = 250

// PageRequest selects the items whose name or ID starts with Prefix and sorts after StartAfter.
type PageRequest struct {
	Prefix     string `json:"prefix,omitempty"`
	StartAfter string `json:"start_after,omitempty"`
	Limit      int    `json:"limit,omitempty"` // 0 or more than MaxPageSize means MaxPageSize.
}

// Page is one page of a listing.
type Page[Item any] struct {
	Items          []Item `json:"items"`
	NextStartAfter string `json:"next_start_after,omitempty"` // "" on the last page.
}

func listAllPages[Item any](ctx context.Context, client *Client, operation, prefix string) ([]Item, error) {
	items := []Item{}
	request := PageRequest{Prefix: prefix}
	if client.Timeout > 0 {
		request.Limit = firstPageSize
	}
	for {
		startedAt := time.Now()
		page, err := callOperation[Page[Item]](ctx, client, operation, request)
		if err != nil {
			return nil, err
		}
		// The pings of a client with a Timeout wait behind a page, so the next one must not take as long as they may.
		if time.Since(startedAt) < client.Timeout/(2*silenceDivisor) {
			request.Limit = min(2*request.Limit, MaxPageSize)
		}
		items = append(items, page.Items...)
		if request.StartAfter = page.NextStartAfter; request.StartAfter == "" {
			return items, nil
		}
	}
}
