package replica

import (
	"math"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	tombstonePageRows = 256
	// maxUnsyncedTombstones truncates a reply. The coordinator may have to write all of them back.
	maxUnsyncedTombstones = 1024
)

// tombstoneSearch finds the tombstones in a range of keys whose sequences are above afterSequence.
type tombstoneSearch struct {
	store         *storage.Store
	sourceID      routing.SourceID
	options       storage.ScanOptions
	lastKey       string
	afterSequence uint64

	indexPosition       string
	feedPosition        uint64
	indexRows, feedRows []wire.Row
}

// findUnsyncedTombstones answers request.TombstonesAfter in key order. Either the range's tombstones or the feed after the
// cursors may be long, so it reads both in turn until one ends.
func (r *Replica) findUnsyncedTombstones(sourceID routing.SourceID, options storage.ScanOptions, request *wire.ScanRequest) (rows []wire.Row, isTruncated bool, err error) {
	afterSequence := uint64(math.MaxUint64)
	for _, cursor := range request.TombstonesAfter {
		afterSequence = min(afterSequence, GetResumeSequence(cursor, sourceID, r.registry.identity))
	}
	options.Delimiter, options.Limit, options.IncludeTombstones, options.ExcludeLive = "", tombstonePageRows, true, true
	search := tombstoneSearch{store: r.registry.store, sourceID: sourceID, options: options, lastKey: request.LastKey,
		afterSequence: afterSequence, indexPosition: options.StartAfter, feedPosition: afterSequence}
	rows, err = search.findRows()
	return rows[:min(len(rows), maxUnsyncedTombstones)], len(rows) > maxUnsyncedTombstones, err
}

// findRows returns all rows in key order, or the first ones if those are more than maxUnsyncedTombstones.
func (s *tombstoneSearch) findRows() ([]wire.Row, error) {
	for {
		if isEnd, err := s.readIndexPage(); isEnd || err != nil || len(s.indexRows) > maxUnsyncedTombstones {
			return s.indexRows, err
		}
		if isEnd, err := s.readFeedPage(); isEnd || err != nil {
			slices.SortFunc(s.feedRows, func(a, b wire.Row) int { return strings.Compare(a.Key, b.Key) })
			return slices.CompactFunc(s.feedRows, func(a, b wire.Row) bool { return a.Key == b.Key }), err
		}
	}
}

func (s *tombstoneSearch) isPastEnd(key string) bool { return s.lastKey != "" && key > s.lastKey }

func (s *tombstoneSearch) readIndexPage() (isEnd bool, err error) {
	options := s.options
	options.StartAfter = s.indexPosition
	rows, isTruncated, err := s.store.Scan(s.sourceID, options)
	for _, row := range rows {
		if s.isPastEnd(row.Key) {
			return true, err
		}
		if s.indexPosition = row.Key; row.Sequence > s.afterSequence {
			s.indexRows = append(s.indexRows, row)
		}
	}
	return !isTruncated, err
}

func (s *tombstoneSearch) readFeedPage() (isEnd bool, err error) {
	page, err := s.store.ReadFeed(s.sourceID, s.feedPosition, tombstonePageRows)
	for _, row := range page.Rows {
		if s.feedPosition = row.Sequence; row.Size > 0 || !s.containsKey(row.Key) {
			continue
		}
		stored, err := s.store.GetEntry(s.sourceID, row.Key)
		if err != nil {
			return false, err
		}
		if stored.IsTombstone {
			s.feedRows = append(s.feedRows, wire.Row{ListItem: wire.ListItem{Key: row.Key, Version: stored.Version}, IsTombstone: true, Sequence: stored.Sequence})
		}
	}
	return page.IsEnd, err
}

func (s *tombstoneSearch) containsKey(key string) bool {
	options := &s.options
	_, isRouted := object.GetObjectKey(key)
	return key > options.StartAfter && !s.isPastEnd(key) && strings.HasPrefix(key, options.Prefix) &&
		object.IsHiddenKey(key) == object.IsHiddenKey(options.Prefix) && options.Interval.ContainsKey(key) && (isRouted || !options.ExcludeUnrouted)
}
