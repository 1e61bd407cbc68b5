package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/idmap"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// An accepted value (R7) is a hidden entry under object.FormatInstanceKey, whose version is its ballot. It has a feed row,
// pins its chunks and counts in the fingerprint like any other. Most last for a millisecond, so this table holds them in
// place of the index. See journal/designs/accepted-values-in-memory.md.

// acceptedOverheadBytes estimates the memory of an accepted value beyond its operation's variable fields.
const acceptedOverheadBytes = 400

// Accepted is the value that a source holds for the instance (Key, Base). Only its atomic fields change.
type Accepted struct {
	Key  string
	Base object.Version
	// AcceptedAt is when this process stored or loaded the value under its ballot.
	AcceptedAt time.Time
	// These belong to the acceptor, and are in memory only. IsVote and IsChosen last while the ballot stays the same.
	IsVote, IsChosen atomic.Bool
	RetryAge         atomic.Int64 // A time.Duration.
	row              operation
}

// GetSource returns the source that holds the value.
func (a *Accepted) GetSource() routing.SourceID { return a.row.Source }

// GetHiddenEntry returns the entry under the instance's key. It must not be modified.
func (a *Accepted) GetHiddenEntry() *object.Entry { return &a.row.Entry }

// GetEntry returns the entry that the value becomes if it is chosen.
func (a *Accepted) GetEntry() object.Entry {
	entry := a.row.Entry
	entry.Key, entry.Version = a.Key, a.Base.GetSuccessor()
	return entry
}

func (a *Accepted) getMemoryBytes() int64 {
	if a == nil {
		return 0
	}
	return acceptedOverheadBytes + a.row.getLogSize() - a.row.getBodySize()
}

func (o *operation) isAccepted() bool {
	return o.Kind == kindEntry && object.IsInstanceKey(o.Entry.Key)
}

// acceptedTable holds the accepted values of all sources.
type acceptedTable struct {
	sources   idmap.Map[routing.SourceID, acceptedSet] // Changed under the append lock.
	byteCount atomic.Int64                             // Of the published values.
	// unsaved are the published values that the index has only in its bundles, by sequence. Only the publisher uses it.
	unsaved map[uint64]*Accepted
}

// acceptedSet holds the accepted values of one source.
type acceptedSet struct {
	mutex    sync.Mutex
	keys     map[string]*acceptedKey // nil while it is empty.
	keyCount atomic.Int64            // Lets the reads of a source without accepted values skip the mutex.
}

// acceptedKey holds the values of one key, in ascending order of their bases. Its slices are immutable.
type acceptedKey struct {
	set *acceptedSet
	key string
	// Transactions see pending, and readers see published.
	pending, published []*Accepted
	unpublishedCount   int // Of the changes.
}

// acceptedChange replaces removed by added. One of them may be nil.
type acceptedChange struct {
	target         *acceptedKey
	before, after  []*Accepted
	removed, added *Accepted
	encoded        []byte // The operation of added.
}

// beginChange makes the change of (key, base) to added, which may be nil, visible to transactions.
func (t *acceptedTable) beginChange(source routing.SourceID, key string, base object.Version, added *Accepted) acceptedChange {
	set := t.sources.Load(source)
	if set == nil {
		set = new(acceptedSet)
		t.sources.Store(source, set)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	target := set.keys[key]
	if target == nil {
		if target = (&acceptedKey{set: set, key: key}); set.keys == nil {
			set.keys = map[string]*acceptedKey{}
		}
		set.keys[key] = target
		set.keyCount.Add(1)
	}
	change := acceptedChange{target: target, before: target.pending, added: added}
	index, isFound := searchBase(target.pending, base)
	lower, higher := target.pending[:index], target.pending[index:]
	if isFound {
		change.removed, higher = higher[0], higher[1:]
	}
	if target.unpublishedCount++; added == nil {
		change.after = slices.Concat(lower, higher)
	} else {
		change.after = slices.Concat(lower, []*Accepted{added}, higher)
	}
	target.pending = change.after
	return change
}

// endChange publishes change, or rolls it back.
func (t *acceptedTable) endChange(change *acceptedChange, isPublished bool) {
	target, set := change.target, change.target.set
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if isPublished {
		target.published = change.after
		t.byteCount.Add(change.added.getMemoryBytes() - change.removed.getMemoryBytes())
	} else {
		target.pending = change.before
	}
	if target.unpublishedCount--; target.unpublishedCount == 0 && len(target.published) == 0 {
		if delete(set.keys, target.key); set.keyCount.Add(-1) == 0 {
			set.keys = nil
		}
	}
}

// getKey returns a copy of the state of key.
func (t *acceptedTable) getKey(source routing.SourceID, key string) (state acceptedKey) {
	if set := t.sources.Load(source); set != nil && set.keyCount.Load() > 0 {
		set.mutex.Lock()
		if found := set.keys[key]; found != nil {
			state = *found
		}
		set.mutex.Unlock()
	}
	return state
}

// listValues returns the pending or the published values of source, in no particular order.
func (t *acceptedTable) listValues(source routing.SourceID, isPending bool) (values []*Accepted) {
	if set := t.sources.Load(source); set != nil && set.keyCount.Load() > 0 {
		set.mutex.Lock()
		defer set.mutex.Unlock()
		for _, state := range set.keys {
			if isPending {
				values = append(values, state.pending...)
			} else {
				values = append(values, state.published...)
			}
		}
	}
	return values
}

// lookupRow sets row to the pending or the published row of name, whose key is an instance key, if there is one.
func (t *acceptedTable) lookupRow(name entryName, row *operation, isPending bool) {
	key, base, _ := object.ParseInstanceKey(name.key)
	state := t.getKey(name.source, key)
	if !isPending {
		state.pending = state.published
	}
	if value := FindAccepted(state.pending, base); value != nil && value.row.Keyspace == name.keyspace {
		*row = value.row
	}
}

// findCurrentAccepted returns the published row of the accepted value o, or nil if a later operation has replaced o.
func (s *Store) findCurrentAccepted(o *operation) *operation {
	current := new(operation)
	if s.accepted.lookupRow(entryName{o.Source, o.Keyspace, o.Entry.Key}, current, false); !current.isSameRow(o) {
		return nil
	}
	return current
}

// removeEmptySets runs under the append lock.
func (t *acceptedTable) removeEmptySets() {
	for source, set := range t.sources.All {
		if set.keyCount.Load() == 0 {
			t.sources.Store(source, nil)
		}
	}
}

func searchBase(values []*Accepted, base object.Version) (index int, isFound bool) {
	return slices.BinarySearchFunc(values, base, func(value *Accepted, base object.Version) int { return value.Base.Compare(base) })
}

// FindAccepted returns the element of values, a result of GetAccepted, that has base, or nil.
func FindAccepted(values []*Accepted, base object.Version) *Accepted {
	if index, isFound := searchBase(values, base); isFound {
		return values[index]
	}
	return nil
}

// GetAccepted returns the durable accepted values of key, in ascending order of their bases. A value disappears only after
// the entry that supersedes it has become visible.
func (s *Store) GetAccepted(source routing.SourceID, key string) []*Accepted {
	return s.accepted.getKey(source, key).published
}

// IsAcceptedIntact reports whether no damage to the body of value is known.
func (s *Store) IsAcceptedIntact(value *Accepted) bool {
	hasDamage, err := hasDamagedChunk(&value.row.Entry, s.getSourceState(value.row.Source), s.getDurableValue)
	return !value.row.IsDamaged && !hasDamage && err == nil
}

// ListAccepted returns the durable accepted values of source, in no particular order.
func (s *Store) ListAccepted(source routing.SourceID) []*Accepted {
	return s.accepted.listValues(source, false)
}

// CountAcceptedKeys returns the number of keys of source that have an accepted value, durable or not.
func (s *Store) CountAcceptedKeys(source routing.SourceID) int64 {
	if set := s.accepted.sources.Load(source); set != nil {
		return set.keyCount.Load()
	}
	return 0
}

// GetAcceptedFill returns the memory of the durable accepted values as a fraction of its limit, which the acceptor enforces.
func (s *Store) GetAcceptedFill() float64 {
	return float64(s.accepted.byteCount.Load()) / float64(s.tuning.maxAcceptedBytes)
}

// ListAllAccepted is ListAccepted for all sources.
func (s *Store) ListAllAccepted() (values []*Accepted) {
	if s.accepted.byteCount.Load() > 0 {
		for source := range s.accepted.sources.All {
			values = append(values, s.ListAccepted(source)...)
		}
	}
	return values
}

// GetAccepted returns the accepted values of key, in ascending order of their bases.
func (t *Transaction) GetAccepted(source routing.SourceID, key string) []*Accepted {
	return t.store.accepted.getKey(source, key).pending
}

// ListAccepted returns the accepted values of source, in no particular order.
func (t *Transaction) ListAccepted(source routing.SourceID) []*Accepted {
	return t.store.accepted.listValues(source, true)
}

// setAccepted applies o, an accepted value whose encoding is encoded or its removal, to the table.
func (t *Transaction) setAccepted(o *operation, encoded []byte) {
	key, base, _ := object.ParseInstanceKey(o.Entry.Key)
	var added *Accepted
	if !o.isRemoval() {
		added = &Accepted{Key: key, Base: base, AcceptedAt: time.Now(), row: *o}
		if previous := FindAccepted(t.GetAccepted(o.Source, key), base); previous != nil && previous.row.Entry.Version == o.Entry.Version {
			added.AcceptedAt = previous.AcceptedAt
			added.IsVote.Store(previous.IsVote.Load())
			added.IsChosen.Store(previous.IsChosen.Load())
		}
	}
	change := t.store.accepted.beginChange(o.Source, key, base, added)
	change.encoded = encoded
	t.group.acceptedChanges = append(t.group.acceptedChanges, change)
	t.group.acceptedBytes += int64(len(encoded))
}

// dropAccepted removes the accepted values of a source whose keyspace is being dropped.
func (t *Transaction) dropAccepted(source routing.SourceID) {
	for _, value := range t.ListAccepted(source) {
		if t.addLiveBytes(&value.row, -1); value.row.IsDamaged {
			t.setRow(buildDamageKey(&value.row), nil)
		}
		t.setAccepted(new(t.buildRemoval(&value.row)), nil)
	}
}
