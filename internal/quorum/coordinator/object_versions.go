package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file runs the operations on the S3 versions of a key (docs/internals/rules.md).

// addsVersion reports whether the write of request adds a version. A probe has no digest, so no entry matches its token.
func addsVersion(config *routing.Config, request *wire.TokenRequest) bool {
	return config.Settings.IsVersioned() && !object.IsHiddenKey(request.Key) && request.Digest != [len(request.Digest)]byte{}
}

// createVersionedToken returns the token of a write that adds a version, without a MAC, once the base is archived (A2).
func (c *Coordinator) createVersionedToken(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (token wire.Token, err error) {
	err = c.runWithArchivableHead(ctx, config, request.Key, func() (err error) {
		token, err = c.attemptVersionedToken(ctx, config, request)
		return err
	})
	return token, err
}

// maxReissueCount covers the repetition of a copied head, and a new ID for its version.
const maxReissueCount = 2

// runWithArchivableHead runs addVersion, and runs it again after each reissue that the head of key has needed (A2).
func (c *Coordinator) runWithArchivableHead(ctx context.Context, config *routing.Config, key string, addVersion func() error) error {
	for range maxReissueCount {
		if err := addVersion(); !errors.Is(err, archive.ErrNeedsReissue) {
			return err
		}
		_, err := c.repeatChange(ctx, config, &wire.ChangeVersionRequest{Key: key, Action: wire.ReissueVersion})
		if wire.GetCode(err) == wire.CodeOutcomeUnknown { // The caller's own write has stored nothing.
			return wire.NewError(wire.CodeUnavailable, "reissue the current version of key %q: %v", key, err)
		} else if err != nil {
			return err
		}
	}
	return addVersion()
}

func (c *Coordinator) attemptVersionedToken(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (token wire.Token, err error) {
	endTurn, err := c.waitForKey(ctx, config, request.Key)
	if err != nil {
		return token, err
	}
	defer func() {
		if err == nil {
			endTurn(queuedPutDelay)
		} else {
			endTurn(0)
		}
	}()
	token, found, err := c.createOrderedToken(ctx, config, request, true)
	if err != nil {
		return token, err
	}
	return token, c.getArchive().PrepareWrite(ctx, config, request.Key, found.getItem(), config.Settings.Versioning == routing.VersioningSuspended)
}

// recoverVersionState returns request with the VersionState that a client of an earlier release has dropped from its token.
// The result is nil if the write is stored already.
func (c *Coordinator) recoverVersionState(ctx context.Context, config *routing.Config, request wire.PutRequest, body []byte) (recovered *wire.PutRequest, err error) {
	key, token := request.Entry.Key, &request.Token
	err = runOperation(config, config.Interval.ComputeRoutingKey(key), func(config *routing.Config) error {
		if err := checkWriteRole(config, key); err != nil {
			return err
		}
		head, err := archiveQuorum{c}.ReadItem(ctx, config, key, true)
		if err != nil || head.Entry.Version == token.Version && head.Entry.WriterID == token.WriterID {
			return err
		}
		token.VersionState = archive.CreateTokenState(config, head.Entry, token)
		if consensus.ComputeSuccessor(config, key, head.Entry.Version) != token.Version || !c.isTokenValid(config.GetBucketID(), token, &request.Entry, body) {
			return wire.NewError(wire.CodeSuperseded, "key %q or the settings of its bucket have changed since the token", key)
		}
		recovered = &request
		return nil
	})
	return recovered, err
}

// applyPendingChange makes the archive show the write of head, which is chosen. So the space of a removed version is free before
// the reply. Reads do not depend on it, and the key's next token repeats it.
func (c *Coordinator) applyPendingChange(ctx context.Context, config *routing.Config, head *object.Entry) {
	if hasPendingChange(head.GetAttribute(object.VersionStateAttribute)) {
		_ = runOperation(config, config.Interval.ComputeRoutingKey(head.Key), func(config *routing.Config) error {
			return c.getArchive().ApplyPendingChange(ctx, config, head)
		})
	}
}

func hasPendingChange(encodedState string) bool {
	return encodedState != "" && new(object.DecodeVersionState(encodedState)).HasPendingChange()
}

// ReadVersion returns one version of a key (A6).
func (c *Coordinator) ReadVersion(ctx context.Context, config *routing.Config, request *wire.GetVersionRequest) (reply *wire.GetVersionReply, err error) {
	err = runOperation(config, request.ComputeRoutingKey(config.Interval), func(config *routing.Config) (err error) {
		if err = c.prepareRead(ctx, config, request.Key); err == nil {
			reply, err = c.getArchive().ReadVersion(ctx, config, request)
		}
		return err
	})
	return reply, err
}

// ChangeVersion runs request until it wins an instance of its key, or needs none.
func (c *Coordinator) ChangeVersion(ctx context.Context, config *routing.Config, request *wire.ChangeVersionRequest) (*wire.ChangeVersionReply, error) {
	reply := new(wire.ChangeVersionReply)
	return reply, runOperation(config, request.ComputeRoutingKey(config.Interval), func(config *routing.Config) (err error) {
		if err := checkWriteRole(config, request.Key); err != nil {
			return err
		} else if err := c.importIfUnwritten(ctx, config, request.Key); err != nil {
			return err
		}
		return c.runWithArchivableHead(ctx, config, request.Key, func() (err error) {
			*reply, err = c.repeatChange(ctx, config, request)
			return err
		})
	})
}

func (c *Coordinator) repeatChange(ctx context.Context, config *routing.Config, request *wire.ChangeVersionRequest) (wire.ChangeVersionReply, error) {
	for attempt := 0; ; attempt++ {
		start := time.Now()
		reply, err := c.attemptChange(ctx, config, request, request.HasTurn && attempt == 0)
		if code := wire.GetCode(err); code != wire.CodeConflict && code != wire.CodeSuperseded {
			return reply, err
		} else if clock.Sleep(ctx, paxos.ComputeBackoff(attempt, time.Since(start), maxRoundBackoff)) != nil {
			return reply, wire.NewError(wire.CodeUnavailable, "%v", err)
		}
	}
}

func (c *Coordinator) attemptChange(ctx context.Context, config *routing.Config, request *wire.ChangeVersionRequest, hasTurn bool) (reply wire.ChangeVersionReply, err error) {
	endTurn := func(time.Duration) {}
	if !hasTurn {
		if endTurn, err = c.waitForKey(ctx, config, request.Key); err != nil {
			return reply, err
		}
	}
	next, isSkipped, err := c.prepareChange(ctx, config, request)
	switch {
	case next.Entry != nil:
		endTurn(queuedPutDelay)
	case request.Selector != nil && wire.GetCode(err) == wire.CodePreconditionFailed:
		endTurn(repeatedChangeDelay) // At the end of a busy key's queue, every repetition would be outdated too.
	default:
		endTurn(0)
	}
	if next.Entry == nil {
		return wire.ChangeVersionReply{IsSkipped: isSkipped}, err
	}
	if err = c.waitForWriteLimit(ctx, config, len(next.Body)); err == nil {
		err = c.writeConditionally(ctx, config, replica.Item{Entry: next.Entry, Body: next.Body}, false)
	}
	if err == nil && config.Settings.IsVersioned() {
		c.applyPendingChange(ctx, config, next.Entry)
	}
	return wire.ChangeVersionReply{HeadVersion: next.Entry.Version}, err
}

func (c *Coordinator) prepareChange(ctx context.Context, config *routing.Config, request *wire.ChangeVersionRequest) (next archive.Item, isSkipped bool, err error) {
	tokenRequest := &wire.TokenRequest{Key: request.Key, Condition: wire.Condition{Kind: wire.IfVersion}, Write: wire.WriteTombstone}
	found, _, err := c.findBase(ctx, config, tokenRequest, true)
	if err != nil {
		return next, false, err
	}
	tokenRequest.Condition.Version = found.entry.Version
	token, err := completeToken(config, tokenRequest, found, 0)
	if err != nil {
		return next, false, err
	} else if token.ShouldYield && request.Action == wire.ExpireVersion { // A sweep's consecutive writes would starve a client's.
		return next, false, wire.NewError(wire.CodeConflict, "a write of key %q has priority", request.Key)
	}
	return c.getArchive().PrepareChange(ctx, config, archive.Change{Request: request, Head: found.getItem(), Token: token,
		CheckQuota: func(added *object.Entry) error {
			return c.checkQuota(ctx, config, &wire.TokenRequest{Key: request.Key, Write: wire.GetContentKind(added), Size: added.Size}, found.entry)
		},
		CheckSpace: func(kind wire.WriteKind) error { return c.checkFreeSpace(ctx, config, request.Key, kind) }})
}

// listPage is ListAtVersion, or a page of versions if request asks for those.
func (c *Coordinator) listPage(ctx context.Context, config *routing.Config, request *wire.ListRequest) (*wire.ListReply, error) {
	if request.IncludeVersions && config.Settings.IsVersioned() {
		return c.getArchive().ListVersions(ctx, config, request)
	}
	plain := *request
	plain.IncludeVersions = false
	return c.ListAtVersion(ctx, config, &plain)
}

// ListFirstItem returns a page with the first object or version from the routing key from on, or an empty page that
// reaches the end of the partition. It lists under exactly config, which may be sealed (R13).
func (c *Coordinator) ListFirstItem(ctx context.Context, config *routing.Config, from string) (*wire.ListReply, error) {
	page, err := c.ListAtVersion(ctx, config, &wire.ListRequest{Limit: 1, From: from})
	if err != nil || len(page.Items) > 0 || !config.Settings.IsVersioned() {
		return page, err
	}
	for request := (&wire.ListRequest{Limit: 1, From: from, IncludeVersions: true}); ; {
		heads, err := c.ListAtVersion(ctx, config, request)
		if err != nil || len(heads.Items) == 0 {
			return page, err
		} else if heads.Items[0].IsVersion() {
			return heads, nil
		}
		request.StartAfter = heads.Items[0].Key
	}
}

// FindFirstItem is ListFirstItem under config or a newer one, which must be open.
func (c *Coordinator) FindFirstItem(ctx context.Context, config *routing.Config, from string) (page *wire.ListReply, err error) {
	err = runOperation(config, from, func(config *routing.Config) (err error) {
		if err = checkReadRole(config, ""); err == nil {
			page, err = c.ListFirstItem(ctx, config, from)
		}
		return err
	})
	return page, err
}
