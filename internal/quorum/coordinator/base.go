package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// baseWriteBackTimeout bounds how long a blind write waits for a source to fetch the chunks of the entry that it replaces.
const baseWriteBackTimeout = 100 * time.Millisecond

// tokenBase is the result of a token's round. The members of a group share it, and do not modify it.
type tokenBase struct {
	entry       *object.Entry // The write succeeds it (R7).
	isConfirmed bool          // Every later read returns entry or a higher version.
	preceding   wire.PrecedingWrites
	draft       wire.Token // See createDraftToken.
	// body and isDamaged are set only for a write that needs the content of its base.
	body      []byte
	isDamaged bool
}

func (b *tokenBase) getItem() archive.Item {
	return archive.Item{Entry: b.entry, Body: b.body, IsDamaged: b.isDamaged}
}

// readBase runs the round of a token, which also prepares the ballot of its put (W1). A blind write need not confirm a base
// which R7 has chosen: a later write that misses the base learns it from the base's own instance.
// Nor does a write on the upgrade base, in whose instance every later write competes, unless a receipt depends on the entry.
// With needsContent, the base is confirmed, and has its attributes and its inline body.
func (c *Coordinator) readBase(ctx context.Context, config *routing.Config, request *wire.TokenRequest, needsContent bool) (_ *tokenBase, err error) {
	isBlind := request.Condition.Kind == wire.Unconditional
	base, options := &tokenBase{isConfirmed: true, draft: c.createDraftToken(config)}, &readOptions{acceptsDamage: isBlind || needsContent}
	writeBack := func(ctx context.Context, config *routing.Config, item replica.Item, holders routing.Set) error {
		isOrdered := item.Entry.WriterID != 0 || consensus.NeedsUpgradeBase(config, request.Key, item.Entry.Version) && options.versions.Preceding&wire.PrecedingUpload == 0
		if !isBlind || needsContent || request.Write == wire.WriteNothing || item.Entry.IsInline() || !isOrdered {
			return c.writeBack(ctx, config, item, holders)
		}
		ctx, cancel := context.WithTimeout(ctx, baseWriteBackTimeout)
		defer cancel()
		if err := c.writeBack(ctx, config, item, holders); wire.GetCode(err) != wire.CodeUnavailable {
			return err
		}
		base.isConfirmed = false
		return nil
	}
	if isObjectWrite(config, request) {
		options.token = request
	}
	var state *keyState
	now := time.Now()
	if request.Write != wire.WriteNothing {
		state = c.keys.lockState(config, request.Key, now)
		options.prepare = new(state.prepared.BeginRound(c.Replicas.Promises, config.Version))
		state.unlock()
	}
	base.entry, base.body, err = c.readEntry(ctx, config, &wire.GetRequest{Key: request.Key, IsHeadOnly: !needsContent}, options, writeBack)
	if base.isDamaged = needsContent && options.isDamaged; base.isDamaged {
		base.entry, err = c.readDamagedEntry(config, base.entry)
	}
	if err != nil {
		return nil, err
	}
	if state != nil {
		successor := consensus.ComputeSuccessor(config, request.Key, base.entry.Version)
		state.lock()
		state.recordRound(*options.prepare, successor, options.versions.IsPrepared(config, successor), now)
		state.unlock()
	}
	base.preceding = options.versions.Preceding
	return base, nil
}

// isObjectWrite reports whether request announces a write of a user's object.
func isObjectWrite(config *routing.Config, request *wire.TokenRequest) bool {
	return request.Write != wire.WriteNothing && !object.IsHiddenKey(request.Key) && config.PartitionID != routing.SystemBucketID
}
