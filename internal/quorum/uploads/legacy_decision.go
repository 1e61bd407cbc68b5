package uploads

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file applies R6 to the decided uploads in data of disk formats 1 and 2. The token of such a decision is timestamped
// unless its Complete was conditional, and its object lacks object.UploadIDAttribute.

// fenceConcurrency bounds the records that one token rewrites at once.
const fenceConcurrency = 64

func isLegacyUploadID(id string) bool { return !object.IsCurrentUploadID(id) }

// finishLegacyUploads precedes each token of request, whose key has the entry base.
func (r Resolver) finishLegacyUploads(ctx context.Context, config *routing.Config, request *wire.TokenRequest, base *object.Entry) error {
	if err := r.fenceLegacyUploads(ctx, config, request.Key); err != nil {
		return err
	}
	// No successor of base may precede these objects, because other tokens would then take them for bypassed.
	err := r.writeTimestampedUploads(ctx, config, request.Key, base)
	if err == nil {
		err = r.resolveLegacyInstance(ctx, config, request.Key, base)
	}
	// A delete must get through on full disks. Above the upgrade base, a blind one hides these objects whenever they are written.
	isBlindDelete := request.Condition.Kind == wire.Unconditional && request.Write == wire.WriteTombstone
	if isBlindDelete && consensus.ComputeSuccessor(config, request.Key, base.Version).IsUpgraded() && peer.GetNewerConfig(config, err) == nil {
		return nil
	}
	return err
}

// fenceLegacyUploads rewrites each open record of key once, by R7. That either commits a decision which an earlier release has
// left accepted, or rules it out.
func (r Resolver) fenceLegacyUploads(ctx context.Context, config *routing.Config, key string) error {
	recordKeys, err := r.listUploadRecords(ctx, config, key, func(item *wire.ListItem) bool {
		return object.NeedsUploadFence(key, item.Key, item.PartCount, item.MD5)
	})
	if err != nil {
		return err
	}
	var fences errgroup.Group
	fences.SetLimit(fenceConcurrency)
	for _, index := range rand.Perm(len(recordKeys)) { // In a common order, a request and its hedge would preempt each other on every record.
		fences.Go(func() error { return r.fenceRecord(ctx, config, key, recordKeys[index]) })
	}
	return fences.Wait()
}

func (r Resolver) fenceRecord(ctx context.Context, config *routing.Config, key, recordKey string) error {
	record, err := r.ReadEntry(ctx, config, recordKey, false)
	if err != nil || !record.IsLive() || !object.NeedsUploadFence(key, record.Key, record.PartCount, record.MD5) {
		return err
	}
	fenced := *record
	fenced.Version, fenced.WriterID, fenced.MD5 = consensus.ComputeSuccessor(config, recordKey, record.Version), rand.Uint64()|1, object.FencedUploadMD5
	switch err := r.WriteOrdered(ctx, config, &fenced, false); wire.GetCode(err) {
	case wire.CodeOK, wire.CodeConflict:
		return nil
	case wire.CodeOutcomeUnknown, wire.CodeSuperseded:
		return wire.NewError(wire.CodeUnavailable, "upload record %q was not rewritten: %v", recordKey, err)
	default:
		return err
	}
}

// writeTimestampedUploads writes the objects of the timestamped decisions above base, unless base has bypassed them. A token must
// not be issued after an error: such an object would overwrite the token's write.
func (r Resolver) writeTimestampedUploads(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	return r.visitDecisions(ctx, config, key, isLegacyUploadID, func(_ string, decision *wire.PutRequest) error {
		if decision.Token.WriterID != 0 || !base.Version.IsBelow(decision.Token.Version) || decision.Token.IsBypassed(base.Version) {
			return nil
		}
		if write, err := decision.CreateEntry(nil); err == nil { // No call can write an invalid decision.
			return r.WriteBack(ctx, config, write)
		}
		return nil
	})
}

// resolveLegacyInstance finishes the decisions in base's own instance, if the next write of key takes the upgrade base and so does not
// compete with them. A token must not be issued after an error: both writes could succeed on a condition that only base satisfies.
func (r Resolver) resolveLegacyInstance(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	if !consensus.NeedsUpgradeBase(config, key, base.Version) || config.Settings.Site.Generation > 0 { // See refuseCopiedDecision.
		return nil
	}
	return r.visitDecisions(ctx, config, key, object.IsValidUploadID, func(id string, decision *wire.PutRequest) error {
		write, err := decision.CreateEntry(nil)
		if err != nil || decision.Token.Version != consensus.ComputeDirectSuccessor(config, base.Version) {
			return nil //nolint:nilerr // No call can write an invalid decision.
		}
		switch err := r.WriteOrdered(ctx, config, write, true); wire.GetCode(err) {
		case wire.CodeConflict, wire.CodeSuperseded:
			return nil
		case wire.CodeOutcomeUnknown:
			return wire.NewError(wire.CodeUnavailable, "the object of upload %s of key %q was not written: %v", id, key, err)
		default:
			return err
		}
	})
}

// StoreLegacyReceipts precedes each token that replaces base, and preserves the outcome of the decisions in base's instance.
// A loss needs a receipt too, because an earlier release replaced objects without one. So does a timestamped decision that base
// has reached, because a version above the upgrade base does not tell whether it was bypassed.
func (r Resolver) StoreLegacyReceipts(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	return r.visitDecisions(ctx, config, key, isLegacyUploadID, func(id string, decision *wire.PutRequest) error {
		switch {
		case decision.Token.WriterID == 0 && consensus.NeedsUpgradeBase(config, key, base.Version) && !base.Version.IsBelow(decision.Token.Version):
			return r.writeReceipt(ctx, config, object.FormatReceiptKey(key, id))
		case decision.Token.Version != base.Version || base.WriterID == 0 || decision.Entry.GetAttribute(object.UploadIDAttribute) != "":
			return nil
		case decision.Token.WriterID == base.WriterID:
			return r.writeReceipt(ctx, config, object.FormatReceiptKey(key, id))
		}
		return r.writeReceipt(ctx, config, object.FormatLossReceiptKey(key, id))
	})
}
