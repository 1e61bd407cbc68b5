// Package multipart implements multipart uploads (R6) as a client of the cluster. It knows nothing of HTTP.
//
// An upload is one hidden record and one hidden entry per part. Complete and Abort compete by a conditional write of the
// record. The winning Complete stores there the parts' extents, which pins them, and the object's write token. From then
// on anyone may finish the upload, any number of times: the token fixes the object's version, so a late attempt cannot
// overwrite a later write or delete.
package multipart

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Limits of S3.
const (
	MaxPartNumber      = object.MaxExtentCount
	DefaultMinPartSize = 5 << 20
)

// partConcurrency bounds the parts that one call reads or deletes at a time.
const partConcurrency = 32

// Errors of this package, which it wraps. Other errors are *wire.Status, or come from a callback.
var (
	ErrNoSuchUpload     = errors.New("no such upload")
	ErrInvalidPart      = errors.New("invalid part")
	ErrInvalidPartOrder = errors.New("invalid part order")
	ErrPartTooSmall     = errors.New("part is too small")
)

// Dispatcher is the part of *dispatch.Dispatcher that uploads use. It needs the peer principal, since keys are hidden.
type Dispatcher interface {
	Get(ctx context.Context, bucket, key string, options dispatch.GetOptions) (*dispatch.Object, error)
	OpenBody(ctx context.Context, found *dispatch.Object, selected object.Range) io.ReadCloser
	UploadBlob(ctx context.Context, bucket, key string, body io.Reader) (object.Extent, error)
	List(ctx context.Context, bucket string, options dispatch.ListOptions) (*wire.ListReply, error)
	Write(ctx context.Context, bucket string, entry *object.Entry, inline []byte, options dispatch.WriteOptions) (dispatch.WriteResult, error)
	CreateToken(ctx context.Context, bucket string, entry *object.Entry, options dispatch.WriteOptions) (wire.Token, error)
	ProbeKey(ctx context.Context, bucket, key string) (wire.Token, error)
	WriteWithToken(ctx context.Context, bucket string, token wire.Token, entry *object.Entry, inline []byte) (dispatch.WriteResult, error)
}

// Service performs the operations of multipart uploads. It has no state of its own, so any node can serve any call.
type Service struct {
	Dispatcher  Dispatcher
	Clock       clock.Clock
	MinPartSize int64 // Of every part but the last.

	stateVersionLimit uint64 // For the writes of records; see wire.TokenRequest.
}

// Part is one uploaded part.
type Part struct {
	Number     int
	Extent     object.Extent // A blob that was uploaded for the upload's key, such as the result of Dispatcher.UploadBlob.
	MD5        [16]byte
	Attributes []object.Attribute
	ModifiedAt int64 // Ignored by AddPart.
}

// Create starts an upload of an object with the given attributes.
func (s *Service) Create(ctx context.Context, bucket, key string, attributes []object.Attribute) (Name, error) {
	name := Name{Bucket: bucket, Key: key, ID: createID(s.Clock())}
	record := &object.Entry{Key: name.getRecordKey(), MD5: object.SettledUploadMD5, Attributes: attributes}
	_, err := s.Dispatcher.Write(ctx, bucket, record, nil, createCommandOptions(ctx, wire.Condition{}))
	return name, err
}

// createCommandOptions returns the options of a write that is made only while the requester of ctx waits.
func createCommandOptions(ctx context.Context, condition wire.Condition) dispatch.WriteOptions {
	return dispatch.WriteOptions{Condition: condition, BeforeStore: func() error { return requester.CheckWaiting(ctx) }}
}

func createNoSuchUploadError(name Name) error {
	return fmt.Errorf("%w: upload %q of key %q does not exist, or was aborted or completed", ErrNoSuchUpload, name.ID, name.Key)
}

func (s *Service) readUpload(ctx context.Context, name Name) (*Upload, error) {
	if _, isValid := parseID(name.ID); !isValid {
		return nil, createNoSuchUploadError(name)
	}
	found, err := s.Dispatcher.Get(ctx, name.Bucket, name.getRecordKey(), dispatch.GetOptions{IsHeadOnly: true})
	if wire.GetCode(err) == wire.CodeNotFound {
		return nil, createNoSuchUploadError(name)
	} else if err != nil {
		return nil, err
	}
	return &Upload{Name: name, record: found.Entry}, nil
}

// GetUpload returns the upload if it still accepts parts, and otherwise ErrNoSuchUpload.
func (s *Service) GetUpload(ctx context.Context, name Name) (*Upload, error) {
	upload, err := s.readUpload(ctx, name)
	if err == nil && upload.getState() == stateDecided {
		// The Complete may yet lose and reopen the upload.
		if upload, err = s.finishDecision(ctx, upload, nil); err == nil && upload == nil {
			return s.GetUpload(ctx, name)
		}
	}
	if err == nil && upload.getState() != stateOpen {
		return nil, createNoSuchUploadError(name)
	}
	return upload, err
}

// FormatPartKey returns the hidden key that AddPart writes for the part with number.
func (n Name) FormatPartKey(number int) string { return formatPartKey(n.getPartPrefix(), number) }

// AddPart makes part one of the upload's parts, in place of any with the same number.
func (s *Service) AddPart(ctx context.Context, upload *Upload, part Part, options dispatch.WriteOptions) error {
	if part.Number < 1 || part.Number > MaxPartNumber {
		return fmt.Errorf("%w: number %d is outside 1 to %d", ErrInvalidPart, part.Number, MaxPartNumber)
	}
	entry := &object.Entry{Key: upload.FormatPartKey(part.Number), Size: part.Extent.Size, MD5: part.MD5,
		Extents: []object.Extent{part.Extent}, Attributes: part.Attributes}
	if _, err := s.Dispatcher.Write(ctx, upload.Bucket, entry, nil, options); err != nil {
		return err
	}
	// If the upload has ended in the meantime, its cleanup may have missed this part.
	err := s.settleUpload(ctx, upload.Name, s.computeSettleDelay)
	if errors.Is(err, ErrNoSuchUpload) {
		_ = s.deleteEntry(ctx, upload.Bucket, entry.Key) // After a failure, the Sweeper deletes it.
	} else if err != nil && wire.GetCode(err) != wire.CodeNoSuchBucket {
		return wire.NewError(wire.CodeOutcomeUnknown, "part %d is stored, but upload %s may have ended: %v", part.Number, upload.ID, err)
	}
	return err
}

// readParts returns the parts with the given numbers. An absent part has the Number 0.
func (s *Service) readParts(ctx context.Context, name Name, numbers []int) ([]Part, error) {
	parts := make([]Part, len(numbers))
	return parts, runForEachPart(ctx, numbers, func(ctx context.Context, index int) error {
		found, err := s.Dispatcher.Get(ctx, name.Bucket, name.FormatPartKey(numbers[index]), dispatch.GetOptions{IsHeadOnly: true})
		if err == nil && len(found.Entry.Extents) == 1 {
			entry := &found.Entry
			parts[index] = Part{Number: numbers[index], Extent: entry.Extents[0], MD5: entry.MD5,
				Attributes: object.RemoveReservedAttributes(entry.Attributes), ModifiedAt: getPartTime(entry)}
		}
		if wire.GetCode(err) == wire.CodeNotFound {
			return nil
		}
		return err
	})
}

// runForEachPart calls visit in parallel with each index of numbers, until one call fails.
func runForEachPart(ctx context.Context, numbers []int, visit func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := range numbers {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return wire.NewError(wire.CodeUnavailable, "part %d: %v", numbers[index], err)
			}
			return visit(groupCtx, index)
		})
	}
	return group.Wait()
}

func (s *Service) deleteEntry(ctx context.Context, bucket, key string) error {
	_, err := s.Dispatcher.Write(ctx, bucket, &object.Entry{Key: key, IsTombstone: true}, nil, dispatch.WriteOptions{})
	return err
}

// deleteParts releases the parts of an upload that has ended. A completed object keeps its blobs pinned.
func (s *Service) deleteParts(ctx context.Context, name Name) error {
	if name.isLegacy() {
		if err := s.deletePartEntries(ctx, name.Bucket, getLegacyPartPrefix(name.ID)); err != nil {
			return err
		}
	}
	return s.deletePartEntries(ctx, name.Bucket, name.getPartPrefix())
}

func (s *Service) deletePartEntries(ctx context.Context, bucket, prefix string) error {
	numbers, _, err := s.listPartNumbers(ctx, bucket, prefix, -1, MaxPartNumber)
	if err != nil {
		return err
	}
	return runForEachPart(ctx, numbers, func(ctx context.Context, index int) error {
		return s.deleteEntry(ctx, bucket, formatPartKey(prefix, numbers[index]))
	})
}

// replaceRecord writes record if upload is still the current version. It returns the new version, or nil if another
// write came first.
func (s *Service) replaceRecord(ctx context.Context, upload *Upload, record object.Entry) (*Upload, error) {
	return s.writeRecord(ctx, upload, record, false)
}

// writeRecord is replaceRecord with dispatch.WriteOptions.NeedsObjectSpace.
func (s *Service) writeRecord(ctx context.Context, upload *Upload, record object.Entry, needsObjectSpace bool) (*Upload, error) {
	options := createCommandOptions(ctx, wire.Condition{Kind: wire.IfVersion, Version: upload.record.Version})
	options.NeedsObjectSpace, options.StateVersionLimit = needsObjectSpace, s.stateVersionLimit
	result, err := s.Dispatcher.Write(ctx, upload.Bucket, &record, nil, options)
	switch wire.GetCode(err) {
	case wire.CodeOK:
		record.Version, record.ModifiedAt = result.Version, result.ModifiedAt
		return &Upload{Name: upload.Name, record: record}, nil
	case wire.CodePreconditionFailed, wire.CodeNotFound:
		return nil, nil
	}
	return nil, err
}

// discardUpload deletes the record, if upload is still its current version, and then the parts.
func (s *Service) discardUpload(ctx context.Context, upload *Upload) (isDiscarded bool, err error) {
	replaced, err := s.replaceRecord(ctx, upload, upload.createTombstone())
	if replaced != nil {
		_ = s.deleteParts(ctx, upload.Name) // After a failure, the Sweeper deletes them.
	}
	return replaced != nil, err
}

// expireUpload is discardUpload, but does nothing once the bucket's settings are newer than those with stateVersion (B1).
func (s *Service) expireUpload(ctx context.Context, upload *Upload, stateVersion uint64) error {
	conditional := *s
	conditional.stateVersionLimit = stateVersion + 1
	_, err := conditional.discardUpload(ctx, upload)
	return err
}

// Abort ends an upload and frees its parts. It returns ErrNoSuchUpload if a Complete came first.
func (s *Service) Abort(ctx context.Context, name Name) error {
	for unsettledMD5 := object.FencedUploadMD5; ; {
		upload, err := s.GetUpload(ctx, name)
		var unsettled *Upload
		if err == nil && upload.needsRewrite(unsettledMD5) {
			upload, err = s.rewriteOpenRecord(ctx, upload, unsettledMD5, false)
			unsettled = upload
		}
		if err != nil {
			return err
		} else if upload == nil {
			continue
		}
		attemptedAt := time.Now()
		if isDiscarded, err := s.discardUpload(ctx, upload); isDiscarded || err != nil {
			s.settleAfterRefusal(ctx, unsettled, err)
			return err
		}
		unsettledMD5 = createReservation(attemptedAt)
	}
}
