package directory

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple mirrorRecord
//msgp:ignore mirror

const (
	mirrorRecordKey = "directory-mirror"
	loadPageRows    = 4096
)

// mirrorRecord is the durable state of the mirror, apart from its entries.
type mirrorRecord struct {
	SystemConfig *routing.Config
	DamageCount  uint64
	Cursors      []wire.Cursor
	RelayCursor  wire.Cursor // Without it, each follower would fetch the whole directory after a power cut.
}

// mirror is this node's copy on disk of the system bucket, and the replication.Sink that fills it. It never votes.
type mirror struct {
	directory *Directory
	store     *storage.Store
	hasDamage bool // loadEntries has found a damaged entry.

	mutex       sync.Mutex
	cursors     []wire.Cursor
	relayCursor wire.Cursor
	savedValue  string
	pulledAt    time.Time // When a page of a source's feed was last applied.
}

func (m *mirror) loadEntries() error {
	var saved mirrorRecord
	err := m.store.ScanRecords(mirrorRecordKey, func(_ string, value []byte) error {
		_, err := saved.UnmarshalMsg(value)
		return err
	})
	if err != nil {
		return err
	}
	if saved.SystemConfig != nil {
		m.directory.AdvanceConfig(saved.SystemConfig)
	}
	if saved.DamageCount == m.store.GetIdentity().DamageCount {
		m.cursors, m.relayCursor = saved.Cursors, saved.RelayCursor
	}
	options := storage.ScanOptions{Limit: loadPageRows, IncludeTombstones: true}
	for isTruncated := true; isTruncated; {
		var rows []wire.Row
		if rows, isTruncated, err = m.store.Scan(routing.MirrorSourceID, options); err != nil {
			return err
		}
		keys := make([]string, len(rows))
		for index, row := range rows {
			keys[index], options.StartAfter = row.Key, row.Key
		}
		if err := m.loadKeys(keys); err != nil {
			return err
		}
	}
	return nil
}

func (m *mirror) loadKeys(keys []string) error {
	for len(keys) > 0 {
		entries, bodies, err := m.store.ReadEntries(routing.MirrorSourceID, keys, relayPageBytes)
		if err != nil {
			return err
		}
		for index := range entries {
			if entries[index].IsDamaged {
				m.cursors, m.relayCursor, m.hasDamage = nil, wire.Cursor{}, true // The feeds deliver the entry again.
			} else if _, err := m.directory.cacheItem(replica.Item{Entry: &entries[index].Entry, Body: bodies[index]}); err != nil {
				return err
			}
		}
		keys = keys[len(entries):]
	}
	return nil
}

// saveCursors persists the cursors and the system config, if they have changed.
func (m *mirror) saveCursors() error {
	m.mutex.Lock()
	value := wire.Encode(&mirrorRecord{m.directory.GetSystemConfig(), m.store.GetIdentity().DamageCount, m.cursors, m.relayCursor})
	isChanged := string(value) != m.savedValue
	m.mutex.Unlock()
	if !isChanged {
		return nil
	}
	return m.store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(mirrorRecordKey, value)
		transaction.OnCommit(func() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.savedValue = string(value)
		})
		return nil
	})
}

func (m *mirror) IsLacking(row *wire.FeedRow) (bool, error) {
	if row.Key == "" || object.IsHiddenKey(row.Key) {
		return false, nil
	}
	held, err := m.store.GetEntry(routing.MirrorSourceID, row.Key)
	return replica.NeedsVersion(&held, row.Version), err
}

func (m *mirror) Apply(_ uint64, items ...replica.Item) error {
	if err := m.directory.applyItems(items...); err != nil {
		return err
	}
	return m.store.Update(func(transaction *storage.Transaction) error {
		transaction.AllowClass(storage.ClassControl)
		for _, item := range items {
			if _, err := transaction.PutEntry(routing.MirrorSourceID, item.Entry, item.Body); err != nil {
				return err
			}
		}
		return nil
	})
}

func (*mirror) ApplyChunk(uint64, object.ChunkID, uint32, []byte, time.Duration) error {
	return errors.New("the system bucket holds inline entries only")
}

func (*mirror) RenewBlobs(uint64, []object.BlobID) ([]object.BlobID, error) { return nil, nil }

func (m *mirror) GetCursor(peerID routing.SourceID) wire.Cursor {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return wire.FindCursor(m.cursors, peerID)
}

func (m *mirror) SetCursor(config *routing.Config, cursor wire.Cursor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pulledAt = time.Now(); !slices.Contains(m.cursors, cursor) {
		m.cursors = wire.ReplaceCursor(m.cursors, config, cursor)
	}
}

// adoptCursors stores each of cursors that is not behind this mirror's own. The entries that they cover must be durable.
func (m *mirror) adoptCursors(config *routing.Config, cursors []wire.Cursor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, cursor := range cursors {
		if own := wire.FindCursor(m.cursors, cursor.SourceID); own.Incarnation != cursor.Incarnation || own.Sequence < cursor.Sequence {
			m.cursors = wire.ReplaceCursor(m.cursors, config, cursor)
		}
	}
}

func (m *mirror) getRelayCursor() wire.Cursor {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.relayCursor
}

// setRelayCursor requires that the entries which cursor covers are durable.
func (m *mirror) setRelayCursor(cursor wire.Cursor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.relayCursor = cursor
}

func (m *mirror) getSourceProgress() (cursors []wire.Cursor, pulledAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.cursors, m.pulledAt
}

// getIntactFingerprint returns zero if an entry may be damaged, because the fingerprint also counts such an entry.
func (m *mirror) getIntactFingerprint() [2]uint64 {
	if m.hasDamage {
		return [2]uint64{}
	}
	return m.GetSummary().Fingerprint
}

func (m *mirror) GetSummary() storage.Summary { return m.store.GetSummary(routing.MirrorSourceID) }

// applyItems advances the copy in memory, and installs the configs that concern this node. That is how a node with an
// empty or old disk learns of its buckets.
func (d *Directory) applyItems(items ...replica.Item) error {
	var configs []*routing.Config
	for _, item := range items {
		config, err := d.cacheItem(item)
		if err != nil {
			return err
		}
		if config != nil {
			configs = append(configs, config)
		}
	}
	return d.options.Replicas.Install(configs...)
}

// cacheItem advances the copy in memory. If item holds a config, it returns the newest known config of that bucket.
func (d *Directory) cacheItem(item replica.Item) (*routing.Config, error) {
	entry := item.Entry
	if entry.Version.IsZero() {
		return nil, nil
	}
	tableLength := strings.IndexByte(entry.Key, '/') + 1
	table, id := entry.Key[:tableLength], entry.Key[tableLength:]
	if (table == nameTable || table == configTable) && !entry.IsTombstone {
		config, err := decodeConfig(item.Body)
		if err != nil {
			return nil, err
		}
		if local := d.options.Replicas.GetReplica(config.PartitionID); local != nil {
			if installed := local.GetConfig(); installed.IsEqual(config) {
				config = installed // Configs are immutable, so one allocation serves both.
			} else if table == configTable && installed.Version == config.Version && !installed.IsView() {
				d.options.Logger.Error("the directory records another config of an installed version; this node keeps its own",
					"installed", installed.String(), "recorded", config.String())
			}
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.advanceConfig(config, config.Version)
		return d.loadConfig(config.PartitionID).config, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDroppedIntent(table, id, entry.Version.Timestamp) {
		return nil, nil
	}
	if d.tables[table] == nil {
		d.tables[table] = map[string]*record{}
	}
	if held := d.tables[table][id]; held == nil || held.version.IsBelow(entry.Version) {
		d.sortedTables.Delete(table)
		stored := &record{id: id, version: entry.Version, modifiedAt: entry.ModifiedAt, writerID: entry.WriterID}
		if entry.IsLive() {
			stored.value = slices.Clone(item.Body)
		}
		if table == restorationTable && id == keySuspensionID {
			d.keys.suspensionEpoch.Store(entry.Version.Timestamp)
		}
		if d.tables[table][id] = stored; table == nodeTable {
			d.nodeChangeCount.Add(1)
			if node, isFound := d.Nodes.decodeRecord(stored); isFound {
				d.options.Caller.Addresses.AddClaims(addressbook.Claim{NodeID: node.NodeID, Address: node.Address, Generation: node.AddressGeneration})
			}
		}
	}
	return nil, nil
}
