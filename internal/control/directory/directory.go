// Package directory is the cluster directory: bucket names, the latest config of each bucket, nodes and access keys.
// They live in the system bucket. Every node follows its feed, in a large cluster through a relay, and keeps a copy on
// disk and in memory, so lookups are local and the data path works while the system bucket is down.
package directory

import (
	"context"
	"crypto/md5"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Keys in the system bucket have the form table + ID, where the table ends in the first slash.
const (
	nameTable   = "name/"                 // The first config of the newest bucket with that name (R13).
	configTable = routing.ConfigKeyPrefix // A bucket's latest recorded config. The entry's timestamp is the config's version.
	nodeTable   = "node/"
	keyTable    = "key/"
)

// Options are the parts of a node that the directory uses.
type Options struct {
	Seeds             []string
	Store             *storage.Store
	Replicas          *replica.Registry
	Caller            *peer.Caller
	Coordinator       *coordinator.Coordinator
	Puller            *replication.Puller
	Clock             clock.Clock
	Logger            *slog.Logger
	BucketIDKey       []byte   // The same on every node, except while the cluster secret rotates.
	OtherBucketIDKeys [][]byte // Those that other nodes may use then.
}

// Directory is one node's access to the directory. Methods without a context read the node's copy.
type Directory struct {
	Nodes      Table[NodeRecord]
	AccessKeys Table[AccessKey]
	// OnStateChange receives each partition that lacks the state of its root (R17), or is superseded. It is set before Run, and must neither
	// block nor use the Directory.
	OnStateChange func(routing.PartitionID)

	options       Options
	mirror        *mirror
	restoration   restoration
	announcements announcements

	mutex    sync.RWMutex
	configs  map[routing.PartitionID]knownConfig
	children map[routing.PartitionID]routing.PartitionMap[routing.PartitionID] // The partitions other than the root, by its ID.
	names    map[string]*routing.Config                                        // Of roots. The last by routing.CompareBuckets is current.
	tables   map[string]map[string]*record
	// shardedNames holds the keys of names, by wire.GetNameShard.
	shardedNames   [wire.NameShardCount][]string
	packedConfigs  map[routing.PartitionID]routing.PackedConfig // See deleted.go.
	packedNames    map[string]routing.PackedConfig
	livePartitions atomic.Pointer[[]*routing.Config] // The result of ListPartitions, until advanceConfig runs.

	nameChecks      sync.Map      // Of the result of CheckName, by partition ID.
	sortedTables    sync.Map      // Of []*record, by table.
	nodeChangeCount atomic.Uint64 // Rises with each change of Nodes.
	hasRelay        atomic.Bool
	startup         startup
	contacts        addressbook.ContactLimiter
	keys            keyConfirmations

	refreshLock      chan struct{}
	refreshTicket    atomic.Uint64
	refreshedThrough uint64 // The last ticket that a finished refresh covers. Guarded by refreshLock.
	systemConfigSet  chan struct{}
	refusingNodes    chan string // The addresses for RequestDiscovery.
}

type knownConfig struct {
	config          *routing.Config
	recordedVersion uint64 // The highest version seen in the system bucket.
}

// Open loads this node's copy of the directory.
func Open(options Options) (*Directory, error) {
	d := &Directory{options: options, configs: map[routing.PartitionID]knownConfig{}, names: map[string]*routing.Config{},
		packedConfigs: map[routing.PartitionID]routing.PackedConfig{}, packedNames: map[string]routing.PackedConfig{},
		children: map[routing.PartitionID]routing.PartitionMap[routing.PartitionID]{}, OnStateChange: func(routing.PartitionID) {},
		tables: map[string]map[string]*record{}, refreshLock: make(chan struct{}, 1), systemConfigSet: make(chan struct{}, 1),
		refusingNodes: make(chan string, discoverySampleSize)}
	d.Nodes, d.AccessKeys = NewTable[NodeRecord](d, nodeTable), NewTable[AccessKey](d, keyTable)
	d.keys.attempts = workqueue.New(keyConfirmationConcurrency, d.confirmKey)
	d.startup = newStartup()
	d.announcements.startedAt = time.Now()
	d.mirror = &mirror{directory: d, store: options.Store}
	if err := d.mirror.loadEntries(); err != nil {
		return nil, fmt.Errorf("load the copy of the directory: %w", err)
	}
	if err := d.restoration.loadEpoch(options.Store); err != nil {
		return nil, fmt.Errorf("load the restored epoch of the directory: %w", err)
	}
	d.adoptUpgradedCopy()
	if d.computeQuietStart() <= 0 {
		d.EndQuietStart()
	}
	for _, local := range options.Replicas.ListReplicas() {
		d.AdvanceConfig(local.GetConfig())
	}
	options.Replicas.VisitPackedConfigs(d.AdvanceConfig)
	return d, nil
}

// Register adds the handlers by which peers exchange configs and follow this node's copy.
func (d *Directory) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodExchangeConfig, d.serveExchangeConfig)
	wire.Register(mux, wire.MethodRelay, d.serveRelay)
	wire.Register(mux, wire.MethodFetchRevocation, d.serveFetchRevocation)
	wire.Register(mux, wire.MethodRestoreDirectory, d.serveRestoration)
	wire.Register(mux, wire.MethodAnnounceNode, d.serveAnnouncement)
}

// getSystemConfig returns the newest known config of the system bucket.
func (d *Directory) getSystemConfig() (*routing.Config, error) {
	if config := d.GetConfig(routing.SystemBucketID); config != nil {
		return config, nil
	}
	return nil, wire.NewError(wire.CodeUnavailable, "node %s has not joined a cluster; run `reelstore cluster init`, or check its seeds", d.options.Caller.NodeID)
}

// readItem reads key from the system bucket (R4), and advances the copy in memory.
func (d *Directory) readItem(ctx context.Context, key string) (item replica.Item, err error) {
	err = d.runAfterCollection(ctx, func(ctx context.Context) (err error) {
		item, err = d.readStoredItem(ctx, key)
		return err
	})
	return item, err
}

// readStoredItem is readItem, but may miss an entry that a forced recovery has lost.
func (d *Directory) readStoredItem(ctx context.Context, key string) (replica.Item, error) {
	config, err := d.getSystemConfig()
	if err != nil {
		return replica.Item{}, err
	}
	entry, body, err := d.options.Coordinator.Read(ctx, config, &wire.GetRequest{Key: key})
	if err != nil {
		return replica.Item{}, fmt.Errorf("read the directory: %w", err)
	}
	item := replica.Item{Entry: entry, Body: body}
	return item, d.applyItems(item)
}

// refreshItem is readItem for a caller that then reads the copy in memory.
func (d *Directory) refreshItem(ctx context.Context, key string) error {
	err := d.runAfterCollection(ctx, func(ctx context.Context) error {
		if isConfirmed, err := d.confirmCopy(ctx, key); isConfirmed || err != nil {
			return err
		}
		_, err := d.readStoredItem(ctx, key)
		return err
	})
	if err == nil {
		d.startup.markAvailable()
	}
	return err
}

// confirmCopy reports whether a read of key (R4) would return the entry of this node's copy. It fetches no body.
func (d *Directory) confirmCopy(ctx context.Context, key string) (isConfirmed bool, err error) {
	system := d.GetSystemConfig()
	stored, err := d.options.Store.GetEntry(routing.MirrorSourceID, key)
	if err != nil || system == nil || stored.Version.IsZero() || stored.IsDamaged || d.mirror.hasDamage {
		return false, nil
	}
	versions, err := d.options.Caller.CollectVersions(ctx, &peer.VersionRound{Config: system, Key: key, IsRead: true})
	if err != nil && peer.GetNewerConfig(system, err) == nil {
		return false, fmt.Errorf("read the directory: %w", err)
	}
	return err == nil && versions.Highest == stored.Version && system.HasQuorum(versions.Holders) && versions.FindPending(system, key) == nil, nil
}

// newItem returns the entry for value, or a tombstone if value is nil.
func newItem(key string, value []byte) replica.Item {
	entry := &object.Entry{Key: key, IsTombstone: value == nil, Size: int64(len(value)), Checksum: object.ComputeChecksum(value), MD5: md5.Sum(value)}
	return replica.Item{Entry: entry, Body: value}
}

// updateItem replaces the value of key with the result of update by a conditional write (R7), and starts again after a
// conflict. update receives nil for an absent key, and returns nil to delete it.
func (d *Directory) updateItem(ctx context.Context, key string, update func(current []byte) ([]byte, error)) error {
	for attempt := 0; ; attempt++ {
		epoch := d.GetSystemConfig().GetEpoch()
		if err := d.waitForRestoration(ctx, key); err != nil {
			return err
		}
		current, err := d.readItem(ctx, key)
		if err != nil {
			return err
		} else if d.GetSystemConfig().GetEpoch() != epoch {
			continue
		}
		if !current.Entry.IsLive() {
			current.Body = nil
		}
		value, err := update(current.Body)
		// A command also writes an unchanged value, or a tombstone of an absent key, which fences the write of an abandoned command.
		if err != nil || string(value) == string(current.Body) && !requester.IsCommand(ctx) {
			return err
		}
		if err := requester.CheckWaiting(ctx); err != nil {
			return err
		}
		err = d.replaceItem(ctx, current.Entry.Version, newItem(key, value))
		if code := wire.GetCode(err); code != wire.CodeConflict && code != wire.CodeSuperseded && code != wire.CodePreconditionFailed {
			return err
		}
		if clock.Sleep(ctx, clock.ComputeBackoff(attempt, time.Millisecond, 100*time.Millisecond)) != nil {
			return wire.NewError(wire.CodeUnavailable, "directory key %s is changing too often", key)
		}
	}
}

func (d *Directory) replaceItem(ctx context.Context, base object.Version, item replica.Item) error {
	config, entry := d.GetConfig(routing.SystemBucketID), item.Entry
	token, err := d.options.Coordinator.CreateToken(ctx, config, &wire.TokenRequest{Key: entry.Key, Digest: entry.ComputeDigest(item.Body),
		Condition: wire.Condition{Kind: wire.IfVersion, Version: base}})
	if err == nil {
		err = d.options.Coordinator.Write(ctx, config, &wire.PutRequest{Token: token, Entry: *entry}, item.Body)
	}
	if err != nil {
		return err
	}
	written := *entry
	written.Version, written.ModifiedAt, written.WriterID = token.Version, token.ModifiedAt, token.WriterID
	return d.applyItems(replica.Item{Entry: &written, Body: item.Body})
}
