package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Extensions of the hedge delay of a put, for its body and for the chunks that the sources must check.
const (
	putDelayPerByte  = 50 * time.Nanosecond
	putDelayPerChunk = 100 * time.Microsecond
)

// WriteOptions modify a write.
type WriteOptions struct {
	Condition wire.Condition
	// ShouldReserve orders later writes of a hidden key after this one even if it is abandoned; see wire.TokenRequest.
	ShouldReserve bool
	// BeforeStore runs after each token has been obtained, and while blobs are copied. An error cancels the write, and is returned as it is.
	BeforeStore func() error
	// BeforeOverwrite follows BeforeStore if an R7 token would replace an entry or tombstone, and receives the version and time of that.
	// The creation of a bucket whose name was used before counts as a delete of every key, with the zero version.
	// Its duration does not count toward the timeout. An error cancels the write, and is returned as it is.
	BeforeOverwrite func(version object.Version, modifiedAt time.Time) error
	// IsCausedByRace is nil, or reports whether an error of BeforeOverwrite is due to other writes of the key. Write then
	// succeeds nevertheless if those overwrite it soon.
	IsCausedByRace func(error) bool
	// EarlierToken is an unused token that CreateToken has issued for this write, or nil. Write counts it as its first one.
	EarlierToken *wire.Token
	// BlobSourceKey names another key of the bucket whose blobs the entry shares. If a split separates the two keys, the
	// write has no effect and fails with CodeMissingChunk (R15), or copies the blobs if it may have had one.
	BlobSourceKey string
	// NeedsVersion makes a write that has been overwritten fail with CodeOutcomeUnknown if it may have been stored first. Its
	// version is then unknown too.
	NeedsVersion bool
	// MayShareTombstone lets a delete with wire.IfAbsent succeed unstored if another tombstone has reached the version of its first token.
	MayShareTombstone bool
	// RequiresUnversioned makes the write fail with ErrVersioned if it would add a version.
	RequiresUnversioned bool
	// MayStoreAsChunk lets Write upload an inline body as a chunk if conditional writes overtake its transit.
	MayStoreAsChunk bool
	// NeedsObjectSpace makes the write of an upload record fail with CodeDiskFull unless a quorum has space for the upload's object.
	NeedsObjectSpace bool
	// IsAssembled says that the entry consists of stored parts, which count toward a quota already.
	IsAssembled bool
	// ImportID and ImportedModifiedAt are as in wire.TokenRequest. Only a peer may set them.
	ImportID           uint64
	ImportedModifiedAt int64
	// StateVersionLimit is as in wire.TokenRequest.
	StateVersionLimit uint64
	// InlineBody is the body to which CreateToken binds the token. Write ignores it.
	InlineBody []byte
	// PriorityDuration is for CreateToken after a lost race; see ComputePriorityDuration. Write sets it by itself.
	PriorityDuration time.Duration
}

func (d *Dispatcher) checkOverwrite(bucket string, token *wire.Token, options *WriteOptions) error {
	if options.BeforeOverwrite == nil {
		return nil
	}
	if token.ReadVersion != (object.Version{}) {
		return options.BeforeOverwrite(token.ReadVersion, time.Unix(0, token.ReadModifiedAt))
	}
	// The token's reply has brought the newest config. A re-created bucket lacks the tombstones of the earlier one (R13).
	if found := d.findBucket(bucket); found != nil && found.state.Load().FirstVersion > 1 {
		return options.BeforeOverwrite(object.Version{}, time.Unix(0, found.state.Load().Settings.CreatedAt))
	}
	return nil
}

// WriteResult describes an acknowledged write.
type WriteResult struct {
	Version       object.Version
	ModifiedAt    int64
	ConfigVersion uint64 // Of the config under which the write was served.
	// OverwrittenWriterID is not 0 if the write was acknowledged as overwritten. Version is then that of another write, after
	// which this one is ordered. With WriteOptions.NeedsVersion, such a write was never stored.
	OverwrittenWriterID uint64
	// VersionState describes the version that the write has added. It is zero unless the bucket has versioning.
	VersionState object.VersionState
}

// Write stores entry, whose body is inline or its already uploaded extents, or a tombstone (R5, R7). entry must have
// its Key, Size and Checksum set; its Version, ModifiedAt and WriterID are ignored.
func (d *Dispatcher) Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options WriteOptions) (WriteResult, error) {
	start, deadline := time.Now(), d.computeDeadline(ctx)
	options.InlineBody = inline
	var first wire.Token
	for conflictCount := 0; ; conflictCount++ {
		attemptedAt := time.Now()
		token, err := d.createToken(ctx, bucket, entry, options, deadline)
		if err != nil {
			return WriteResult{}, err
		}
		if conflictCount == 0 {
			first = *cmp.Or(options.EarlierToken, &token.Token)
		}
		if first.IsOverwritten(&token.Token, false) {
			return token.createResult(&first), nil
		}
		// The newer tombstone voids every token that was issued before this write began, as the write's own would (R7).
		if options.MayShareTombstone && token.VersionState == "" && options.Condition.Kind == wire.IfAbsent && !token.ReadVersion.IsBelow(first.Version) {
			return WriteResult{Version: token.ReadVersion, ModifiedAt: token.ReadModifiedAt, ConfigVersion: token.configVersion}, nil
		}
		checkedAt := time.Now()
		if err := d.checkOverwrite(bucket, &token.Token, &options); err != nil {
			if options.IsCausedByRace != nil && options.IsCausedByRace(err) {
				if probe, isOverwritten := d.waitForOverwrite(ctx, bucket, entry.Key, &first, token, deadline); isOverwritten {
					return probe.createResult(&first), nil
				}
			}
			return WriteResult{}, err
		}
		deadline = deadline.Add(time.Since(checkedAt))
		if token.isDelayedByLink && time.Since(start) < maxPacedDuration {
			deadline = d.computeDeadline(ctx)
		}
		// Only these codes prove that the token can never take effect, so nothing else may lead to a new one. putEntry
		// returns CodeSuperseded only if none of its attempts can have been executed.
		result, err := d.putEntry(ctx, bucket, &wire.PutRequest{Token: token.Token, Entry: *entry}, inline, &token, deadline)
		if token.putDeadline.After(deadline) && time.Since(start) < maxPacedDuration {
			deadline = token.putDeadline
		}
		if code := wire.GetCode(err); (code == wire.CodeOutcomeUnknown || code == wire.CodeMissingChunk) && d.checkSharedBlobs(bucket, entry, options) != nil {
			unknownErr := wire.NewError(wire.CodeOutcomeUnknown, "a split has separated key %q from its blobs: %v", entry.Key, err)
			result, err = d.repeatWithCopiedBlobs(ctx, bucket, token.Token, entry, options, unknownErr)
			deadline = d.computeDeadline(ctx)
		}
		switch code := wire.GetCode(err); {
		case code == wire.CodeOutcomeUnknown && object.IsBlindWriter(token.WriterID) && !options.NeedsVersion:
			if probe, probeErr := d.probeKey(ctx, bucket, entry.Key, deadline); probeErr == nil && token.IsOverwritten(&probe.Token, true) {
				return probe.createResult(&token.Token), nil
			}
			return result, err
		case code == wire.CodeInvalid && d.isRecreatedSince(bucket, token.configVersion): // The put has reached the later bucket.
			return result, wire.NewError(wire.CodeNoSuchBucket, "bucket %q was deleted during the write", bucket)
		case code != wire.CodeConflict && code != wire.CodeSuperseded:
			return result, err
		}
		d.writeAffinities.getSlot(entry.Key).recordRace()
		if winnerID := wire.GetStatus(err).WinnerID; token.IsOverwrittenBy(winnerID) {
			token.ReadVersion, token.ReadWriterID, token.ReadModifiedAt = token.Version, winnerID, token.ModifiedAt // Those of its group.
			return token.createResult(&first), nil
		}
		options.PriorityDuration = ComputePriorityDuration(&token.Token, time.Since(attemptedAt))
		if options.MayStoreAsChunk && len(inline) >= minSlowBodySize && options.PriorityDuration > maxInlinePriorityDuration {
			if entry, err = d.uploadInlineBody(ctx, bucket, *entry, inline); err != nil {
				return WriteResult{}, err
			}
			inline, options.InlineBody, deadline = nil, nil, d.computeDeadline(ctx)
		}
		_ = clock.Sleep(ctx, clock.ComputeBackoff(conflictCount, time.Millisecond, 50*time.Millisecond)) // createToken checks ctx.
	}
}

// isRecreatedSince reports whether the cached bucket called name began after configVersion (R13).
func (d *Dispatcher) isRecreatedSince(name string, configVersion uint64) bool {
	bucket := d.findBucket(name)
	return bucket != nil && bucket.state.Load().FirstVersion > configVersion
}

// issuedToken is a token with the circumstances of its issue.
type issuedToken struct {
	wire.Token
	configVersion uint64
	issuer        *server
	// putDeadline is the deadline with which the token's put ended. A slow link or a write limit extends it.
	putDeadline time.Time
	// isDelayedByLink is set if a slow link has extended the deadline of the token's request.
	isDelayedByLink bool
}

// createResult acknowledges the write of overwritten on the evidence of t.
func (t *issuedToken) createResult(overwritten *wire.Token) WriteResult {
	// The write is ordered directly before the one that has overwritten it, which is timestamped unless t has read it.
	result := WriteResult{Version: object.Version{Timestamp: t.ReadVersion.Timestamp}, ConfigVersion: t.configVersion,
		ModifiedAt: object.ComputeOverwrittenModifiedAt(overwritten.ModifiedAt, t.ReadModifiedAt), OverwrittenWriterID: overwritten.WriterID}
	if object.HasConfirmedBase(t.ReadWriterID) {
		result.Version = t.ReadVersion
		result.Version.CASCount--
	}
	return result
}

// ProbeKey returns a blind token that is only good for its description of the key's entry or tombstone.
func (d *Dispatcher) ProbeKey(ctx context.Context, bucket, key string) (wire.Token, error) {
	probe, err := d.probeKey(ctx, bucket, key, d.computeDeadline(ctx))
	return probe.Token, err
}

func (d *Dispatcher) probeKey(ctx context.Context, bucket, key string, deadline time.Time) (issuedToken, error) {
	return d.requestToken(ctx, bucket, &wire.TokenRequest{Key: key, ShouldReserve: true, Write: wire.WriteNothing}, deadline)
}

// CreateToken tests the condition and fixes the version of a write of entry. It stores nothing.
func (d *Dispatcher) CreateToken(ctx context.Context, bucket string, entry *object.Entry, options WriteOptions) (wire.Token, error) {
	token, err := d.createToken(ctx, bucket, entry, options, d.computeDeadline(ctx))
	if err == nil {
		err = d.checkOverwrite(bucket, &token.Token, &options)
	}
	return token.Token, err
}

// WriteWithToken stores the entry for which token was created. It may be repeated with the same token at any time.
// After CodeConflict the token is void. After CodeSuperseded it is void unless another call has used it.
func (d *Dispatcher) WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (WriteResult, error) {
	return d.putEntry(ctx, bucket, &wire.PutRequest{Token: token, Entry: *entry, IsRepeated: true}, inline, new(issuedToken), d.computeDeadline(ctx))
}

func (d *Dispatcher) requestToken(ctx context.Context, bucket string, request *wire.TokenRequest, deadline time.Time) (token issuedToken, err error) {
	c := d.createTokenCall(bucket, request)
	c.bucketName, c.deadline, c.decodeReply = bucket, deadline, createDecoder(&token.Token)
	c.preferred = d.selectRaceCoordinator(bucket, request.Key)
	token.configVersion, err = d.executeCall(ctx, c)
	token.issuer, token.isDelayedByLink = c.servedBy, c.deadline.After(deadline)
	return token, err
}

func (d *Dispatcher) createToken(ctx context.Context, bucket string, entry *object.Entry, options WriteOptions, deadline time.Time) (issuedToken, error) {
	kind, size := wire.GetContentKind(entry), entry.Size // A version state in entry is that of a copy's source, and is not stored.
	if options.IsAssembled {
		size = 0
	}
	if options.NeedsObjectSpace {
		kind = wire.WriteReference
	}
	token, err := d.requestTokenInTurn(ctx, bucket, wire.TokenRequest{Key: entry.Key, Digest: entry.ComputeDigest(options.InlineBody), Condition: options.Condition,
		ShouldReserve: options.ShouldReserve, Write: kind, PriorityMillis: uint32(options.PriorityDuration.Milliseconds()),
		ImportID: options.ImportID, ImportedModifiedAt: options.ImportedModifiedAt, Size: size, StateVersionLimit: options.StateVersionLimit}, deadline)
	if err == nil { // The token's reply has brought the newest config.
		err = d.checkSharedBlobs(bucket, entry, options)
	}
	if err == nil && options.RequiresUnversioned && token.VersionState != "" {
		err = ErrVersioned
	}
	if err == nil && options.BeforeStore != nil {
		err = options.BeforeStore()
	}
	if err != nil {
		return issuedToken{}, err
	}
	return token, nil
}

// checkSamePartition fails if the cached config of key excludes sourceKey, or is splitting between the two. It only avoids
// an unknown outcome: a source never stores an entry whose chunks it lacks.
func (d *Dispatcher) checkSamePartition(bucket, sourceKey, key string) error {
	if found := d.findKeyRoute(bucket, key); found != nil {
		config, keySpace := found.config, found.partition.bucket.getKeySpace()
		source, destination := keySpace.ComputeRoutingKey(sourceKey), keySpace.ComputeRoutingKey(key)
		if config.Interval.Contains(source) && (!config.IsSplitting() || (source < config.Split.Point) == (destination < config.Split.Point)) {
			return nil
		}
	}
	return wire.NewError(wire.CodeMissingChunk, "keys %q and %q of bucket %q are in different partitions", sourceKey, key, bucket)
}

func (d *Dispatcher) putEntry(ctx context.Context, bucket string, request *wire.PutRequest, inline []byte, issued *issuedToken, deadline time.Time) (WriteResult, error) {
	c := createPutCall(request, inline)
	c.bucketName, c.deadline = bucket, deadline
	c.preferred, c.preferredVersion = issued.issuer, issued.configVersion
	execute := d.executeCall
	if !request.Entry.IsInline() {
		execute = d.executeUploadStep
	}
	configVersion, err := execute(ctx, c)
	if issued.putDeadline = c.deadline; err != nil {
		return WriteResult{}, err
	}
	return WriteResult{Version: request.Token.Version, ModifiedAt: request.Token.ModifiedAt, ConfigVersion: configVersion,
		VersionState: object.DecodeVersionState(request.Token.VersionState)}, nil
}

func (d *Dispatcher) createTokenCall(bucket string, request *wire.TokenRequest) *call {
	c := &call{method: wire.MethodToken, class: classRead, key: request.Key, message: request, request: request}
	if d.IsVersioned(bucket) && !object.IsHiddenKey(request.Key) && request.Write != wire.WriteNothing {
		c.class, c.minHedgeDelay = classPut, minProposalHedgeDelay
		if d.selectRaceCoordinator(bucket, request.Key) != nil {
			c.extraHedgeDelay = versionedWriteDelay
		}
	}
	return c
}

func createPutCall(request *wire.PutRequest, inline []byte) *call {
	c := &call{method: wire.MethodPut, class: classPut, key: request.Entry.Key, message: request, request: request,
		body: inline, isConditional: request.Token.WriterID != 0}
	c.extraHedgeDelay = computePutDelay(&request.Entry, inline)
	if c.isConditional {
		c.minHedgeDelay = minProposalHedgeDelay
	}
	return c
}

func createPutChunkCall(request *wire.PutChunkRequest, body []byte) *call {
	return &call{method: wire.MethodPutChunk, class: classPutChunk, message: request, request: request, body: body, isBulk: true}
}
