package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// FeedRow is the latest change of one key or chunk.
type FeedRow struct {
	Sequence uint64
	Key      string
	Version  object.Version
	Chunk    object.ChunkID // Set if Key is empty.
	Size     int64          // Bytes of the inline body or the chunk.
}

// GetLastSequence returns the sequence of the node's newest feed row. A transaction's rows have consecutive sequences.
func (t *Transaction) GetLastSequence() uint64 { return t.group.header.Sequence }

// FeedPage is a part of a source's feed, from one consistent view.
type FeedPage struct {
	Rows  []FeedRow
	IsEnd bool   // The view has no row after the last of Rows.
	Head  uint64 // The last sequence assigned to the source in the view.
}

// A feed value is the version, the inline size and the key. The version of a chunk is zero.
const feedKeyOffset = 28

func appendFeedRow(encoded []byte, o *operation) []byte {
	size := o.Entry.Size
	if !o.Entry.IsInline() {
		size = 0
	}
	for _, word := range [...]uint64{o.Entry.Version.Timestamp, o.Entry.Version.OperationID, o.Entry.Version.CASCount} {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	return append(binary.LittleEndian.AppendUint32(encoded, uint32(size)), o.Entry.Key...)
}

func decodeFeedRow(key, value []byte) FeedRow {
	row := FeedRow{
		Sequence: parseFeedKey(key),
		Key:      string(value[feedKeyOffset:]),
		Version:  object.Version{Timestamp: decodeWord(value, 0), OperationID: decodeWord(value, 1), CASCount: decodeWord(value, 2)},
		Size:     int64(binary.LittleEndian.Uint32(value[feedKeyOffset-4:])),
	}
	if row.Version.IsZero() {
		row.Key, row.Chunk = "", decodeChunkID(row.Key)
	}
	return row
}

// ReadFeed returns up to limit rows of source whose sequences are above afterSequence, in ascending order. Sequences
// are node-wide and never reused while the log is intact.
func (s *Store) ReadFeed(source routing.SourceID, afterSequence uint64, limit int) (page FeedPage, err error) {
	if limit <= 0 {
		return page, fmt.Errorf("feed limit is %d, expected at least 1", limit)
	}
	if err := s.beginRead(); err != nil {
		return page, err
	}
	defer s.endRead()
	head, iterator, deferred, err := s.viewFeed(source, afterSequence)
	if page.Head = head; iterator != nil {
		task := s.budget.StartTask(nil)
		defer task.EndSlice()
		err = errors.Join(visitRows(iterator, func(key, value []byte) error {
			task.YieldIfDue()
			if page.Rows = append(page.Rows, decodeFeedRow(key, value)); len(page.Rows) > limit {
				return errStopScan
			}
			return nil
		}), iterator.Close())
	}
	if len(deferred) > 0 {
		page.Rows = append(page.Rows, deferred...)
		slices.SortFunc(page.Rows, func(a, b FeedRow) int { return cmp.Compare(a.Sequence, b.Sequence) })
		page.Rows = slices.Compact(page.Rows) // Marking an entry as damaged writes its feed row again.
	}
	page.Rows, page.IsEnd = page.Rows[:min(len(page.Rows), limit)], len(page.Rows) <= limit
	return page, err
}

// viewFeed returns the feed of source above afterSequence as of one batch: an iterator of the rows in the index, and the
// deferred ones with those of accepted values. Both are nil if head is not above afterSequence.
func (s *Store) viewFeed(source routing.SourceID, afterSequence uint64) (head uint64, iterator *pebble.Iterator, deferred []FeedRow, err error) {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	state := s.getSourceState(source)
	if afterSequence >= state.Head {
		return state.Head, nil, nil, nil
	}
	iterator, err = s.index.NewIter(&pebble.IterOptions{
		LowerBound: buildFeedKey(state.keyspace, afterSequence+1), UpperBound: buildFeedKey(state.keyspace, math.MaxUint64)})
	deferred = s.deferred.listFeedRows(state.keyspace, afterSequence)
	for _, value := range s.ListAccepted(source) {
		if row := &value.row; row.Sequence > afterSequence {
			deferred = append(deferred, decodeFeedRow(buildFeedKey(row.Keyspace, row.Sequence), appendFeedRow(nil, row)))
		}
	}
	return state.Head, iterator, deferred, err
}
