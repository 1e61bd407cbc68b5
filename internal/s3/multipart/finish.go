package multipart

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ownTokens are the tokens that one call of Complete has obtained for the object, oldest first.
type ownTokens []wire.Token

func (o ownTokens) hasToken(token wire.Token) bool { return slices.Contains(o, token) }

// writeOutcome is what has become of the write of a decision.
type writeOutcome uint8

const (
	outcomePending     writeOutcome = iota // The write may still take effect.
	outcomeStored                          // It has taken effect.
	outcomeOverwritten                     // It may be acknowledged; see wire.Token.IsOverwritten.
	outcomeVoid                            // No attempt has had or will have an effect.
	outcomeHidden                          // It can no longer take effect, and an earlier release has replaced its version without a receipt.
)

func createUnfinishedError(name Name, cause error) error {
	return wire.NewError(wire.CodeOutcomeUnknown, "upload %s is decided, but writing its object failed: %v", name.ID, cause)
}

// finishDecision writes the object of a decided upload. It returns the next record, or nil if the record has changed.
// Every error is CodeOutcomeUnknown or CodeNoSuchBucket, because the decision stands.
func (s *Service) finishDecision(ctx context.Context, upload *Upload, own ownTokens) (*Upload, error) {
	next, err := s.advanceDecision(requester.WithWaitCheck(ctx, nil), upload, own)
	if err == nil || wire.GetCode(err) == wire.CodeNoSuchBucket {
		return next, err
	}
	if current, readErr := s.readUpload(ctx, upload.Name); readErr == nil && current.getState() != stateDecided {
		return current, nil
	}
	return nil, createUnfinishedError(upload.Name, err)
}

func (s *Service) advanceDecision(ctx context.Context, upload *Upload, own ownTokens) (*Upload, error) {
	entry, token, err := wire.DecodeUploadDecision(upload.Key, &upload.record)
	if err != nil {
		return nil, err
	}
	outcome := outcomePending
	if token.WriterID == 0 {
		if outcome, err = s.classifyTimestampedWrite(ctx, upload, token); err != nil {
			return nil, err
		}
	}
	if outcome == outcomePending {
		outcome = outcomeStored
		if _, err = s.Dispatcher.WriteWithToken(ctx, upload.Bucket, token, entry, nil); err != nil {
			outcome = s.classifyWrite(ctx, upload, token, own, wire.GetCode(err))
		}
	}
	switch outcome {
	case outcomeStored, outcomeOverwritten:
		return s.completeRecord(ctx, upload, outcome)
	case outcomeVoid:
		// The winner's token did not follow the decision, so the upload is as it would be after a crash before that.
		return s.replaceRecord(ctx, upload, upload.createReopenedRecord())
	case outcomeHidden:
		// A new token could write the object twice, and so resurrect it. After a failure, the next attempt arrives here again.
		if isDiscarded, discardErr := s.discardUpload(ctx, upload); !isDiscarded && discardErr == nil {
			return nil, nil
		}
	case outcomePending:
	}
	return nil, err
}

// classifyTimestampedWrite examines the object before the write of token, which dates from disk format 1 or 2 and so precedes
// every blind write.
func (s *Service) classifyTimestampedWrite(ctx context.Context, upload *Upload, token wire.Token) (writeOutcome, error) {
	probe, err := s.Dispatcher.ProbeKey(ctx, upload.Bucket, upload.Key)
	switch {
	case err != nil:
	case object.IsBlindWriter(probe.ReadWriterID):
		return outcomeOverwritten, nil
	case token.IsBypassed(probe.ReadVersion):
		return outcomeVoid, nil
	case probe.ReadVersion.IsUpgraded():
		if outcome := s.classifyReceipt(ctx, upload.Bucket, object.FormatReceiptKey(upload.Key, upload.ID), outcomeStored, outcomeVoid); outcome != outcomePending {
			return outcome, nil
		}
		err = wire.NewError(wire.CodeUnavailable, "the receipt of upload %s could not be read", upload.ID)
	}
	return outcomePending, err
}

// classifyWrite examines the object after the write of token has failed with code.
func (s *Service) classifyWrite(ctx context.Context, upload *Upload, token wire.Token, own ownTokens, code wire.Code) writeOutcome {
	if code == wire.CodeNoSuchBucket || token.WriterID == 0 {
		return outcomePending
	}
	outcome := outcomePending
	probe, err := s.Dispatcher.ProbeKey(ctx, upload.Bucket, upload.Key)
	isOverwritten := err == nil && token.IsOverwritten(&probe, true)
	switch {
	case isOverwritten && own.hasToken(token):
		// Another call's decision may have been stored only after those writes had ended, and after that call had failed.
		return outcomeOverwritten
	case code == wire.CodeConflict:
		outcome = outcomeVoid
	case err != nil:
		return outcomePending
	case probe.ReadVersion == token.Version && object.ClearConfirmedBase(probe.ReadWriterID) == object.ClearConfirmedBase(token.WriterID):
		return outcomeStored // If versioning has been enabled since token, only probe lacks that flag (A5).
	case probe.ReadVersion == token.Version && probe.ReadWriterID != 0:
		outcome = outcomeVoid
	case token.Version.IsBelow(probe.ReadVersion) || token.Version.GetEpoch() < probe.Version.GetEpoch():
		outcome = s.readReceipt(ctx, upload)
	}
	if outcome == outcomeHidden && isOverwritten {
		return outcomeOverwritten
	}
	// The first token counts, so that a stream of other writes cannot starve the call, but only once the current one is void.
	if outcome == outcomeVoid && err == nil && own.hasToken(token) && own[0].IsOverwritten(&probe, false) {
		return outcomeOverwritten
	}
	return outcome
}

// readReceipt returns the outcome of a decision whose version has been replaced. If the object was stored, the token of the
// write that replaced it was issued only after a quorum held the receipt.
func (s *Service) readReceipt(ctx context.Context, upload *Upload) writeOutcome {
	outcome := s.classifyReceipt(ctx, upload.Bucket, object.FormatReceiptKey(upload.Key, upload.ID), outcomeStored, outcomeVoid)
	if outcome == outcomeVoid && upload.record.GetAttribute(object.UploadIDAttribute) == "" {
		// An earlier release may have replaced the object, without a receipt.
		return s.classifyReceipt(ctx, upload.Bucket, object.FormatLossReceiptKey(upload.Key, upload.ID), outcomeVoid, outcomeHidden)
	}
	return outcome
}

func (s *Service) classifyReceipt(ctx context.Context, bucket, receiptKey string, ifPresent, ifAbsent writeOutcome) writeOutcome {
	_, err := s.Dispatcher.Get(ctx, bucket, receiptKey, dispatch.GetOptions{IsHeadOnly: true})
	switch wire.GetCode(err) {
	case wire.CodeOK:
		return ifPresent
	case wire.CodeNotFound:
		return ifAbsent
	}
	return outcomePending
}

// completeRecord marks the upload as completed, and then deletes its parts, which may go only once no call can reopen it.
// After a failure, the Sweeper finishes both steps.
func (s *Service) completeRecord(ctx context.Context, upload *Upload, outcome writeOutcome) (*Upload, error) {
	completed := &Upload{Name: upload.Name, record: upload.createCompletedRecord()}
	replaced, err := s.replaceRecord(ctx, upload, completed.record)
	if replaced != nil {
		_ = s.deleteParts(ctx, upload.Name)
	} else if outcome == outcomeOverwritten {
		return nil, err // Another call may reopen the upload instead.
	}
	return completed, nil
}
