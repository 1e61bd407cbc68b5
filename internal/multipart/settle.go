package multipart

import (
	"context"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/wire"
)

// A crash can leave a decision or tombstone accepted in the R7 instance of an open record, where no read finds it. So Complete
// and Abort never propose on a settled version of the record, and AddPart is acknowledged only on one (R6).

func (u *Upload) isSettled() bool {
	return u.getState() == stateOpen && u.record.MD5 == object.SettledUploadMD5
}

// settleUpload returns nil once no Complete or Abort can take effect that was proposed before the call, and ErrNoSuchUpload if one has.
func (s *Service) settleUpload(ctx context.Context, name Name) error {
	for {
		upload, err := s.GetUpload(ctx, name)
		if err == nil && !upload.isSettled() {
			upload, err = s.rewriteOpenRecord(ctx, upload, object.SettledUploadMD5)
		}
		if upload != nil || err != nil {
			return err
		}
	}
}

// unsettleUpload returns a version of the record on which a Complete or Abort may propose, or nil if the record has changed.
func (s *Service) unsettleUpload(ctx context.Context, upload *Upload) (*Upload, error) {
	return s.rewriteOpenRecord(ctx, upload, object.FencedUploadMD5)
}

// rewriteOpenRecord is replaceRecord for a change of the MD5 alone. Clients cannot observe that, so no error is CodeOutcomeUnknown.
func (s *Service) rewriteOpenRecord(ctx context.Context, upload *Upload, md5 [16]byte) (*Upload, error) {
	rewritten, err := s.replaceRecord(ctx, upload, object.Entry{Key: upload.record.Key, MD5: md5, Attributes: upload.record.Attributes})
	if wire.GetCode(err) != wire.CodeOutcomeUnknown {
		return rewritten, err
	}
	if current, readErr := s.readUpload(ctx, upload.Name); readErr != nil || current.record.Version != upload.record.Version {
		return nil, readErr
	}
	return nil, wire.NewError(wire.CodeUnavailable, "the record of upload %s was not rewritten: %v", upload.ID, err)
}
