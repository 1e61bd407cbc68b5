package storage

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ScanOptions select the rows of Scan.
type ScanOptions struct {
	Prefix, StartAfter string
	// Delimiter, if set, limits the rows of each common prefix to those up to its first live key after StartAfter.
	Delimiter         string
	Limit             int // 0 or less means no limit.
	IncludeTombstones bool
	ExcludeLive       bool // Only with IncludeTombstones.
	IncludeHidden     bool // Otherwise hidden keys are included only if Prefix is hidden.
	// Interval limits the rows by their routing keys. Keys that are not routed pass unless ExcludeUnrouted is set (R15).
	Interval        routing.Interval
	ExcludeUnrouted bool
	ExcludedKeys    []wire.DeletedKey // In ascending order.
	IsBackground    bool              // No client waits for the scan.
	// IncludeVersions adds each row's VersionState, and reports delete markers as live rows. The page ends with a tombstone
	// once it has passed maxSkippedTombstones others.
	IncludeVersions bool
}

// maxSkippedTombstones bounds the duration of a scan for delete markers.
const maxSkippedTombstones = 1 << 14

// isExcluded reports whether ExcludedKeys has key with version or a higher one.
func (o *ScanOptions) isExcluded(key string, version object.Version) bool {
	index, isFound := slices.BinarySearchFunc(o.ExcludedKeys, key, func(deleted wire.DeletedKey, key string) int { return strings.Compare(deleted.Key, key) })
	return isFound && !o.ExcludedKeys[index].Version.IsBelow(version)
}

// getBounds returns the index keys of the scan in one subtable. The range is empty unless lower is below upper.
func (o *ScanOptions) getBounds(keyspace uint64, subtable byte) (lower, upper []byte) {
	lowestKey := max(o.Prefix, o.StartAfter+"\x00")
	if !o.Interval.IsHashed { // Hidden keys sort after every start.
		lowestKey = max(lowestKey, o.Interval.Start)
	}
	lower = buildKeyspaceKey(keyspace, subtable, lowestKey)
	if o.Prefix == "" && !o.IncludeHidden {
		return lower, buildKeyspaceKey(keyspace, subtable, object.HiddenPrefix)
	}
	return lower, computePrefixEnd(buildKeyspaceKey(keyspace, subtable, o.Prefix))
}

// getCommonPrefix returns key up to and including the first Delimiter after Prefix, or "".
func (o *ScanOptions) getCommonPrefix(key string) string {
	if index := strings.Index(key[len(o.Prefix):], o.Delimiter); o.Delimiter != "" && index >= 0 {
		return key[:len(o.Prefix)+index+len(o.Delimiter)]
	}
	return ""
}

// Scan returns durable entries of source in key order, from one consistent view. Accepted values are read before the others.
func (s *Store) Scan(source routing.SourceID, options ScanOptions) (rows []wire.Row, isTruncated bool, err error) {
	accepted, err := s.scanAccepted(source, &options)
	if err != nil {
		return nil, false, err
	}
	if rows, isTruncated, err = s.scanIndex(source, options); err != nil || len(accepted) == 0 {
		return rows, isTruncated, err
	}
	rows = append(rows, accepted...)
	slices.SortFunc(rows, func(a, b wire.Row) int { return strings.Compare(a.Key, b.Key) })
	if options.Limit > 0 && len(rows) > options.Limit {
		return rows[:options.Limit], true, nil
	}
	return rows, false, nil
}

// scanAccepted returns the hidden entries of the accepted values that options select, in no particular order.
func (s *Store) scanAccepted(source routing.SourceID, options *ScanOptions) (rows []wire.Row, err error) {
	if !options.IncludeHidden && !object.IsHiddenKey(options.Prefix) {
		return nil, nil
	} else if length := min(len(options.Prefix), object.NamespaceLength); options.Prefix[:length] != object.InstancePrefix[:length] {
		return nil, nil
	}
	for _, value := range s.ListAccepted(source) {
		entry := &value.row.Entry
		_, isRouted := object.GetObjectKey(entry.Key)
		if !strings.HasPrefix(entry.Key, options.Prefix) || entry.Key <= options.StartAfter || !options.Interval.ContainsKey(entry.Key) ||
			options.ExcludeUnrouted && !isRouted || entry.IsTombstone && !options.IncludeTombstones || !entry.IsTombstone && options.ExcludeLive {
			continue
		}
		stored, err := buildStored(&value.row, "", s.getSourceState(source), s.getDurableValue)
		if err != nil {
			return nil, err
		}
		rows = append(rows, buildRow(&stored, false))
	}
	return rows, nil
}

func (s *Store) scanIndex(source routing.SourceID, options ScanOptions) (rows []wire.Row, isTruncated bool, err error) {
	if err := s.beginRead(); err != nil {
		return nil, false, err
	}
	defer s.endRead()
	live, state, err := s.viewSource(source)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, live.Close()) }()
	lower, upper := options.getBounds(state.keyspace, subtableLive)
	if state.keyspace == 0 || bytes.Compare(lower, upper) >= 0 {
		return nil, false, nil
	}
	live.upper = upper
	if options.ExcludeLive {
		lower = upper
	}
	live.seekForward(lower)
	scanner := entryScanner{store: s, options: &options, state: state, iterators: []*skippingIterator{&live}}
	if options.IncludeTombstones || options.IncludeVersions && !object.IsHiddenKey(options.Prefix) {
		lower, upper := options.getBounds(state.keyspace, subtableTombstone)
		clone, cloneErr := live.Clone(pebble.CloneOptions{})
		if cloneErr != nil {
			return nil, false, cloneErr
		}
		defer func() { err = errors.Join(err, clone.Close()) }()
		tombstones := &skippingIterator{Iterator: clone, upper: upper}
		tombstones.seekForward(lower)
		scanner.iterators = append(scanner.iterators, tombstones)
	}
	return scanner.collectRows()
}

// viewSource returns an iterator, and a state of source that has the keyspace of the iterator's snapshot.
func (s *Store) viewSource(source routing.SourceID) (skippingIterator, *sourceState, error) {
	for {
		keyspace := s.getSourceState(source).keyspace
		iterator, err := s.emptyRanges.openIterator(s.index)
		if state := s.getSourceState(source); err != nil || state.keyspace == keyspace {
			return iterator, state, err
		}
		if err := iterator.Close(); err != nil {
			return iterator, nil, err
		}
	}
}

// entryScanner merges the live subtable and, optionally, the tombstone subtable. Closing the iterators reports their
// errors.
type entryScanner struct {
	store     *Store
	options   *ScanOptions
	state     *sourceState
	iterators []*skippingIterator
	stepCount int
	lastKey   string
}

func (e *entryScanner) collectRows() (rows []wire.Row, isTruncated bool, err error) {
	rows = make([]wire.Row, 0, max(min(int64(e.options.Limit), e.state.ObjectCount, 1024), 0))
	var decoded operation // Reused, with its slices.
	skippedCount := 0
	var task background.Task
	if e.options.IsBackground {
		task = e.store.budget.StartTask(nil)
		defer task.EndSlice()
	}
	for iterator := e.selectIterator(); iterator != nil; iterator = e.selectIterator() {
		if task.YieldIfDue(); e.skipExcludedRow(iterator) {
			continue
		}
		e.reportSlowStep(e.iterators[0])
		if e.options.Limit > 0 && len(rows) == e.options.Limit {
			return rows, true, nil
		}
		if _, err := decoded.UnmarshalMsg(iterator.Value()); err != nil {
			return nil, false, err
		}
		stored, err := buildStored(&decoded, "", e.state, e.store.getDurableValue)
		if err != nil {
			return nil, false, err
		}
		if e.options.isExcluded(stored.Key, stored.Version) {
			iterator.stepForward()
			continue
		}
		row := buildRow(&stored, e.options.IncludeVersions)
		if row.IsTombstone && e.options.IncludeVersions {
			if skippedCount++; skippedCount > maxSkippedTombstones {
				return append(rows, row), true, nil
			}
			iterator.stepForward()
			continue
		}
		rows, e.lastKey = append(rows, row), stored.Key
		if prefix := e.options.getCommonPrefix(stored.Key); prefix != "" && !row.IsTombstone {
			e.skipPrefix(prefix)
		} else {
			iterator.stepForward()
		}
	}
	e.reportSlowStep(e.iterators[0])
	return rows, false, nil
}

// skipExcludedRow advances iterator if the options exclude its row by the routing key.
func (e *entryScanner) skipExcludedRow(iterator *skippingIterator) (isSkipped bool) {
	interval := e.options.Interval
	if interval.IsWhole() && !e.options.ExcludeUnrouted {
		return false
	}
	key := string(iterator.Key()[keyspacePrefixLength:])
	switch _, isRouted := object.GetObjectKey(key); {
	case interval.ContainsKey(key) && (isRouted || !e.options.ExcludeUnrouted):
		return false
	case interval.IsHashed || object.IsHiddenKey(key):
		iterator.stepForward()
	default: // The key is past the end, and so are all further object keys.
		iterator.skipTo(buildKeyspaceKey(e.state.keyspace, iterator.Key()[subtableOffset], object.HiddenPrefix))
	}
	return true
}

// reportSlowStep requests a probe if live has crossed many deleted keys since the last call, as it does after a restart.
func (e *entryScanner) reportSlowStep(live *skippingIterator) {
	previousCount := e.stepCount
	if e.stepCount = live.countSteps(); e.stepCount-previousCount < minEmptyRangeSteps {
		return
	}
	if live.Valid() {
		e.store.emptyRanges.requestProbe(live.Key())
	} else {
		e.store.emptyRanges.requestProbe(buildKeyspaceKey(e.state.keyspace, subtableLive, max(e.options.Prefix, e.options.StartAfter, e.lastKey)+"\x00"))
	}
}

// selectIterator returns the iterator with the lowest key, or nil at the end.
func (e *entryScanner) selectIterator() (selected *skippingIterator) {
	for _, iterator := range e.iterators {
		if iterator.Valid() && (selected == nil ||
			bytes.Compare(iterator.Key()[keyspacePrefixLength:], selected.Key()[keyspacePrefixLength:]) < 0) {
			selected = iterator
		}
	}
	return selected
}

func (e *entryScanner) skipPrefix(prefix string) {
	for _, iterator := range e.iterators {
		if iterator.Valid() {
			iterator.skipTo(computePrefixEnd(buildKeyspaceKey(e.state.keyspace, iterator.Key()[subtableOffset], prefix)))
		}
	}
}

func buildRow(stored *Stored, includeVersions bool) wire.Row {
	item := wire.DescribeEntry(&stored.Entry, includeVersions)
	return wire.Row{
		ListItem: item, Checksum: stored.Checksum, IsTombstone: stored.IsTombstone && !item.IsVersion(), IsDamaged: stored.IsDamaged,
		Sequence: stored.Sequence,
	}
}
