package s3

import (
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	ifSizeHeader       = "x-amz-if-match-size"
	ifModifiedAtHeader = "x-amz-if-match-last-modified-time"
	// maxConditionAttempts bounds how often the gateway tests a key that others keep changing.
	maxConditionAttempts = 8
)

// writeCondition is the precondition of a write. The cluster tests the common ones itself. The gateway tests any other
// on the entry that it reads, and makes the write conditional on that entry's version.
type writeCondition struct {
	native      wire.Condition
	accepts     func(live *object.Entry, lostWriteBound int64) bool // nil if native says everything.
	needsObject bool                                                // With accepts: an absent key is CodeNotFound.
	hasIfMatch  bool
}

func parseWriteCondition(headers message.Fields) (writeCondition, error) {
	ifMatch, ifNoneMatch := headers.Get(readConditions.ifMatch), headers.Get(readConditions.ifNoneMatch)
	if !headers.Has(ifSizeHeader) && !headers.Has(ifModifiedAtHeader) && !headers.Has(readConditions.ifUnmodifiedSince) {
		switch {
		case ifMatch == "" && ifNoneMatch == "":
			return writeCondition{}, nil
		case ifMatch == "" && ifNoneMatch == "*":
			return writeCondition{native: wire.Condition{Kind: wire.IfAbsent}}, nil
		case ifMatch == "*" && ifNoneMatch == "":
			return writeCondition{native: wire.Condition{Kind: wire.IfPresent}, hasIfMatch: true}, nil
		case ifNoneMatch == "" && !strings.Contains(ifMatch, ","):
			return writeCondition{native: wire.Condition{Kind: wire.IfETag, ETag: strings.Trim(ifMatch, `"`)}, hasIfMatch: true}, nil
		}
	}
	return parseGatewayCondition(headers)
}

// parseGatewayCondition is parseWriteCondition with a result that always has accepts.
func parseGatewayCondition(headers message.Fields) (writeCondition, error) {
	if err := readConditions.validateDates(headers); err != nil {
		return writeCondition{}, err
	}
	ifMatch, sizeText, modifiedAtText := headers.Get(readConditions.ifMatch), headers.Get(ifSizeHeader), headers.Get(ifModifiedAtHeader)
	size, sizeErr := strconv.ParseInt(sizeText, 10, 64)
	modifiedAt, isDate := parseDate(modifiedAtText)
	if sizeText != "" && sizeErr != nil || modifiedAtText != "" && !isDate {
		return writeCondition{}, s3error.New(s3error.InvalidArgument, "the expected size %q or modification time %q is malformed", sizeText, modifiedAtText)
	}
	return writeCondition{hasIfMatch: ifMatch != "", needsObject: ifMatch != "" || sizeText != "" || modifiedAtText != "", accepts: func(live *object.Entry, lostWriteBound int64) bool {
		isNoneMatchViolated, err := readConditions.evaluateConditions(headers, live, lostWriteBound)
		return err == nil && !isNoneMatchViolated && (sizeText == "" || size == live.Size) &&
			(modifiedAtText == "" || identifiesEntry(modifiedAt, live, lostWriteBound))
	}}, nil
}

// acceptsVersion tests the condition on a version that a request names, whose content never changes.
func (c *writeCondition) acceptsVersion(version *object.Entry) bool {
	switch {
	case c.accepts != nil:
		return c.accepts(version, 0)
	case c.native.Kind == wire.IfETag:
		return !version.IsTombstone && version.GetETag() == c.native.ETag
	}
	return c.native.Kind != wire.IfAbsent
}

// getWriteOptions returns the options that R7 requires of a client whose retries are new operations.
func (r *request) getWriteOptions(condition wire.Condition) dispatch.WriteOptions {
	return dispatch.WriteOptions{Condition: condition, ShouldReserve: true, BeforeStore: r.checkClientConnected, BeforeOverwrite: r.checkOverwrite,
		IsCausedByRace: mightUndoLaterRequest}
}

// writeConditionally calls write, which writes key, with options that enforce condition. If violation is not nil, write
// must return it instead of starting a new write. It is safe for concurrent use.
func (r *request) writeConditionally(key string, condition writeCondition, write func(options dispatch.WriteOptions, violation error) error) error {
	if condition.accepts == nil {
		return write(r.getWriteOptions(condition.native), nil)
	}
	for range maxConditionAttempts {
		found, err := r.server.options.Dispatcher.Get(r.ctx, r.bucket, key, dispatch.GetOptions{IsHeadOnly: true})
		unchanged := wire.Condition{Kind: wire.IfAbsent}
		switch {
		case err == nil && !condition.accepts(&found.Entry, r.getLostWriteBound(&readConditions, found)):
			return write(dispatch.WriteOptions{}, errPreconditionFailed)
		case err == nil:
			unchanged = wire.Condition{Kind: wire.IfVersion, Version: found.Entry.Version}
		case wire.GetCode(err) != wire.CodeNotFound:
			return err
		case condition.needsObject:
			return write(dispatch.WriteOptions{}, err)
		}
		if err = write(r.getWriteOptions(unchanged), nil); !isKeyChanged(err) {
			return err
		}
	}
	return createConflictError(key)
}

// isKeyChanged reports whether err is the refusal of a write that was conditional on the entry that the gateway had read.
func isKeyChanged(err error) bool {
	return wire.GetCode(err) == wire.CodePreconditionFailed || wire.GetCode(err) == wire.CodeNotFound
}

func createConflictError(key string) error {
	return s3error.New(s3error.ConditionalRequestConflict, "key %q changed during each of %d attempts", key, maxConditionAttempts)
}

// writeEntry writes entry. blobSourceKey is "" unless entry shares the blobs of that key; see dispatch.WriteOptions.
func (r *request) writeEntry(entry *object.Entry, inline []byte, condition writeCondition, blobSourceKey string) (result dispatch.WriteResult, err error) {
	err = r.writeConditionally(entry.Key, condition, func(options dispatch.WriteOptions, violation error) (err error) {
		if violation != nil {
			return violation
		}
		options.BlobSourceKey = blobSourceKey
		result, err = r.server.options.Dispatcher.Write(r.ctx, r.bucket, entry, inline, options)
		r.recordOwnWrite(entry.Key, &result)
		return err
	})
	return result, err
}
