package archive

import (
	"context"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	minRowLimit  = 16
	maxPageBytes = rpc.MaxFrameSize / 2
)

// ListVersions returns one page of the versions of a bucket that has versioning. It scans heads, and then the archive
// rows that these admit (A6).
func (a Archive) ListVersions(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error) {
	from := request.ComputeRoutingKey(config.Interval)
	config = config.SelectQuorums(from)
	page, key := versionPage{limit: request.Limit, marksArchivedHeads: request.MarksArchivedHeads}, request.StartAfter
	if _, isGrouped := request.GetCommonPrefix(key); !request.AfterVersion.IsZero() && !isGrouped && key != "" &&
		strings.HasPrefix(key, request.Prefix) && config.GetIntervalFrom(from).ContainsKey(key) {
		head, err := a.ReadItem(ctx, config, key, true)
		if err == nil {
			page.rows = rowCursor{archive: a, config: config, prefix: object.FormatArchivePrefix(key), from: from}
			err = page.addVersions(ctx, wire.DescribeEntry(head.Entry, true), request.AfterVersion)
		}
		if err != nil {
			return nil, err
		}
	}
	reply := &wire.ListReply{End: config.GetIntervalFrom(from).End}
	if !page.isFull() {
		headRequest := *request
		headRequest.Limit -= min(len(page.items), request.Limit-1)
		var err error
		if reply, err = a.ListAtVersion(ctx, config, &headRequest); err != nil {
			return nil, err
		}
	}
	page.rows = rowCursor{archive: a, config: config, prefix: object.ArchivePrefix + object.EscapeKey(request.Prefix), from: from}
	for _, head := range reply.Items {
		if head.IsVersion() && head.VersionState.HasOlder { // Such a key usually takes two or more items of the page.
			page.rows.firstLimit = min(page.rows.firstLimit+1, request.Limit/2)
		}
	}
	for _, head := range reply.Items {
		if page.isFull() {
			break
		} else if !head.IsVersion() {
			page.addItem(head)
		} else if err := page.addVersions(ctx, head, object.Version{}); err != nil {
			return nil, err
		}
	}
	reply.Items, reply.IsTruncated = page.items[:min(len(page.items), request.Limit)], reply.IsTruncated || page.isFull()
	return reply, nil
}

type versionPage struct {
	limit, byteCount   int
	items              []wire.ListItem
	rows               rowCursor
	marksArchivedHeads bool
}

// isFull reports whether the page is truncated.
func (p *versionPage) isFull() bool { return len(p.items) > p.limit || p.byteCount > maxPageBytes }

func (p *versionPage) addItem(item wire.ListItem) {
	p.items, p.byteCount = append(p.items, item), p.byteCount+item.Msgsize()
}

// addVersions adds the versions of head's key that are older than before, or all if that is zero.
func (p *versionPage) addVersions(ctx context.Context, head wire.ListItem, before object.Version) error {
	state := head.VersionState
	if !state.HasVersion() {
		return nil
	}
	if before.IsZero() || state.ID.IsBelow(before) {
		if p.marksArchivedHeads {
			row, err := p.rows.findNextRow(ctx, object.FormatArchiveKey(head.Key, state.ID.GetSuccessor()))
			if err != nil {
				return err
			}
			head.IsArchived = row != nil && row.Key == object.FormatArchiveKey(head.Key, state.ID)
		}
		head.IsLatest, before = true, state.ID
		p.addItem(head)
	}
	for state.HasOlder && !p.isFull() {
		row, err := p.rows.findNoncurrent(ctx, head.Key, state, before)
		if err != nil || row == nil {
			return err
		}
		item := *row
		item.Key, before = head.Key, row.VersionState.ID
		p.addItem(item)
	}
	return nil
}

// rowCursor reads archive rows in ascending order. It serves only heads that were read before its first scan, so it misses
// none of their rows.
type rowCursor struct {
	archive      Archive
	config       *routing.Config
	prefix, from string
	firstLimit   int // The expected number of rows, until the first scan.

	rows        []wire.ListItem // The remainder of the last page.
	usedCount   int             // Of that page. Rows that no head needs do not count.
	isExhausted bool
}

// findNoncurrent returns the row of the newest noncurrent version of key that is older than before, or nil. It deletes
// the obsolete rows that it passes.
func (c *rowCursor) findNoncurrent(ctx context.Context, key string, head *object.VersionState, before object.Version) (*wire.ListItem, error) {
	for {
		row, err := c.findNextRow(ctx, object.FormatArchiveKey(key, before))
		if err != nil || row == nil {
			return nil, err
		}
		if before = row.VersionState.ID; row.Key != object.FormatArchiveKey(key, before) {
			return nil, nil
		}
		if c.usedCount++; head.IsNoncurrent(row.VersionState) {
			return row, nil
		} else if head.IsObsolete(row.VersionState) {
			_ = c.archive.removeRow(ctx, c.config, key, before) // That only frees space, and the next scan repeats it.
		}
	}
}

// findNextRow returns the first row after position, or nil.
func (c *rowCursor) findNextRow(ctx context.Context, position string) (*wire.ListItem, error) {
	for len(c.rows) > 0 && c.rows[0].Key <= position {
		c.rows = c.rows[1:]
	}
	if len(c.rows) == 0 && !c.isExhausted {
		page, err := c.archive.ListAtVersion(ctx, c.config, &wire.ListRequest{Prefix: c.prefix, StartAfter: position, From: c.from,
			Limit: min(max(4*c.usedCount, c.firstLimit, minRowLimit), wire.MaxListLimit/4), IncludeVersions: true})
		if err != nil {
			return nil, err
		}
		c.rows, c.usedCount, c.firstLimit, c.isExhausted = page.Items, 0, 0, !page.IsTruncated
	}
	if len(c.rows) == 0 {
		return nil, nil
	}
	return &c.rows[0], nil
}
