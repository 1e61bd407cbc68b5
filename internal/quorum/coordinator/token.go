package coordinator

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// CreateToken fixes the version of a write (R5), or tests its condition and pins the base (R7). It stores nothing of that write.
// It returns CodeDiskFull if no quorum has space for the write.
func (c *Coordinator) CreateToken(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (wire.Token, error) {
	var token wire.Token
	err := runOperation(config, config.Interval.ComputeRoutingKey(request.Key), func(config *routing.Config) (err error) {
		if err := checkWriteRole(config, request.Key); err != nil {
			return err
		}
		if request.StateVersionLimit != 0 && config.StateVersion >= request.StateVersionLimit {
			return wire.NewError(wire.CodePreconditionFailed, "bucket %s has state version %d, expected one below %d", config.Name, config.StateVersion, request.StateVersionLimit)
		}
		if dependsOnBase(config, request) {
			if err := c.importIfUnwritten(ctx, config, request.Key); err != nil {
				return err
			}
		}
		if isTimestamped(request) {
			token = c.createDraftToken(config)
			return c.pickTimestamp(ctx, config, request, &token)
		}
		if addsVersion(config, request) {
			token, err = c.createVersionedToken(ctx, config, request)
		} else {
			token, _, err = c.createOrderedToken(ctx, config, request, false)
		}
		return err
	})
	if err != nil {
		return wire.Token{}, err
	}
	token.MAC = c.computeMAC(config.GetBucketID(), request.Key, request.Digest[:], &token)
	return token, nil
}

// createOrderedToken returns the token of a write that R7 orders, without a MAC, and its base.
func (c *Coordinator) createOrderedToken(ctx context.Context, config *routing.Config, request *wire.TokenRequest, needsContent bool) (token wire.Token, found *tokenBase, err error) {
	found, memberIndex, err := c.findBase(ctx, config, request, needsContent)
	if err != nil {
		return token, nil, err
	}
	if token, err = completeToken(config, request, found, memberIndex); err != nil {
		return token, nil, err
	} else if err := c.checkQuota(ctx, config, request, found.entry); err != nil {
		return token, nil, err
	} else if request.Condition.Kind == wire.Unconditional {
		return token, found, c.checkFreeSpace(ctx, config, request.Key, request.Write)
	}
	return token, found, c.checkConditionalSpace(ctx, config, request, found.entry)
}

// completeToken tests the condition of request, and returns its token without a MAC.
func completeToken(config *routing.Config, request *wire.TokenRequest, found *tokenBase, memberIndex int) (wire.Token, error) {
	token, base := found.draft, found.entry
	token.WriterID = object.CreateMemberID(token.Version.OperationID, memberIndex)
	token.ReadVersion, token.ReadModifiedAt = base.Version, base.ModifiedAt
	token.Version = consensus.ComputeSuccessor(config, request.Key, base.Version)
	token.ModifiedAt = computeModifiedAt(config, request.Key, base.GetReportedTime(), token.ModifiedAt)
	if request.ImportID != 0 {
		if request.ImportID != config.Settings.Site.ImportID { // A fetch may outlast its import, and a partition may learn of a new one late.
			return token, wire.NewError(wire.CodeUnavailable, "import %d of bucket %s has ended or has not started", request.ImportID, config.Name)
		}
		token.ModifiedAt = min(token.ModifiedAt, request.ImportedModifiedAt)
	}
	if found.isConfirmed { // Otherwise a read may still miss base, so no write may be acknowledged as overwritten by it.
		token.ReadWriterID = base.WriterID
	}
	// With versioning, no client of any release may find that its write has been overwritten without being stored (A5).
	mayOverwrite := !config.Settings.IsVersioned() || object.IsHiddenKey(request.Key)
	if !mayOverwrite {
		token.ReadWriterID = object.ClearConfirmedBase(token.ReadWriterID)
	}
	if addsVersion(config, request) {
		token.VersionState = archive.CreateTokenState(config, base, &token)
	}
	if request.Condition.Kind == wire.Unconditional {
		token.WriterID = object.CreateBlindWriterID(token.WriterID, found.isConfirmed && mayOverwrite)
		return token, nil
	}
	if unread := config.SelectUnread(); unread != 0 && consensus.NeedsUpgradeBase(config, request.Key, base.Version) {
		return token, wire.NewError(wire.CodeUnavailable, "node %s may hold a write of an earlier release that this condition would miss; start it, or replace its copy",
			config.Sources[slices.Collect(unread.All())[0]].NodeID)
	}
	token.ShouldYield = found.preceding&wire.PrecedingBlindWrite != 0
	return token, CheckCondition(request.Condition, base)
}

// findBase returns the base of the write of request, once the uploads that precede it have had their effect (R6).
func (c *Coordinator) findBase(ctx context.Context, config *routing.Config, request *wire.TokenRequest, needsContent bool) (base *tokenBase, memberIndex int, err error) {
	if err := c.refreshClockSample(ctx, config); err != nil {
		return nil, 0, err
	}
	if request.Condition.Kind == wire.Unconditional && request.PriorityMillis == 0 && isObjectWrite(config, request) && !needsContent {
		base, memberIndex, err = c.readGroupBase(ctx, config, request)
	} else {
		base, err = c.readBase(ctx, config, request, needsContent)
	}
	if err != nil {
		return nil, 0, err
	}
	resolver := c.getUploadResolver()
	if base.preceding&wire.PrecedingUpload != 0 {
		if err := resolver.FinishUploads(ctx, config, request, base.entry); err != nil {
			return nil, 0, err
		}
		memberIndex = 0
		if base, err = c.readBase(ctx, config, request, needsContent); err != nil {
			return nil, 0, err
		}
		if err := resolver.StoreLegacyReceipts(ctx, config, request.Key, base.entry); err != nil {
			return nil, 0, err
		}
	}
	return base, memberIndex, resolver.StoreReceipt(ctx, config, base.entry)
}

// computeModifiedAt returns the time of a write of key whose base has the time previous. The write also follows those that
// a deletion or forced recovery of the bucket has discarded.
func computeModifiedAt(config *routing.Config, key string, previous, now int64) int64 {
	if untracked := config.GetLastUntrackedWriteAt(); !object.IsHiddenKey(key) && untracked <= now+int64(object.MaxAdoptedClockLead) {
		previous = max(previous, untracked)
	}
	return object.EncodeModifiedAt(max(now, object.ComputeEarliestModifiedAt(previous, now)), previous)
}

// isTimestamped reports whether R5 orders the write of request, rather than R7. That is never so for an object: a
// timestamp sorts above every R7 write on an older base, so a write that has timed out could overwrite a later one.
func isTimestamped(request *wire.TokenRequest) bool {
	return request.Condition.Kind == wire.Unconditional && !request.ShouldReserve && object.IsHiddenKey(request.Key)
}

// createDraftToken returns a token without a MAC, whose timestamp is that of the clock.
func (c *Coordinator) createDraftToken(config *routing.Config) wire.Token {
	now := c.getWriteTime(config)
	return wire.Token{ModifiedAt: now, Version: object.Version{Timestamp: uint64(max(now, 1)), OperationID: rand.Uint64() | 1}}
}

// raiseTimestamp puts a draft token's timestamp above every version and modification time of a quorum. The
// timestamp becomes the modification time, so that overlapping writes have their times in the order of their versions.
func raiseTimestamp(token *wire.Token, versions *consensus.Versions) {
	now := token.ModifiedAt
	earliest := object.ComputeEarliestModifiedAt(versions.ModifiedAt, now)
	token.Version.Timestamp = max(token.Version.Timestamp, versions.Highest.Timestamp+1, uint64(earliest))
	writtenAt := int64(token.Version.Timestamp)
	if token.Version.IsUpgraded() || writtenAt > now+int64(object.MaxAdoptedClockLead) {
		writtenAt = max(now, earliest)
	}
	token.ModifiedAt = object.EncodeModifiedAt(writtenAt, versions.ModifiedAt)
}

func (c *Coordinator) pickTimestamp(ctx context.Context, config *routing.Config, request *wire.TokenRequest, token *wire.Token) error {
	versions, err := c.queryVersions(ctx, config, request.Key, request.Write)
	if err == nil {
		raiseTimestamp(token, &versions)
	}
	return err
}

func (c *Coordinator) queryVersions(ctx context.Context, config *routing.Config, key string, kind wire.WriteKind) (consensus.Versions, error) {
	round := &peer.VersionRound{Config: config, Key: key, Write: kind}
	if c.Replicas.IsVoter(config) {
		// After a failure, CollectVersions asks this node again like any other, and handles the cause.
		if answer := c.Replicas.AnswerQuery(new(round.GetQuery())); answer.Code == wire.CodeOK {
			round.Known.Add(config.FindIndex(c.Caller.NodeID), &answer)
		}
	}
	return c.Caller.CollectVersions(ctx, round)
}

// CheckCondition returns nil if base satisfies condition.
func CheckCondition(condition wire.Condition, base *object.Entry) error {
	var isSatisfied bool
	switch condition.Kind {
	case wire.IfAbsent:
		isSatisfied = !base.IsLive()
	case wire.IfVersion:
		isSatisfied = base.Version == condition.Version
	case wire.IfPresent, wire.IfETag:
		if !base.IsLive() {
			return wire.NewError(wire.CodeNotFound, "the key does not exist")
		}
		isSatisfied = condition.Kind == wire.IfPresent || base.GetETag() == condition.ETag
	default:
		return wire.NewError(wire.CodeInvalid, "unknown condition kind %d", condition.Kind)
	}
	if !isSatisfied {
		return wire.NewError(wire.CodePreconditionFailed, "the key has version %s", base.Version)
	}
	return nil
}

// macSuffix ends no object's key, so no message with a SHA-256 digest equals one with a legacy digest.
const macSuffix = 0xff

// isTokenValid reports whether token was issued for entry and body. The record of a decided multipart upload may hold a
// token of disk format 1 or 2.
func (c *Coordinator) isTokenValid(bucketID routing.PartitionID, token *wire.Token, entry *object.Entry, body []byte) bool {
	hasMAC := func(digest []byte) bool {
		expected := c.computeMAC(bucketID, entry.Key, digest, token)
		return hmac.Equal(expected[:], token.MAC[:]) || slices.ContainsFunc(c.OtherTokenKeys, func(tokenKey []byte) bool {
			expected := computeTokenMAC(hmac.New(sha256.New, tokenKey), bucketID, entry.Key, digest, token)
			return hmac.Equal(expected[:], token.MAC[:])
		})
	}
	digest := entry.ComputeDigest(body)
	return hasMAC(digest[:]) || entry.PartCount > 0 && !entry.IsInline() && hasMAC(binary.BigEndian.AppendUint64(nil, entry.ComputeLegacyDigest()))
}

// computeMAC binds a token to one bucket, key and content, so that a client can neither invent a version nor use one twice.
func (c *Coordinator) computeMAC(bucketID routing.PartitionID, key string, digest []byte, token *wire.Token) [16]byte {
	mac, isFound := c.macs.Get().(hash.Hash)
	if !isFound {
		mac = hmac.New(sha256.New, c.TokenKey)
	}
	defer c.macs.Put(mac)
	mac.Reset()
	return computeTokenMAC(mac, bucketID, key, digest, token)
}

func computeTokenMAC(mac hash.Hash, bucketID routing.PartitionID, key string, digest []byte, token *wire.Token) [16]byte {
	message := append(binary.BigEndian.AppendUint64(make([]byte, 0, 48+len(digest)+1+len(key)), uint64(bucketID)), digest...)
	for _, field := range [...]uint64{token.Version.Timestamp, token.Version.OperationID,
		token.Version.CASCount, token.WriterID, uint64(token.ModifiedAt)} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	message = append(message, key...)
	if len(digest) == sha256.Size {
		message = append(message, macSuffix)
	}
	if token.VersionState != "" {
		// The first byte is in no key, and the last one differs from macSuffix.
		message = append(append(append(message, macSuffix), token.VersionState...), 0)
	}
	mac.Write(message)
	return [16]byte(mac.Sum(nil))
}
