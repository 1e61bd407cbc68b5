package multipart

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/requester"
	"github.com/reelhouse/reelstore/internal/wire"
)

// A crash can leave a decision or tombstone accepted in the R7 instance of an open record, where no read finds it. So Complete
// and Abort never propose on a settled version of the record, and AddPart waits until any other version is replaced (R6).

const (
	// proposalTimeout is how long AddPart leaves an unsettled record to the Complete or Abort that may still run, which a
	// rewrite would restart. No safety rule depends on it.
	proposalTimeout = 3 * time.Second
	// reservationTimeout replaces proposalTimeout for a reserved record, and counts from its write.
	reservationTimeout = 30 * time.Second
	recordPollInterval = 25 * time.Millisecond
)

func (u *Upload) isSettled() bool {
	return u.getState() == stateOpen && u.record.MD5 == object.SettledUploadMD5
}

// needsRewrite reports whether a Complete or Abort must call unsettleUpload before it proposes on u. A restarted call does
// not share a version that its writer may settle. It shares a reserved one, so that two such calls do not restart each other.
func (u *Upload) needsRewrite(isRestarted bool) bool {
	return u.isSettled() || isRestarted && u.getState() == stateOpen && u.record.MD5 != object.ReservedUploadMD5
}

// computeSettleDelay returns how long a part waits before it rewrites the record of upload. The limits hold under any clock skew.
func (s *Service) computeSettleDelay(upload *Upload) time.Duration {
	if upload.record.MD5 != object.ReservedUploadMD5 {
		return proposalTimeout
	}
	age := max(s.Clock().Sub(time.Unix(0, upload.record.ModifiedAt)), 0)
	return max(reservationTimeout-age, proposalTimeout)
}

// settleUpload returns nil once no Complete or Abort can take effect that was proposed before the call, and ErrNoSuchUpload if one has.
func (s *Service) settleUpload(ctx context.Context, name Name) error {
	first, err := s.GetUpload(ctx, name)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(s.computeSettleDelay(first))
	// A later open version rules out the proposals on first. A call that proposes on it reads the parts and checks its client afterwards.
	for upload := first; err == nil && !upload.isSettled() && !first.record.Version.IsBelow(upload.record.Version); upload, err = s.GetUpload(ctx, name) {
		if time.Now().Before(deadline) {
			if err := clock.Sleep(ctx, recordPollInterval); err != nil {
				return err
			}
		} else if settled, err := s.rewriteOpenRecord(ctx, upload, object.SettledUploadMD5); settled != nil || err != nil {
			return err
		}
	}
	return err
}

// settleAfterRefusal reverts unsettleUpload, whose result was unsettled, for a call that ends with err, so that no part waits
// for proposalTimeout. It skips the errors after which the write would probably time out too.
func (s *Service) settleAfterRefusal(ctx context.Context, unsettled *Upload, err error) {
	code := wire.GetCode(err)
	if unsettled != nil && err != nil && code != wire.CodeUnavailable && code != wire.CodeOverloaded && code != wire.CodeOutcomeUnknown {
		_, _ = s.rewriteOpenRecord(ctx, unsettled, object.SettledUploadMD5) // After a failure, the next part settles the record.
	}
}

// unsettleUpload returns a version of the record on which a Complete or Abort may propose, or nil if the record has changed.
// It has md5, unless isRestarted: the call has passed its checks, and then lost its proposal to another open version.
func (s *Service) unsettleUpload(ctx context.Context, upload *Upload, md5 [16]byte, isRestarted bool) (*Upload, error) {
	if isRestarted {
		md5 = object.ReservedUploadMD5
	}
	return s.rewriteOpenRecord(ctx, upload, md5)
}

// rewriteOpenRecord is replaceRecord for a change of the MD5 alone. Clients cannot observe that, so it needs no wait check,
// and no error is CodeOutcomeUnknown.
func (s *Service) rewriteOpenRecord(ctx context.Context, upload *Upload, md5 [16]byte) (*Upload, error) {
	rewritten, err := s.replaceRecord(requester.WithWaitCheck(ctx, nil), upload, object.Entry{Key: upload.record.Key, MD5: md5, Attributes: upload.record.Attributes})
	if wire.GetCode(err) != wire.CodeOutcomeUnknown {
		return rewritten, err
	}
	if current, readErr := s.readUpload(ctx, upload.Name); readErr != nil || current.record.Version != upload.record.Version {
		return nil, readErr
	}
	return nil, wire.NewError(wire.CodeUnavailable, "the record of upload %s was not rewritten: %v", upload.ID, err)
}
