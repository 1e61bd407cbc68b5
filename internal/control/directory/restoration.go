package directory

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A forced recovery of the system bucket loses the entries that its survivor lacked, while the nodes' copies keep them.
// Each node therefore writes those entries back, once per epoch (R13). They sort below every write of the new epoch.

const (
	// restoredEpochKey is the storage record with the last epoch in which this node has written its entries back.
	restoredEpochKey = "directory-restored-epoch"
	// The entry restorationTable + restorationID has as its timestamp the last epoch in which all reachable nodes have.
	restorationTable = "restoration/"
	restorationID    = "epoch"
	// restorationTimeout bounds how long a node that answers, but has not written its entries back, delays directory updates.
	restorationTimeout  = 30 * time.Second
	restorationInterval = time.Second
	// nameRestorationDelay lets the nodes that the survivor does not know, and so cannot ask, learn of the recovery and
	// write their entries back, before a name can be taken.
	nameRestorationDelay = 15 * time.Second
)

type restoration struct {
	lock          chan struct{}
	restoredEpoch atomic.Uint64
	waitingSince  atomic.Pointer[time.Time] // When collectEntries first had to wait for another node, or nil.
	epochStart    atomic.Pointer[epochStart]
}

// epochStart is when this process first saw an epoch of the system bucket.
type epochStart struct {
	epoch  uint64
	seenAt time.Time
}

func (r *restoration) measureEpochAge(epoch uint64) time.Duration {
	start := r.epochStart.Load()
	if start == nil || start.epoch < epoch {
		r.waitingSince.Store(nil)
		r.epochStart.CompareAndSwap(start, &epochStart{epoch, time.Now()})
		return 0
	}
	return time.Since(start.seenAt)
}

func (r *restoration) loadEpoch(store *storage.Store) error {
	r.lock = make(chan struct{}, 1)
	return store.ScanRecords(restoredEpochKey, func(_ string, value []byte) error {
		r.restoredEpoch.Store(binary.BigEndian.Uint64(value))
		return nil
	})
}

// waitForRestoration returns once every reachable node has written back the entries that a forced recovery has lost, so
// that an update of key does not start from the absence of an entry that exists.
func (d *Directory) waitForRestoration(ctx context.Context, key string) error {
	system := d.GetSystemConfig()
	if !system.WasForced() {
		return nil
	}
	if err := d.restoreEntries(ctx); err != nil {
		return err
	}
	if d.hasEpochEntry(restorationTable, restorationID, system.Epoch) {
		return nil
	}
	remainingDelay := nameRestorationDelay - d.restoration.measureEpochAge(system.Epoch)
	isRecent := remainingDelay > 0
	if isRecent && strings.HasPrefix(key, nameTable) && clock.Sleep(ctx, remainingDelay) != nil {
		return wire.NewError(wire.CodeUnavailable, "bucket names cannot change for %s after a forced recovery of the system bucket, while the nodes restore them", nameRestorationDelay)
	}
	if err := d.collectEntries(ctx, system); err != nil {
		return err
	}
	if isRecent {
		return nil
	}
	d.restoration.waitingSince.Store(nil)
	return d.writeVersioned(ctx, restorationTable+restorationID, nil, system.Epoch)
}

// requestRestorations calls the known nodes, and those that they report. It returns an error if one answers that it has
// not written its entries back, or if ctx ends.
func (d *Directory) requestRestorations(ctx context.Context, system *routing.Config) error {
	isAsked := map[routing.Destination]bool{}
	for nodes := d.listNodes(); len(nodes) > 0; { // A seed may be a node whose registration the survivor lacks.
		var group errgroup.Group
		group.SetLimit(discoveryConcurrency)
		reported := make([][]routing.Destination, len(nodes))
		for index, node := range nodes {
			if node = (routing.Destination{NodeID: node.NodeID, Address: node.Address}); !isAsked[node] {
				isAsked[node] = true
				group.Go(func() (err error) {
					reported[index], err = d.requestRestoration(ctx, system, node)
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return wire.NewError(wire.CodeUnavailable, "the nodes are restoring the directory after a forced recovery: %v", err)
		}
		nodes = slices.Concat(reported...)
	}
	return nil
}

// requestRestoration returns the unregistered nodes that node reports. An unreachable node is no error.
func (d *Directory) requestRestoration(ctx context.Context, system *routing.Config, node routing.Destination) (unregistered []routing.Destination, err error) {
	response, err := wire.Call(ctx, d.options.Caller.GetTransport(node.NodeID), node.Address,
		rpc.Request{Method: wire.MethodRestoreDirectory, Header: wire.Encode(system), Timeout: peer.DefaultTimeout})
	if err != nil {
		return nil, ctx.Err()
	}
	if _, err = wire.DecodeResponse(response, nil); wire.GetCode(err) == wire.CodeUnknownBucket { // Another server has the address.
		return nil, nil
	} else if err == nil && len(response.Body) > 0 {
		err = json.Unmarshal(response.Body, &unregistered)
	}
	return unregistered, err
}

func (d *Directory) serveRestoration(ctx context.Context, call *rpc.Call, system *routing.Config) (wire.Reply, error) {
	if call.Recipient.NodeHash == 0 && d.GetSystemConfig() == nil {
		return wire.Reply{}, nil // A seed outside any cluster has no entries, and must not join by this request.
	}
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout/2) // Silence would count as an unreachable node.
	defer cancel()
	if err := d.options.Caller.Install(system); err != nil {
		return wire.Reply{}, err
	}
	if err := d.restoreEntries(ctx); err != nil {
		return wire.Reply{}, err
	}
	body, err := d.encodeUnregisteredNodes(ctx, system)
	return wire.Reply{Body: body}, err
}

// runRestorations calls restoreEntries, collectEntriesIfDue and resumeKeysIfDue until ctx ends.
func (d *Directory) runRestorations(ctx context.Context) {
	for clock.Sleep(ctx, clock.AddJitter(restorationInterval)) == nil {
		if system := d.GetSystemConfig(); system.WasForced() {
			d.restoration.measureEpochAge(system.Epoch)
		}
		err := d.restoreEntries(ctx)
		if err == nil {
			err = d.collectEntriesIfDue(ctx)
		}
		if err == nil {
			err = d.resumeKeysIfDue(ctx)
		}
		if err != nil {
			d.options.Logger.Debug("restoration will retry", "error", err)
		}
	}
}

// restoreEntries writes back what this node knows and the system bucket lacks, unless it has done so in this epoch.
func (d *Directory) restoreEntries(ctx context.Context) error {
	system := d.GetSystemConfig()
	if !system.WasForced() || d.hasRestoredEntries(system.Epoch) {
		return nil
	}
	select {
	case d.restoration.lock <- struct{}{}:
		defer func() { <-d.restoration.lock }()
	case <-ctx.Done():
		return wire.NewError(wire.CodeUnavailable, "node %s is restoring the directory after a forced recovery", d.options.Caller.NodeID)
	}
	if d.hasRestoredEntries(system.Epoch) {
		return nil
	}
	versions, err := d.scanVersions(ctx)
	if err == nil {
		err = d.pullStoredEntries(ctx)
	}
	if err == nil {
		err = d.restoreRecords(ctx, versions)
	}
	if err == nil {
		err = d.restoreBuckets(ctx, versions)
	}
	if err == nil {
		err = d.repeatWaivers(ctx, system)
	}
	if err == nil {
		err = d.recordRestoration(ctx, d.options.Caller.NodeID, system.Epoch)
	}
	if err != nil {
		return wire.NewError(wire.CodeUnavailable, "node %s has not restored the directory after a forced recovery: %v", d.options.Caller.NodeID, err)
	}
	return d.options.Store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(restoredEpochKey, binary.BigEndian.AppendUint64(nil, system.Epoch))
		transaction.OnCommit(func() { d.restoration.restoredEpoch.Store(system.Epoch) })
		return nil
	})
}

func (d *Directory) hasRestoredEntries(epoch uint64) bool {
	return d.restoration.restoredEpoch.Load() >= epoch && d.isRestorationRecorded(d.options.Caller.NodeID, epoch)
}

// entryVersion identifies the content of an entry. A forced recovery of disk format 1 or 2 repeats versions.
type entryVersion struct {
	object.Version
	checksum   uint32
	modifiedAt int64
}

// scanVersions returns the version of each intact entry on one active source of the system bucket, by key.
func (d *Directory) scanVersions(ctx context.Context) (map[string]entryVersion, error) {
	versions := map[string]entryVersion{}
	return versions, peer.RunOnNewest(d.GetSystemConfig(), func(config *routing.Config) error {
		active := config.SelectStates(routing.StateActive)
		replies, err := d.options.Caller.Probe(ctx, config, active, func(replies *peer.Replies[wire.Vote]) bool { return replies.Voters != 0 })
		if err != nil {
			return err
		}
		index := slices.Collect(replies.Voters.All())[0]
		request := &wire.ScanRequest{Fence: wire.NewFence(config), Limit: loadPageRows, IncludeAll: true}
		for {
			page, _, err := peer.Call[wire.ScanReply](ctx, d.options.Caller, index,
				peer.Request{Config: config, Method: wire.MethodScan, Message: request, Timeout: peer.DefaultTimeout, IsBulk: true})
			if err != nil {
				return err
			}
			for _, row := range page.Rows {
				if request.StartAfter = row.Key; !row.IsDamaged {
					versions[row.Key] = entryVersion{row.Version, row.Checksum, row.ModifiedAt}
				}
			}
			if !page.IsTruncated {
				return nil
			}
		}
	})
}

// restoreRecords writes back the records and tombstones of all Tables that are above versions.
func (d *Directory) restoreRecords(ctx context.Context, versions map[string]entryVersion) error {
	var items []replica.Item
	d.mutex.RLock()
	for table, records := range d.tables {
		for id, stored := range records {
			if current := versions[table+id]; current.IsBelow(stored.version) || current.isForkedFrom(stored.version, stored.value, stored.modifiedAt) {
				item := newItem(table+id, stored.value)
				item.Entry.Version, item.Entry.ModifiedAt, item.Entry.WriterID = stored.version, stored.modifiedAt, stored.writerID
				items = append(items, item)
			}
		}
	}
	d.mutex.RUnlock()
	for _, item := range items {
		if err := d.restoreRecord(ctx, item, versions[item.Entry.Key]); err != nil {
			return err
		}
	}
	return nil
}

// restoreBuckets writes back the names and the configs that are missing from versions.
func (d *Directory) restoreBuckets(ctx context.Context, versions map[string]entryVersion) error {
	for _, config := range d.listKnownConfigs() {
		d.mutex.RLock()
		isCurrent, wasRecorded := d.isCurrent(config), d.loadConfig(config.PartitionID).recordedVersion > 0
		d.mutex.RUnlock()
		hasName, recordedVersion := true, versions[configTable+config.PartitionID.String()].Timestamp
		if config.IsRoot() && config.PartitionID != routing.SystemBucketID && isCurrent {
			named := d.readCopiedName(config.Name, versions)
			if hasName = named != nil && named.PartitionID == config.PartitionID; hasName {
				recordedVersion = max(recordedVersion, named.Version)
			}
		}
		if recordedVersion < config.Version && (isCurrent || wasRecorded) {
			if err := d.RecordConfig(ctx, config); err != nil {
				return err
			}
		}
		if !hasName {
			if err := d.AssignName(ctx, config.Name, config); err != nil {
				return err
			}
		}
		if d.IsSuperseded(config) {
			if err := d.RecordNameOwner(ctx, config.Name); err != nil {
				return err
			}
		}
		if d.IsSuperseded(config) || d.NeedsNameCheck(config) {
			d.OnStateChange(config.PartitionID)
		}
	}
	return nil
}

// readCopiedName returns the config in the system bucket's entry of name, or nil if the copy on disk does not hold that entry.
func (d *Directory) readCopiedName(name string, versions map[string]entryVersion) *routing.Config {
	stored, body, err := d.options.Store.ReadEntry(routing.MirrorSourceID, nameTable+name, object.Range{})
	if err != nil || (entryVersion{stored.Version, stored.Checksum, stored.ModifiedAt}) != versions[nameTable+name] {
		return nil
	}
	if config, err := decodeConfig(body); err == nil {
		return config
	}
	return nil
}
