package replication

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const verifyPageRows = 2048

// Verification is the state of the comparison of a joining source with one other source.
type Verification struct {
	EntryCount  uint64
	GapCount    uint64
	Fingerprint uint64
	IsDone      bool
	position    string // The last key that has been compared.
}

// Verify scans the source at index and local in key order, independently of the feed, compares keys, versions and
// checksums, and fetches what local lacks (R9). It continues and updates result, also if it fails.
func (p *Puller) Verify(ctx context.Context, local *replica.Replica, config *routing.Config, index int, result *Verification) error {
	regulator, stopRegulator := p.startRegulator(ctx, config)
	defer stopRegulator()
	t := p.newBackfill(local, config, index, regulator)
	for !result.IsDone {
		cursor := local.GetCursor(config.Sources[index].ID)
		request := &wire.ScanRequest{Fence: wire.NewFence(config), StartAfter: result.position, Limit: verifyPageRows, IncludeAll: true}
		var remote, stored *wire.ScanReply
		var group errgroup.Group
		group.Go(func() (err error) {
			stored, err = local.Scan(request)
			return err
		})
		group.Go(func() (err error) {
			remote, _, err = peer.Call[wire.ScanReply](ctx, p.caller, index, p.newRequest(config, index, t.selectMethod(wire.MethodVerify, wire.MethodScan), request))
			return err
		})
		if err := group.Wait(); err != nil {
			return err
		}
		if !config.IsVoter(index, remote.Standing) {
			return wire.NewError(wire.CodeUnavailable, "node %s is not a voter", remote.NodeID)
		}
		if err := t.verifyPage(ctx, remote.Rows, stored.Rows, cursor, result); err != nil {
			return err
		}
		for position := range remote.Rows {
			result.EntryCount, result.Fingerprint = result.EntryCount+1, result.Fingerprint+hashRow(&remote.Rows[position])
		}
		if result.IsDone = !remote.IsTruncated; !result.IsDone {
			result.position = remote.Rows[len(remote.Rows)-1].Key
			if err := t.waitForBudget(ctx, len(remote.Rows)*comparedRowBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t transfer) verifyPage(ctx context.Context, remote, stored []wire.Row, cursor wire.Cursor, result *Verification) error {
	config, index := t.config, t.index
	var mismatches []wire.FeedRow
	isDelivered := map[string]bool{}
	for position := range remote {
		row := &remote[position]
		t.regulator.recordProgress(1, row.Size)
		for len(stored) > 0 && stored[0].Key < row.Key {
			stored = stored[1:]
		}
		if len(stored) > 0 && stored[0].Key == row.Key && !stored[0].Version.IsBelow(row.Version) {
			own := &stored[0]
			if own.Version == row.Version && hashRow(own) != hashRow(row) && !routing.IsConfigKey(config.PartitionID, row.Key) {
				return fmt.Errorf("key %q has two contents at version %s: checksum %08x here and %08x on node %s; write the key again",
					row.Key, row.Version, own.Checksum, row.Checksum, config.Sources[index].NodeID)
			} else if !own.IsDamaged {
				continue
			}
		} else {
			isDelivered[row.Key] = row.Sequence <= cursor.Sequence
		}
		// The row may also lie past the end of the local page; importRows looks it up before it fetches anything.
		mismatches = append(mismatches, wire.FeedRow{Key: row.Key, Version: row.Version, Size: min(row.Size, object.MaxInlineSize)})
	}
	lacking, err := t.importRows(ctx, mismatches)
	for _, row := range lacking {
		if isDelivered[row.Key] {
			result.GapCount++
			t.logger.Error("verification found a gap in the backfill and filled it", "bucket", config.Name, "key", row.Key,
				"version", row.Version.String(), "source", config.Sources[index].NodeID)
		}
	}
	return err
}

func hashRow(row *wire.Row) uint64 {
	var fields [56]byte
	encoded := append(fields[:0], row.MD5[:]...)
	for _, field := range [...]uint64{row.Version.Timestamp, row.Version.OperationID, row.Version.CASCount, uint64(row.Size), uint64(row.Checksum)} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return xxh3.HashStringSeed(row.Key, xxh3.Hash(encoded))
}
