package multipart

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A crash can leave a decision or tombstone accepted in the R7 instance of an open record, where no read finds it. So Complete
// and Abort never propose on a settled version of the record, and AddPart waits until any other version is replaced (R6).

const (
	// proposalTimeout is how long AddPart leaves an unsettled record to the Complete or Abort that may still run, which a
	// rewrite would restart. No safety rule depends on it.
	proposalTimeout = 3 * time.Second
	// maxReservationDuration bounds how long a restarted call that has crashed can delay parts.
	maxReservationDuration = 30 * time.Second
	recordPollInterval     = 25 * time.Millisecond
)

func (u *Upload) isSettled() bool {
	return u.getState() == stateOpen && u.record.MD5 == object.SettledUploadMD5
}

// needsRewrite reports whether a Complete or Abort must store md5 before it proposes on u. A restarted call does not share
// a version that its writer may settle. It shares a reserved one, so that two such calls do not restart each other.
func (u *Upload) needsRewrite(md5 [16]byte) bool {
	_, isRestarted := object.DecodeUploadReservation(md5)
	_, isReserved := object.DecodeUploadReservation(u.record.MD5)
	return u.isSettled() || u.getState() == stateOpen && isRestarted && !isReserved
}

// createReservation returns the MD5 of the unsettled record of a call whose attempt since attemptedAt has lost its proposal.
func createReservation(attemptedAt time.Time) [16]byte {
	return object.EncodeUploadReservation(min(2*time.Since(attemptedAt), maxReservationDuration))
}

// computeSettleDelay returns how long a part waits before it rewrites the record of upload. Under any clock skew, that is
// between proposalTimeout and maxReservationDuration.
func (s *Service) computeSettleDelay(upload *Upload) time.Duration {
	duration, _ := object.DecodeUploadReservation(upload.record.MD5)
	return max(duration-s.computeRecordAge(upload), proposalTimeout)
}

// computeListingDelay is computeSettleDelay without its minimum, so that the delays of a listing's uploads do not add up.
func (s *Service) computeListingDelay(upload *Upload) time.Duration {
	duration, _ := object.DecodeUploadReservation(upload.record.MD5)
	return max(duration, proposalTimeout) - s.computeRecordAge(upload)
}

func (s *Service) computeRecordAge(upload *Upload) time.Duration {
	return max(s.Clock().Sub(time.Unix(0, upload.record.ModifiedAt)), 0)
}

// settleBeforeListing is settleUpload for a listing, which must not show an upload whose accepted Abort or Complete wins
// later. Full disks stop no listing, because a user needs it to free space.
func (s *Service) settleBeforeListing(ctx context.Context, name Name) error {
	if err := s.settleUpload(ctx, name, s.computeListingDelay); wire.GetCode(err) != wire.CodeDiskFull {
		return err
	}
	return nil
}

// settleUpload returns nil once no Complete or Abort can take effect that was proposed before the call, and ErrNoSuchUpload if one has.
// It waits for computeDelay of the current record before it rewrites that.
func (s *Service) settleUpload(ctx context.Context, name Name, computeDelay func(*Upload) time.Duration) error {
	first, err := s.GetUpload(ctx, name)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(computeDelay(first))
	// A later open version rules out the proposals on first. A call that proposes on it reads the parts and checks its client afterwards.
	for upload := first; err == nil && !upload.isSettled() && !first.record.Version.IsBelow(upload.record.Version); upload, err = s.GetUpload(ctx, name) {
		if time.Now().Before(deadline) {
			if err := clock.Sleep(ctx, recordPollInterval); err != nil {
				return err
			}
		} else if settled, err := s.rewriteOpenRecord(ctx, upload, object.SettledUploadMD5, false); settled != nil || err != nil {
			return err
		}
	}
	return err
}

// settleAfterRefusal settles the version unsettled, which a call that ends with err has stored, so that no part waits
// for proposalTimeout. It skips the errors after which the write would probably time out too.
func (s *Service) settleAfterRefusal(ctx context.Context, unsettled *Upload, err error) {
	code := wire.GetCode(err)
	if unsettled != nil && err != nil && code != wire.CodeUnavailable && code != wire.CodeOverloaded && code != wire.CodeOutcomeUnknown {
		_, _ = s.rewriteOpenRecord(ctx, unsettled, object.SettledUploadMD5, false) // After a failure, the next part settles the record.
	}
}

// rewriteOpenRecord is replaceRecord for a change of the MD5 alone. Clients cannot observe that, so it needs no wait check,
// and no error is CodeOutcomeUnknown.
func (s *Service) rewriteOpenRecord(ctx context.Context, upload *Upload, md5 [16]byte, needsObjectSpace bool) (*Upload, error) {
	record := object.Entry{Key: upload.record.Key, MD5: md5, Attributes: upload.record.Attributes}
	rewritten, err := s.writeRecord(requester.WithWaitCheck(ctx, nil), upload, record, needsObjectSpace)
	if wire.GetCode(err) != wire.CodeOutcomeUnknown {
		return rewritten, err
	}
	if current, readErr := s.readUpload(ctx, upload.Name); readErr != nil || current.record.Version != upload.record.Version {
		return nil, readErr
	}
	return nil, wire.NewError(wire.CodeUnavailable, "the record of upload %s was not rewritten: %v", upload.ID, err)
}
