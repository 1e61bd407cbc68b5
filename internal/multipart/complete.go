package multipart

import (
	"context"
	"crypto/md5"
	"fmt"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/wire"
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
	ETag       string
	Attributes []object.Attribute
}

// Complete creates the object from the referenced parts. A repeated call with the same parts returns the same result and
// writes nothing new. If the condition does not hold, the upload stays open.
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

	var upload *Upload // nil if the record must be read.
	var err error
	for err == nil {
		switch {
		case upload == nil:
			upload, err = s.readUpload(ctx, name)
		case upload.getState() == stateOpen:
			upload, err = s.decideUpload(ctx, upload, references, combinedMD5, options)
		case upload.getState() == stateDecided:
			upload, err = s.finishDecision(ctx, upload)
		case upload.record.GetAttribute(eTagAttribute) == eTag:
			return Result{ETag: eTag, Attributes: upload.GetAttributes()}, nil
		default:
			err = createNoSuchUploadError(name)
		}
	}
	return Result{}, err
}

// decideUpload fixes the parts and the token in the record. It returns the new record, or nil if that has changed.
func (s *Service) decideUpload(ctx context.Context, upload *Upload, references []PartReference, combinedMD5 [16]byte, options CompleteOptions) (*Upload, error) {
	entry, err := s.assembleEntry(ctx, upload, references, options)
	var token wire.Token
	if err == nil {
		entry.MD5 = combinedMD5
		token, err = s.Dispatcher.CreateToken(ctx, upload.Bucket, entry, options.Write)
	}
	if err == nil {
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
	if err := entry.ValidateContent(nil); err != nil {
		return nil, wire.NewError(wire.CodeInvalid, "%v", err)
	}
	return entry, nil
}

// finishDecision writes the object of a decided upload. It returns the completed or reopened record, or nil if the record
// has changed. Every error is CodeOutcomeUnknown or CodeNoSuchBucket, because the decision stands.
func (s *Service) finishDecision(ctx context.Context, upload *Upload) (*Upload, error) {
	entry, token, err := upload.getDecision()
	if err != nil {
		return nil, err
	}
	_, err = s.Dispatcher.WriteWithToken(ctx, upload.Bucket, token, entry, nil)
	if wire.GetCode(err) == wire.CodeConflict {
		// Another value was chosen for the token's base (R7), so no attempt with the token has had or will have an effect.
		var reopened *Upload
		if reopened, err = s.replaceRecord(ctx, upload, upload.createReopenedRecord()); err == nil {
			return reopened, nil
		}
	} else if err != nil && token.WriterID != 0 {
		err = s.resolveConditionalWrite(ctx, upload, token, err)
	}
	if err == nil {
		// The parts may go only once no call can reopen the upload. After a failure, the Sweeper finishes both steps.
		completed := &Upload{Name: upload.Name, record: upload.createCompletedRecord()}
		if replaced, _ := s.replaceRecord(ctx, upload, completed.record); replaced != nil {
			_ = s.deleteParts(ctx, upload.Name)
		}
		return completed, nil
	}
	if wire.GetCode(err) == wire.CodeNoSuchBucket {
		return nil, err
	}
	if current, readErr := s.readUpload(ctx, upload.Name); readErr == nil && current.record.Version != upload.record.Version {
		return current, nil
	}
	return nil, wire.NewError(wire.CodeOutcomeUnknown, "upload %s is decided, but writing its object failed: %v", upload.ID, err)
}

// resolveConditionalWrite examines the object after a conditional write with an unknown outcome. It returns nil if the
// write took effect. If a later write hides the outcome for good, it discards the upload: the token can no longer
// succeed, and a new one could resurrect a deleted object.
func (s *Service) resolveConditionalWrite(ctx context.Context, upload *Upload, token wire.Token, writeErr error) error {
	isSuperseded := false
	found, err := s.Dispatcher.Get(ctx, upload.Bucket, upload.Key, dispatch.GetOptions{IsHeadOnly: true})
	if err == nil {
		if found.Entry.Version == token.Version && found.Entry.WriterID == token.WriterID {
			return nil
		}
		isSuperseded = token.Version.IsBelow(found.Entry.Version)
	} else if wire.GetCode(err) == wire.CodeNotFound {
		// A read does not reveal a tombstone's version, but a token for its successor does.
		probe, err := s.Dispatcher.CreateToken(ctx, upload.Bucket, &object.Entry{Key: upload.Key}, dispatch.WriteOptions{Condition: wire.Condition{Kind: wire.IfAbsent}})
		isSuperseded = err == nil && token.Version.IsBelow(probe.Version)
	}
	if isSuperseded {
		_, _ = s.discardUpload(ctx, upload) // After a failure, the next attempt arrives here again.
	}
	return writeErr
}
