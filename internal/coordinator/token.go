package coordinator

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// CreateToken fixes the version of a write (R5), or tests its condition and pins the base (R7). It stores nothing new.
func (c *Coordinator) CreateToken(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (wire.Token, error) {
	token := wire.Token{ModifiedAt: c.Clock().UnixNano()}
	operationID := rand.Uint64() | 1
	err := runOperation(config, func(config *routing.Config) (err error) {
		if request.Condition.Kind == wire.Unconditional {
			token.Version.OperationID = operationID
			token.Version.Timestamp, err = c.pickTimestamp(ctx, config, request, uint64(max(token.ModifiedAt, 1)))
			return err
		}
		base, _, err := c.readKey(ctx, config, &wire.GetRequest{Key: request.Key, IsHeadOnly: true})
		if err != nil {
			return err
		}
		token.Version, token.WriterID = base.Version.GetSuccessor(), operationID
		return CheckCondition(request.Condition, base)
	})
	if err != nil {
		return wire.Token{}, err
	}
	token.MAC = c.computeMAC(config.BucketID, request.Key, request.Digest, &token)
	return token, nil
}

// pickTimestamp returns a timestamp no lower than now, and above every version and reservation of a quorum.
func (c *Coordinator) pickTimestamp(ctx context.Context, config *routing.Config, request *wire.TokenRequest, now uint64) (uint64, error) {
	versions, err := c.queryVersions(ctx, config, request, now)
	if err != nil {
		return 0, err
	}
	timestamp := max(now, versions.Highest.Timestamp+1, versions.Reserved+1)
	if request.ShouldReserve && timestamp > now { // The first round reserved too little.
		_, err = c.queryVersions(ctx, config, request, timestamp)
	}
	return timestamp, err
}

func (c *Coordinator) queryVersions(ctx context.Context, config *routing.Config, request *wire.TokenRequest, reserve uint64) (peer.Versions, error) {
	round := &peer.VersionRound{Config: config, Key: request.Key}
	if request.ShouldReserve {
		round.Reserve = reserve
	}
	if c.Replicas.IsVoter(config) {
		// After a failure, CollectVersions asks this node again like any other, and handles the cause.
		if answer := c.Replicas.AnswerQuery(&wire.VersionQuery{Fence: wire.NewFence(config), Key: request.Key, Reserve: round.Reserve}); answer.Code == wire.CodeOK {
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

// computeMAC binds a token to one bucket, key and content, so that a client can neither invent a version nor use one twice.
func (c *Coordinator) computeMAC(bucketID routing.BucketID, key string, digest uint64, token *wire.Token) [16]byte {
	message := make([]byte, 0, 56+len(key))
	for _, field := range [...]uint64{uint64(bucketID), digest, token.Version.Timestamp, token.Version.OperationID,
		token.Version.CASCount, token.WriterID, uint64(token.ModifiedAt)} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	mac := hmac.New(sha256.New, c.TokenKey)
	mac.Write(append(message, key...))
	return [16]byte(mac.Sum(nil))
}
