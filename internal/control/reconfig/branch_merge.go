package reconfig

import (
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	mergePageRows    = 256
	mergeConcurrency = 8
	// mergeRenewalInterval is far below the lifetime of a chunk that no entry pins.
	mergeRenewalInterval = 30 * time.Second
)

const (
	// BranchMergeMessage is logged when a removed source starts to merge its entries.
	BranchMergeMessage = "a removed source belongs to another branch of configs, as after the restore of a machine with its memory, or of all sources from backups; merging its entries into the bucket"
	// mergeConflictMessage is logged for each entry that a merge drops although no write has replaced it.
	mergeConflictMessage = "both branches of a forked bucket wrote a key; the write of the removed source is lost"
)

// mergeIfForked returns once the removed source sourceID of local may be discarded under config: it is on the branch of
// config, or the bucket has its entries. A merge continues after an error, and starts again in a new process.
func (r *Reconfigurer) mergeIfForked(ctx context.Context, local *replica.Replica, config *routing.Config, sourceID routing.SourceID) error {
	saved, isStarted := r.mergePositions.Load(sourceID)
	if !isStarted {
		if isForked, err := r.isOnOtherBranch(ctx, config, sourceID); !isForked {
			return err
		}
		if err := r.preservePrivateACL(ctx, config, sourceID); err != nil {
			return err
		}
		r.Logger.Error(BranchMergeMessage, "config", config.String())
	}
	if local.GetSourceID() == sourceID {
		local.UpdateProgress(func(progress *wire.Progress) { progress.Phase = "merge" })
	}
	options := storage.ScanOptions{Limit: mergePageRows, IncludeTombstones: true, IncludeHidden: true}
	options.StartAfter, _ = saved.(string)
	for {
		r.mergePositions.Store(sourceID, options.StartAfter)
		rows, isTruncated, err := r.Store.Scan(sourceID, options)
		if err != nil {
			return err
		}
		merges, mergeCtx := errgroup.WithContext(ctx)
		merges.SetLimit(mergeConcurrency)
		for _, row := range rows {
			if isMergeable(config, &row) {
				merges.Go(func() error { return r.mergeKey(mergeCtx, config, sourceID, row.Key) })
			}
			options.StartAfter = row.Key
		}
		if err := merges.Wait(); err != nil {
			return err
		} else if !isTruncated {
			r.mergePositions.Delete(sourceID)
			return nil
		}
	}
}

// preservePrivateACL returns once no partition of the bucket of config allows anonymous reads, unless the last config
// in the history of sourceID allows them too. Otherwise a merge would publish the objects of a private branch.
func (r *Reconfigurer) preservePrivateACL(ctx context.Context, config *routing.Config, sourceID routing.SourceID) error {
	history, err := r.Replicas.IterateHistory(sourceID)
	var isPublic bool
	for last := range history {
		isPublic = last.Settings.IsPublicRead
		break
	}
	if err != nil || isPublic || config.PartitionID == routing.SystemBucketID {
		return err
	}
	root, err := r.Propose(ctx, config.GetBucketID(), func(current *routing.Config) (*routing.Config, error) {
		settings := current.Settings
		if !settings.IsPublicRead {
			return nil, nil
		} else if current.Status != routing.StatusOpen {
			return nil, wire.NewError(wire.CodeUnavailable, "bucket %s is %s", current.Name, current.Status)
		}
		r.Logger.Warn("making a public bucket private before the merge of a private branch", "bucket", current.Name)
		settings.IsPublicRead = false
		return current.ChangeSettings(settings), nil
	})
	if err != nil {
		return err
	}
	return r.PropagateState(ctx, root)
}

// isMergeable is false for the state of R2 and R7, which is valid on one branch only, and for an entry that a forced recovery may have lost.
// The version of an open upload or of a part has no epoch (R5), so such an entry is always merged.
func isMergeable(config *routing.Config, row *wire.Row) bool {
	isTimestamped := object.IsHiddenKey(row.Key) && row.Version.CASCount == 0
	return !strings.HasPrefix(row.Key, object.HistoryPrefix) && !strings.HasPrefix(row.Key, object.InstancePrefix) &&
		(!config.WasForced() || isTimestamped || row.Version.GetEpoch() >= config.Epoch)
}

// mergeKey is mergeEntry, except that it skips a damaged entry, which the other sources of its branch merge.
func (r *Reconfigurer) mergeKey(ctx context.Context, config *routing.Config, sourceID routing.SourceID, key string) error {
	if err := r.mergeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.mergeSlots.Release(1)
	owner := config
	if known := r.Directory.GetConfig(config.PartitionID); known.GetVersion() > config.Version {
		owner = known
	}
	if !owner.HoldsKey(key) {
		owner = r.Directory.FindNearestPartition(config.GetBucketID(), owner.Interval.ComputeRoutingKey(key))
	}
	if owner == nil {
		return wire.NewError(wire.CodeUnavailable, "the partition of key %q in bucket %s is not known yet", key, config.Name)
	} else if owner.WasForcedSince(config) {
		return nil
	}
	err := r.mergeEntry(ctx, owner, sourceID, key)
	if errors.Is(err, storage.ErrDamaged) || errors.Is(err, storage.ErrChunkNotFound) {
		r.Logger.Error("a damaged entry of a removed source was not merged", "bucket", config.Name, "key", key, "error", err)
		return nil
	}
	return err
}

// mergeEntry writes the entry of key in sourceID to a quorum of config if selectMergedEntry keeps it. It retains its
// version, so the result does not depend on repetitions, or on the order in which the sources of a branch merge.
func (r *Reconfigurer) mergeEntry(ctx context.Context, config *routing.Config, sourceID routing.SourceID, key string) error {
	stored, body, err := r.Store.ReadEntry(sourceID, key, object.Range{})
	if err != nil {
		return err
	}
	removed, isSystem := replica.Item{Entry: &stored.Entry, Body: body}, config.PartitionID == routing.SystemBucketID
	for hasChunks := stored.IsInline(); ; hasChunks = true { // The key may be written during copyChunks.
		current, _, err := r.Coordinator.Read(ctx, config, &wire.GetRequest{Key: key, IsHeadOnly: true})
		switch {
		case err != nil:
			return err
		case isSystem && directory.IsRevocation(current) && stored.IsLive(): // The nodes' copies of the directory may hold stored.
			revocation := *current
			revocation.Version = stored.Version.GetSuccessor()
			return r.Coordinator.WriteVersioned(ctx, config, replica.Item{Entry: &revocation})
		case isSystem && directory.IsRevocation(removed.Entry) && current.IsLive():
			return r.writeSuccessor(ctx, config, current.Version, removed)
		}
		isKept, isConflict := selectMergedEntry(removed.Entry, current)
		if isConflict && !routing.IsConfigKey(config.PartitionID, key) {
			r.Logger.Error(mergeConflictMessage, "bucket", config.Name, "key", key, "version", stored.Version.String())
		}
		if !isKept {
			return nil
		} else if hasChunks {
			if current.IsLive() {
				r.Logger.Warn("the entry of a removed source replaces an older one", "bucket", config.Name, "key", key, "replaced", current.Version.String())
			}
			return r.Coordinator.WriteVersioned(ctx, config, removed)
		} else if err := r.copyChunks(ctx, config, sourceID, removed.Entry); err != nil {
			return err
		}
	}
}

// selectMergedEntry reports whether removed replaces current. Versions and the times of objects rise on each branch, so
// if they disagree, or two writes have one version, both branches wrote the key. That is a conflict, which keeps current.
func selectMergedEntry(removed, current *object.Entry) (isKept, isConflict bool) {
	var timeDifference int64
	if !object.IsHiddenKey(removed.Key) && removed.WriterID != 0 {
		timeDifference = time.Unix(0, removed.ModifiedAt).UnixMicro() - time.Unix(0, current.ModifiedAt).UnixMicro() // The nanoseconds are a flag.
	}
	switch order := removed.Version.Compare(current.Version); {
	case order > 0:
		return timeDifference >= 0, timeDifference < 0
	case order < 0:
		return false, timeDifference > 0
	}
	return false, removed.WriterID != current.WriterID
}

// copyChunks writes the chunks of entry in sourceID to a quorum of config.
func (r *Reconfigurer) copyChunks(ctx context.Context, config *routing.Config, sourceID routing.SourceID, entry *object.Entry) error {
	renewedAt := time.Now()
	for extentIndex, extent := range entry.Extents {
		for index := range extent.CountChunks() {
			if time.Since(renewedAt) > mergeRenewalInterval {
				for _, copied := range entry.Extents[:extentIndex+1] {
					if err := r.Coordinator.RenewBlob(ctx, config, wire.BlobRenewal{Key: entry.Key, Blob: copied.Blob}); err != nil {
						return err
					}
				}
				renewedAt = time.Now()
			}
			chunk := object.ChunkID{Blob: extent.Blob, Index: index}
			body, err := r.Store.ReadChunk(sourceID, chunk, object.Range{})
			if err != nil {
				return err
			}
			chunkCtx, cancel := context.WithTimeout(ctx, forkRewriteTimeout)
			err = r.Coordinator.WriteChunk(chunkCtx, config, &wire.PutChunkRequest{Key: entry.Key, Chunk: chunk, Checksum: object.ComputeChecksum(body)}, body, func() {})
			if cancel(); err != nil {
				return err
			}
		}
	}
	return nil
}
