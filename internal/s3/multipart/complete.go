package multipart

import (
	"context"
	"crypto/md5"
	"fmt"
	"strconv"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Complete gives up once other writes of the key have won minLostRaceCount races and raceTimeout has passed.
const (
	minLostRaceCount = 4
	raceTimeout      = 5 * time.Second
)

// PartReference names one version of a part.
type PartReference struct {
	Number int
	MD5    [16]byte
}

// CompleteOptions modify Complete. They have no effect if an earlier call has already decided the upload.
type CompleteOptions struct {
	Write dispatch.WriteOptions // For the object.
	// Finalize may check the parts and return further attributes for the object. An error leaves the upload open.
	Finalize func(upload *Upload, parts []Part) ([]object.Attribute, error)
}

// Result describes the object that an upload created.
type Result struct {
	ETag             string
	Attributes       []object.Attribute
	VersionState     object.VersionState // Zero unless the bucket has versioning.
	Size, ModifiedAt int64               // Both are 0 if an earlier release has decided the upload.
}

// Complete creates the object from the referenced parts. A repeated call with the same parts returns the same result and
// writes nothing new. If the condition does not hold, or other writes of the key keep winning, the upload stays open.
func (s *Service) Complete(ctx context.Context, name Name, references []PartReference, options CompleteOptions) (Result, error) {
	if len(references) == 0 || len(references) > MaxPartNumber {
		return Result{}, fmt.Errorf("%w: got %d parts, expected 1 to %d", ErrInvalidPart, len(references), MaxPartNumber)
	}
	digest := md5.New()
	for index, reference := range references {
		if index > 0 && reference.Number <= references[index-1].Number {
			return Result{}, fmt.Errorf("%w: part %d follows part %d", ErrInvalidPartOrder, reference.Number, references[index-1].Number)
		}
		digest.Write(reference.MD5[:])
	}
	combinedMD5 := [md5.Size]byte(digest.Sum(nil))
	eTag := object.FormatETag(combinedMD5, uint32(len(references)))

	var upload *Upload    // nil if the record must be read.
	var unsettled *Upload // The last unsettled version that this call has stored.
	var own ownTokens
	var isDecided bool // In the last record that this call has seen.
	// A reservation if the last attempt has proposed, and this call has seen no decision since.
	unsettledMD5 := object.FencedUploadMD5
	var attemptedAt time.Time
	var err error
	for startedAt := time.Now(); err == nil; {
		switch {
		case upload == nil:
			upload, err = s.readUpload(ctx, name)
		case upload.getState() == stateOpen && upload != unsettled && len(own) >= minLostRaceCount && time.Since(startedAt) >= raceTimeout:
			return Result{}, wire.NewError(wire.CodeOverloaded, "other writes of key %q won %d races in a row; upload %s is still open", name.Key, len(own), name.ID)
		case upload.needsRewrite(unsettledMD5):
			isDecided = false
			upload, err = s.rewriteOpenRecord(ctx, upload, unsettledMD5, true)
			unsettled = upload
		case upload.getState() == stateOpen:
			if len(own) > 0 {
				options.Write.PriorityDuration = dispatch.ComputePriorityDuration(&own[len(own)-1], time.Since(attemptedAt))
			}
			isDecided, attemptedAt = false, time.Now()
			tokenCount := len(own)
			upload, err = s.decideUpload(ctx, upload, references, combinedMD5, options, &own)
			unsettledMD5 = object.FencedUploadMD5
			if len(own) > tokenCount {
				unsettledMD5 = createReservation(attemptedAt)
			}
		case upload.getState() == stateDecided:
			isDecided, unsettledMD5 = true, object.FencedUploadMD5
			upload, err = s.finishDecision(ctx, upload, own)
		case upload.record.GetAttribute(eTagAttribute) == eTag:
			_, token, _ := wire.DecodeUploadDecision(name.Key, &upload.record) // A record without a token predates versioning.
			result := Result{ETag: eTag, Attributes: upload.GetAttributes(), VersionState: object.DecodeVersionState(token.VersionState)}
			if size, err := strconv.ParseInt(upload.record.GetAttribute(sizeAttribute), 10, 64); err == nil {
				result.Size, result.ModifiedAt = size, token.ModifiedAt
			}
			return result, nil
		default:
			return Result{}, createNoSuchUploadError(name)
		}
	}
	if code := wire.GetCode(err); isDecided && code != wire.CodeNoSuchBucket && code != wire.CodeOutcomeUnknown {
		err = createUnfinishedError(name, err)
	}
	s.settleAfterRefusal(ctx, unsettled, err)
	return Result{}, err
}

// decideUpload fixes the parts and the token in the record. It returns the new record, or nil if that has changed.
func (s *Service) decideUpload(ctx context.Context, upload *Upload, references []PartReference, combinedMD5 [16]byte, options CompleteOptions, own *ownTokens) (*Upload, error) {
	entry, err := s.assembleEntry(ctx, upload, references, options)
	var token wire.Token
	if err == nil {
		entry.MD5, options.Write.IsAssembled = combinedMD5, true
		token, err = s.Dispatcher.CreateToken(ctx, upload.Bucket, entry, options.Write)
	}
	if err == nil {
		*own = append(*own, token)
		var decided *Upload
		if decided, err = s.replaceRecord(ctx, upload, upload.createDecidedRecord(entry, token)); err == nil {
			return decided, nil
		}
	}
	// A concurrent Complete or Abort of this upload may be why a part is missing, the condition fails, or the outcome of
	// the record's write is unknown.
	current, readErr := s.readUpload(ctx, upload.Name)
	switch isUnknown := wire.GetCode(err) == wire.CodeOutcomeUnknown; {
	case readErr == nil && current.record.Version != upload.record.Version:
		return current, nil
	case readErr == nil || isUnknown:
		return nil, err
	}
	return nil, readErr
}

func (s *Service) assembleEntry(ctx context.Context, upload *Upload, references []PartReference, options CompleteOptions) (*object.Entry, error) {
	numbers := make([]int, len(references))
	for index, reference := range references {
		numbers[index] = reference.Number
	}
	if err := s.migrateParts(ctx, upload.Name); err != nil {
		return nil, err
	}
	parts, err := s.readParts(ctx, upload.Name, numbers)
	if err != nil {
		return nil, err
	}
	entry := &object.Entry{Key: upload.Key, PartCount: uint32(len(parts)), Attributes: upload.GetAttributes()}
	for index, part := range parts {
		switch {
		case part.Number == 0 || part.MD5 != references[index].MD5:
			return nil, fmt.Errorf("%w: the upload has no part %d with ETag %x", ErrInvalidPart, numbers[index], references[index].MD5)
		case part.Extent.Size < s.MinPartSize && index < len(parts)-1:
			return nil, fmt.Errorf("%w: part %d has %d bytes; the minimum is %d", ErrPartTooSmall, part.Number, part.Extent.Size, s.MinPartSize)
		}
		entry.Size, entry.Extents = entry.Size+part.Extent.Size, append(entry.Extents, part.Extent)
	}
	if options.Finalize != nil {
		attributes, err := options.Finalize(upload, parts)
		if err != nil {
			return nil, err
		}
		entry.Attributes = append(entry.Attributes, attributes...)
	}
	entry.Attributes = append(entry.Attributes, object.Attribute{Name: object.UploadIDAttribute, Value: upload.ID})
	if err := entry.ValidateContent(nil); err != nil {
		return nil, wire.NewError(wire.CodeInvalid, "%v", err)
	}
	return entry, nil
}
