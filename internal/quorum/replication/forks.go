package replication

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ForkScan is the state of the comparison of a partition's sources with each other.
type ForkScan struct {
	isDone   bool
	position string // The last key that has been compared.
}

// isForked reports whether two rows of one key are different writes for which R7 has chosen the same version. Rows omit
// metadata and chunk IDs, so two writes of one body differ only in their times. Timestamps and ballots have nonces, and cannot fork.
func isForked(partitionID routing.PartitionID, first, second *wire.Row) bool {
	if first.Version != second.Version || first.IsDamaged || second.IsDamaged || first.HasSameContent(partitionID, second) {
		return false
	}
	_, _, isInstance := replica.ParseInstanceKey(first.Key)
	return first.Version.CASCount > 0 && !isInstance
}

// ScanForks compares all sources of the old set of config in key order, and calls resolveFork for each forked key. It
// continues and updates scan, also if it fails. This node need not be a source.
func (p *Puller) ScanForks(ctx context.Context, config *routing.Config, scan *ForkScan, resolveFork func(*wire.Row) error) error {
	for !scan.isDone {
		if config.GetOldSet()&^config.GetPossibleVoters() != 0 {
			return wire.NewError(wire.CodeUnavailable, "a source of bucket %s is recovering", config.Name)
		}
		forked, lastKey, err := p.compareSourcePages(ctx, config, scan.position)
		if err != nil {
			return err
		}
		for _, row := range forked {
			if err := resolveFork(row); err != nil {
				return err
			}
		}
		scan.position, scan.isDone = lastKey, lastKey == ""
	}
	return nil
}

// compareSourcePages returns the forked keys in one page of each source after startAfter. The comparison is complete
// through lastKey or, if that is "", to the end.
func (p *Puller) compareSourcePages(ctx context.Context, config *routing.Config, startAfter string) (forked map[string]*wire.Row, lastKey string, err error) {
	request := &wire.ScanRequest{Fence: wire.NewFence(config), StartAfter: startAfter, Limit: verifyPageRows, IncludeAll: true}
	forked, highest := map[string]*wire.Row{}, map[string]*wire.Row{}
	for index := range config.GetOldSet().All() {
		page, _, err := peer.Call[wire.ScanReply](ctx, p.caller, index, p.newRequest(config, index, wire.MethodVerify, request))
		if err != nil {
			return nil, "", err
		} else if !config.IsVoter(index, page.Standing) {
			return nil, "", wire.NewError(wire.CodeUnavailable, "node %s is not a voter", page.NodeID)
		}
		for position := range page.Rows {
			row := &page.Rows[position]
			if other := highest[row.Key]; other == nil || other.Version.IsBelow(row.Version) || other.IsDamaged {
				highest[row.Key] = row
			} else if isForked(config.PartitionID, other, row) {
				forked[row.Key] = row
			}
		}
		if page.IsTruncated && (lastKey == "" || page.Rows[len(page.Rows)-1].Key < lastKey) {
			lastKey = page.Rows[len(page.Rows)-1].Key
		}
		if err := (transfer{Puller: p}).yieldForWork(ctx, int64(len(page.Rows))*comparedRowBytes); err != nil {
			return nil, "", err
		}
	}
	return forked, lastKey, nil
}
