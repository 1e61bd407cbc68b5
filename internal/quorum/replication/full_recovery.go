package replication

import (
	"cmp"
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A recovery must leave every acknowledged write on a quorum, whatever the disk has forgotten (R11). A write that the other
// sources already hold as a quorum needs no further copy, so a source without space for it votes as one that lags.

// syncWithRepairs is one sync of SyncUntil. A recovery does not wait for space that the quorum does not need: a damaged
// entry still reports its version.
func (p *Puller) syncWithRepairs(ctx context.Context, local *replica.Replica, config *routing.Config, index int, regulator *regulator) (routing.Standing, error) {
	isRecovering := config.FindSource(p.caller.NodeID).IsRecovering
	standing, err := p.syncRegulated(ctx, local, config, index, regulator)
	if isRecovering && wire.GetCode(err) == wire.CodeDiskFull && config.PartitionID != routing.SystemBucketID {
		standing, err = p.syncIntoReserve(ctx, local, config, index, regulator)
	}
	if err != nil {
		return standing, err
	}
	if err = p.refillDamage(ctx, local, config, index, regulator); isRecovering && wire.GetCode(err) == wire.CodeDiskFull {
		return standing, nil
	}
	return standing, err
}

// syncIntoReserve is Sync for a recovering source whose disk is nearly full. It imports into the reserve the entries
// that the other sources do not hold as a quorum, or all if the source is lost. It skips the chunks that these do not
// name, and so advances no cursor (R8).
func (p *Puller) syncIntoReserve(ctx context.Context, local *replica.Replica, config *routing.Config, index int, regulator *regulator) (routing.Standing, error) {
	others := config.GetMembers() &^ routing.NewSet(config.FindIndex(p.caller.NodeID))
	if local.GetVote(config).Standing.IsLost || !config.HasQuorum(others) {
		others = 0
	} else if replies, err := p.caller.Probe(ctx, config, others, nil); !config.HasQuorum(replies.Responders) || peer.GetNewerConfig(config, err) != nil {
		return routing.Standing{}, err
	} else {
		others = replies.Responders
	}
	t := p.newBackfill(local, config, index, regulator)
	t.class = storage.ClassQuorum
	for cursor := local.GetCursor(config.Sources[index].ID); ; {
		page, err := p.newBackfill(local, config, index, nil).readPage(ctx, cursor, false)
		if err != nil {
			return routing.Standing{}, err
		}
		regulator.recordPage(page)
		for _, batch := range splitIntoBatches(page.Rows, false) {
			if err := t.importUnreplicatedRows(ctx, batch, others); err != nil {
				return routing.Standing{}, err
			}
			regulator.recordProgress(len(batch), 0)
		}
		if cursor = page.Cursor; page.IsEnd {
			return page.Standing, nil
		}
	}
}

// importUnreplicatedRows imports the entries of rows that the sink lacks, unless a quorum among others holds them.
func (t transfer) importUnreplicatedRows(ctx context.Context, rows []*wire.FeedRow, others routing.Set) error {
	lacking, err := t.selectLackingRows(rows)
	if len(lacking) == 0 {
		return err
	}
	holders := map[*wire.FeedRow]routing.Set{}
	for index := range others.All() {
		answers, err := t.queryVersions(ctx, index, lacking)
		if err != nil {
			return err
		}
		for position, row := range lacking {
			if answer := &answers[position]; !answer.IsDamaged && !answer.Version.IsBelow(row.Version) {
				holders[row] |= routing.NewSet(index)
			}
		}
	}
	return t.importEntries(ctx, slices.DeleteFunc(lacking, func(row *wire.FeedRow) bool { return t.config.HasQuorum(holders[row]) }))
}

// queryVersions returns what the source at index durably holds for the key of each of rows, whether or not it is a voter.
func (t transfer) queryVersions(ctx context.Context, index int, rows []*wire.FeedRow) ([]wire.VersionAnswer, error) {
	source, request, reply := &t.config.Sources[index], new(wire.VersionsRequest), new(wire.VersionsReply)
	for _, row := range rows {
		request.Queries = append(request.Queries, wire.VersionQuery{Fence: wire.NewFence(t.config), Key: row.Key})
	}
	response, err := wire.Call(ctx, t.caller.GetTransport(source.NodeID), source.Address,
		rpc.Request{Method: wire.MethodVersions, Header: wire.Encode(request), Timeout: t.caller.GetTransferTimeout(source.Address)})
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	isRefused := slices.ContainsFunc(reply.Answers, func(answer wire.VersionAnswer) bool { return answer.Code != wire.CodeOK })
	if err != nil || isRefused || reply.NodeID != source.NodeID || len(reply.Answers) != len(rows) {
		return nil, cmp.Or(err, error(wire.NewError(wire.CodeUnavailable, "node %s has not answered %d version queries under %s", source.NodeID, len(rows), t.config)))
	}
	return reply.Answers, nil
}
