package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/cache"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// Compaction appends the current rows of a segment again, with their feed sequences, and deletes the segment. Only
// current state is ever appended, so the last operation on a key in log order is its state, and a rebuild needs no other
// ordering. The exception is a removal that is carried forward; see removal.go.

const (
	// A segment is compacted once its live fraction is below these limits.
	liveFractionLimit           = 0.5
	liveFractionLimitNearlyFull = 0.9
	liveFractionLimitFull       = 0.97 // Deletes are about to be refused.
	relocationBatchBytes        = 1 << 20
	// A deletion of segments flushes the index, and every fourth flush compacts it.
	segmentsPerIndexFlush = 16
	// Emptied segments may occupy the space that is left for uploads, divided by this.
	emptiedSpaceDivisor = 4
)

var errMetadataDamaged = errors.New("segment metadata is damaged")

func (u *segmentUsage) getLiveFraction() float64 {
	if u.isDamaged {
		return -1
	}
	return float64(u.liveBytes) / float64(max(u.totalBytes, 1))
}

func (s *Store) getLiveFractionLimit() float64 {
	switch budget := s.space.budget.Load(); {
	case s.checkFloor(ClassQuorum, 0) != nil:
		return liveFractionLimitFull
	case s.getAvailableBytes(budget) < 2*budget.reserveBytes: // Stopping at the reserve would leave uploads no space.
		return liveFractionLimitNearlyFull
	}
	return liveFractionLimit
}

// compactSegments compacts the segments with the least live data. If isIdle, that includes the active segment.
func (s *Store) compactSegments(ctx context.Context, isIdle bool) error {
	limit, active := s.getLiveFractionLimit(), s.usage.getEnd().GetSegment()
	candidates := s.usage.listSegments(func(usage *segmentUsage) bool {
		hasMuchGarbage := usage.totalBytes-usage.liveBytes >= s.options.SegmentBytes/16
		isEligible := usage.id < active || usage.isDamaged || isIdle && hasMuchGarbage
		return isEligible && usage.getLiveFraction() < limit || s.isErasureDue(usage)
	})
	slices.SortStableFunc(candidates, func(a, b segmentUsage) int { return cmp.Compare(a.getLiveFraction(), b.getLiveFraction()) })
	retained, err := s.listRetainedSegments(candidates)
	if err != nil {
		return err
	}
	var emptied []seglog.SegmentID
	for _, candidate := range candidates {
		if retained[candidate.id] {
			continue
		}
		// The limit falls as space returns. A relocation that cannot finish would only take space.
		if candidate.getLiveFraction() >= s.getLiveFractionLimit() && !s.isErasureDue(&candidate) || !s.hasRelocationSpace(&candidate) {
			continue
		}
		if err := s.relocateRows(ctx, candidate); err != nil {
			return errors.Join(fmt.Errorf("compact segment %d: %w", candidate.id, err), s.deleteSegments(emptied))
		}
		if retainedNow, err := s.listRetainedSegments([]segmentUsage{candidate}); err != nil {
			return errors.Join(err, s.deleteSegments(emptied))
		} else if retainedNow[candidate.id] {
			continue
		}
		if emptied = append(emptied, candidate.id); int64(len(emptied)) >= s.getMaxEmptiedCount() {
			if err := s.deleteSegments(emptied); err != nil {
				return err
			}
			emptied = nil
		}
	}
	return s.deleteSegments(emptied)
}

// getMaxEmptiedCount returns how many emptied segments may wait for their deletion. Their rows occupy the disk twice until then.
func (s *Store) getMaxEmptiedCount() int64 {
	return min(s.GetSpareBytes(ClassBody)/emptiedSpaceDivisor/s.options.SegmentBytes, segmentsPerIndexFlush)
}

func (s *Store) relocateRows(ctx context.Context, candidate segmentUsage) error {
	if err := s.sealSegment(candidate.id); err != nil {
		return err
	}
	relocator := &relocator{store: s, ctx: ctx, segment: candidate.id}
	err := errMetadataDamaged
	if !candidate.isDamaged {
		err = s.visitLoggedOperations(candidate.id, relocator.addIfCurrent)
	}
	if errors.Is(err, errMetadataDamaged) {
		s.options.Logger.Warn("rewriting a segment with damaged metadata from the index", "segment", candidate.id)
		err = s.visitIndexedRows(candidate.id, relocator.addRow)
	}
	if err == nil {
		err = s.scanOperations(buildTableKey(tableRemoval, candidate.id), relocator.addRow)
	}
	if err == nil {
		relocator.returningBytes = candidate.liveBytes
		if err = relocator.commitBatch(); err == nil { // The last batch may have been empty.
			s.space.returningBytes.Store(candidate.liveBytes)
		}
	}
	return err
}

// sealSegment returns once segment is sealed and all its frames are published.
func (s *Store) sealSegment(segment seglog.SegmentID) error {
	if s.usage.getEnd().GetSegment() > segment {
		return nil
	}
	return s.Update(func(t *Transaction) error {
		if t.group.header.Position.GetSegment() == segment {
			t.group.header.IsLast, t.group.needsFrame = true, true
		}
		return nil
	})
}

// visitLoggedOperations visits every readable operation in the published part of segment. It then returns
// errMetadataDamaged if there were others.
func (s *Store) visitLoggedOperations(segment seglog.SegmentID, visit func(*operation) error) error {
	position, end := seglog.NewPosition(segment, 0), min(s.usage.getEnd(), seglog.NewPosition(segment+1, 0))
	isDamaged, task := false, s.budget.StartTask(s.mayReclamationWait)
	defer task.EndSlice()
	for frame, err := range s.log.IterateFrames(position) {
		if seglog.IsDataLoss(err) || frame.Position >= end {
			break
		} else if err != nil {
			return err
		}
		isDamaged = isDamaged || frame.IsDamaged || frame.Position != position
		operations, err := decodeOperations(frame.Metadata)
		for index := 0; index < len(operations) && err == nil; index++ {
			task.YieldIfDue()
			err = visit(operations[index])
		}
		if err != nil {
			return err
		}
		position = frame.GetNextPosition()
	}
	if isDamaged || position < end {
		return errMetadataDamaged
	}
	return nil
}

// visitIndexedRows visits the current rows in segment by scanning the whole index.
func (s *Store) visitIndexedRows(segment seglog.SegmentID, visit func(*operation) error) error {
	visitInSegment := func(row *operation) error {
		if row.Position.GetSegment() != segment {
			return nil
		}
		return visit(row)
	}
	if err := s.scanOperations([]byte{tableRecord}, visitInSegment); err != nil {
		return err
	}
	return s.scanSourceRows(visitInSegment)
}

// deleteSegments deletes segments that hold no current row.
func (s *Store) deleteSegments(segments []seglog.SegmentID) error {
	defer s.space.returningBytes.Store(0)
	if len(segments) == 0 {
		return nil
	}
	err := s.Update(func(t *Transaction) error {
		t.putSegmentList(segments)
		t.group.needsFrame = true
		for _, segment := range segments {
			t.group.usageChanges = append(t.group.usageChanges, usageChange{segment: segment, isDeleted: true})
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The index must not fall back to a checkpoint in or before the segments.
	if err := s.beginRead(); err != nil {
		return err
	}
	defer s.endRead()
	err = s.flushIndex()
	for _, segment := range segments {
		if err == nil {
			err = s.runReclamationStep(func() error { return s.log.DeleteSegment(segment) })
		}
		if err != nil {
			// Removals are dropped on the assumption that the usage table lists every segment on disk.
			s.recordFailure(fmt.Errorf("delete segment %d: %w", segment, err))
			return err
		}
		s.counters.compactedSegmentCount.Add(1)
		delete(s.measuredSegments, segment)
	}
	s.sampleSpace()
	return nil
}

// relocator appends the rows of one segment again, in batches.
type relocator struct {
	store          *Store
	ctx            context.Context
	segment        seglog.SegmentID
	batch          []relocation
	batchBytes     int64
	returningBytes int64 // Set for the last batch.
}

type relocation struct {
	row       *operation
	body      []byte
	isDamaged bool // The body could not be read.
	// cacheToken, if set, precedes a lookup that found the entry to be current.
	cacheToken *cache.Token
}

// addIfCurrent adds the row of a logged operation, unless a later one has replaced it.
func (r *relocator) addIfCurrent(o *operation) error {
	s := r.store
	if o.isRemoval() || o.Kind != kindRecord && s.getSourceState(o.Source).keyspace != o.Keyspace {
		return nil
	}
	if o.isAccepted() {
		if current := s.findCurrentAccepted(o); current != nil {
			return r.addRow(current)
		}
		return nil
	}
	var cacheToken *cache.Token
	if o.Kind == kindEntry {
		cacheToken = new(s.getCacheToken(o))
	}
	current, err := s.getDurableRow(buildRowKey(o))
	if err != nil || !current.isSameRow(o) {
		return err
	}
	return r.addRelocation(current, cacheToken)
}

func (s *Store) getCacheToken(entry *operation) cache.Token {
	return s.entryCache.GetToken(entryName{keyspace: entry.Keyspace, key: entry.Entry.Key}.appendCacheKey(make([]byte, 0, 128)))
}

// getCurrentRow avoids a lookup under the append lock if no write to the entry's cache shard has ended since the first
// lookup. A write that has not ended is still in an unpublished group.
func (item *relocation) getCurrentRow(t *Transaction) (*operation, error) {
	row := item.row
	if item.cacheToken != nil && *item.cacheToken == t.store.getCacheToken(row) && t.getSourceState(row.Source).keyspace == row.Keyspace {
		if _, isChanged := t.getUnpublishedValue(buildRowKey(row)); !isChanged {
			return row, nil
		}
	}
	return t.getCurrentRow(row)
}

func (r *relocator) addRow(row *operation) error { return r.addRelocation(row, nil) }

func (r *relocator) addRelocation(row *operation, cacheToken *cache.Token) error {
	body, err := r.store.readBody(row, object.Range{}, nil)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	r.batch = append(r.batch, relocation{row: row, body: body, isDamaged: err != nil, cacheToken: cacheToken})
	limit := int64(relocationBatchBytes)
	if r.store.pacing.Load().interval > 0 && r.store.mayReclamationWait() {
		limit = pacedGroupBytes // Clients' writes share the frame, and wait for all of it.
	}
	if r.batchBytes += row.getLogSize(); r.batchBytes < limit && len(r.batch) < maintenanceBatchSize {
		return nil
	}
	return r.store.runReclamationStep(r.commitBatch)
}

func (r *relocator) commitBatch() error {
	if err := r.ctx.Err(); err != nil || len(r.batch) == 0 {
		return err
	}
	batch, batchBytes := r.batch, r.batchBytes
	r.batch, r.batchBytes = nil, 0
	return r.store.UpdateBulk(r.ctx, batchBytes, func(t *Transaction) error {
		t.AllowClass(ClassReclaim)
		for _, item := range batch {
			current, err := item.getCurrentRow(t)
			if err != nil {
				return err
			}
			switch moved := *item.row; {
			case moved.isRemoval():
				t.relocateRemoval(&moved, current)
			case !current.isSameRow(item.row):
			case item.isDamaged:
				t.appendDamaged(moved, current)
			default:
				t.appendOperation(&moved, item.body, current)
			}
		}
		r.store.space.returningBytes.Store(r.returningBytes)
		return nil
	})
}
