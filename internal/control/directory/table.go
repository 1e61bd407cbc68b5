package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// record is the copy in memory of one entry of a Table.
type record struct {
	id      string
	version object.Version
	value   []byte // Nil if deleted.
	decoded atomic.Value

	modifiedAt int64
	writerID   uint64
}

// Table is a set of JSON records in the directory. The records that it returns are shared and must not be modified.
type Table[Record any] struct {
	directory *Directory
	name      string
}

// NewTable returns the table called name, which has no slash except at its end.
func NewTable[Record any](directory *Directory, name string) Table[Record] {
	return Table[Record]{directory, strings.TrimSuffix(name, "/") + "/"}
}

// Get returns a record from this node's copy.
func (t Table[Record]) Get(id string) (*Record, bool) { return t.decodeRecord(t.getStored(id)) }

func (t Table[Record]) getStored(id string) *record {
	t.directory.mutex.RLock()
	defer t.directory.mutex.RUnlock()
	return t.directory.tables[t.name][id]
}

func (t Table[Record]) decodeRecord(stored *record) (*Record, bool) {
	if stored == nil || stored.value == nil {
		return nil, false
	}
	if decoded, isDecoded := stored.decoded.Load().(*Record); isDecoded {
		return decoded, true
	}
	decoded := new(Record)
	if err := json.Unmarshal(stored.value, decoded); err != nil {
		t.directory.options.Logger.Error("directory record is malformed", "table", t.name, "id", stored.id)
		return nil, false
	}
	stored.decoded.Store(decoded)
	return decoded, true
}

// Lookup is Get, but confirms a miss with the system bucket, so that a new record is found at once. It returns nil if
// there is no record, and CodeUnavailable if it cannot tell.
func (t Table[Record]) Lookup(ctx context.Context, id string) (*Record, error) {
	if found, isFound := t.Get(id); isFound || object.ValidateKey(t.name+id) != nil {
		return found, nil
	}
	_, err := t.directory.readItem(ctx, t.name+id)
	stored := t.getStored(id)
	if err != nil && stored == nil { // A deletion in this node's copy is an answer too.
		return nil, wire.NewError(wire.CodeUnavailable, "node %s cannot look up a record in table %s: %v", t.directory.options.Caller.NodeID, t.name, err)
	}
	found, _ := t.decodeRecord(stored)
	return found, nil
}

// Read returns a record as a quorum of the system bucket holds it (R4), or nil if there is none.
func (t Table[Record]) Read(ctx context.Context, id string) (*Record, error) {
	if _, err := t.directory.readItem(ctx, t.name+id); err != nil {
		return nil, err
	}
	found, _ := t.Get(id)
	return found, nil
}

// List returns the records in this node's copy, ordered by ID.
func (t Table[Record]) List() []*Record {
	sorted := t.directory.sortRecords(t.name)
	records := make([]*Record, 0, len(sorted))
	for _, stored := range sorted {
		if found, isFound := t.decodeRecord(stored); isFound {
			records = append(records, found)
		}
	}
	return records
}

// sortRecords returns the records of table, ordered by ID. It sorts once per change of the table.
func (d *Directory) sortRecords(table string) []*record {
	d.mutex.RLock() // Excludes cacheItem, which deletes the result.
	defer d.mutex.RUnlock()
	cached, _ := d.sortedTables.Load(table)
	sorted, isCached := cached.([]*record)
	if !isCached {
		sorted = slices.SortedFunc(maps.Values(d.tables[table]), func(first, second *record) int { return strings.Compare(first.id, second.id) })
		d.sortedTables.Store(table, sorted)
	}
	return sorted
}

// Update atomically replaces a record with the result of update, which may run several times. update receives a private
// copy, or nil if there is no record, and returns nil to delete it.
func (t Table[Record]) Update(ctx context.Context, id string, update func(current *Record) (*Record, error)) error {
	return t.directory.updateItem(ctx, t.name+id, func(value []byte) ([]byte, error) {
		var current *Record
		if value != nil {
			if err := json.Unmarshal(value, &current); err != nil {
				return nil, fmt.Errorf("decode directory record %s%s: %w", t.name, id, err)
			}
		}
		next, err := update(current)
		if err != nil || next == nil {
			return nil, err
		}
		return json.Marshal(next)
	})
}

// serialTable holds, by table, the ID of the record whose change has last passed CheckSerially.
const serialTable = "serial/"

// CheckSerially runs check, which reads other records of this node's copy, for a change of the record id. It must be
// called by the update function of that change. The copy then reflects every other change that has passed its check, unless
// that change will fail and check again.
func (t Table[Record]) CheckSerially(ctx context.Context, id string, check func() error) error {
	d := t.directory
	return d.updateItem(ctx, serialTable+t.name, func(current []byte) ([]byte, error) {
		if previousID, _, _ := strings.Cut(string(current), "\n"); previousID != "" && previousID != id {
			if err := t.fenceCheckedChange(ctx, previousID); err != nil {
				return nil, err
			}
		}
		if err := d.Refresh(ctx); err != nil {
			return nil, err
		}
		return fmt.Appendf(nil, "%s\n%d", id, rand.Uint64()), check() // The nonce makes a repetition write too.
	})
}

// fenceCheckedChange rewrites the record id, whose change has last passed CheckSerially. After a forced recovery, that
// write would sort above a lost deletion of the record.
func (t Table[Record]) fenceCheckedChange(ctx context.Context, id string) error {
	d := t.directory
	if system := d.GetSystemConfig(); system.WasForced() {
		if NewTable[struct{}](d, serialTable).getStored(t.name).version.GetEpoch() < system.Epoch {
			return nil // The new epoch refuses the token of that change (R7).
		}
		if current, err := d.readItem(ctx, t.name+id); err != nil {
			return err
		} else if t.name == keyTable && current.Entry.IsLive() && current.Entry.Version.GetEpoch() < system.Epoch {
			if err := d.CheckRestored(ctx, "a revocation of access key "+id); err != nil {
				return err
			}
		}
	}
	return d.rewriteItem(ctx, t.name+id)
}

// countNodes includes removed nodes.
func (d *Directory) countNodes() int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return len(d.tables[nodeTable])
}
