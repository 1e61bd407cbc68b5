package multipart

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// afterAllSuffixes sorts after any upload ID and any UTF-8 text.
	afterAllSuffixes = "\xff"
	// afterAllIDs sorts after any upload ID, but before the rest of an escaped key.
	afterAllIDs = "\xfe"
)

// listPartNumbers includes the receipts, which are parts 0 and -1, if afterNumber is negative.
func (s *Service) listPartNumbers(ctx context.Context, bucket, prefix string, afterNumber, limit int) (numbers []int, isTruncated bool, err error) {
	options := dispatch.ListOptions{Prefix: prefix, Limit: limit}
	if afterNumber >= 0 {
		options.StartAfter = formatPartKey(prefix, afterNumber)
	}
	page, err := s.Dispatcher.List(ctx, bucket, options)
	if err != nil {
		return nil, false, err
	}
	for _, item := range page.Items {
		if number, err := strconv.Atoi(item.Key[len(prefix):]); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, page.IsTruncated, nil
}

// ListParts returns up to limit parts whose numbers are above afterNumber.
func (s *Service) ListParts(ctx context.Context, upload *Upload, afterNumber, limit int) (parts []Part, isTruncated bool, err error) {
	if !upload.isSettled() {
		if err := s.settleBeforeListing(ctx, upload.Name); err != nil {
			return nil, false, err
		}
	}
	if limit == 0 {
		return nil, false, nil
	}
	if err := s.migrateParts(ctx, upload.Name); err != nil {
		return nil, false, err
	}
	numbers, isTruncated, err := s.listPartNumbers(ctx, upload.Bucket, upload.getPartPrefix(), min(afterNumber, MaxPartNumber), limit)
	if err == nil {
		parts, err = s.readParts(ctx, upload.Name, numbers)
	}
	if err != nil {
		return nil, false, err
	}
	return slices.DeleteFunc(parts, func(part Part) bool { return part.Number == 0 }), isTruncated, nil
}

// ListOptions select a page of uploads.
type ListOptions struct {
	Prefix, Delimiter string
	// The page starts after upload AfterID of AfterKey or, if AfterID is "", after all uploads of AfterKey.
	AfterKey, AfterID string
	Limit             int
}

// ListUploads returns open uploads in the order of their keys and creation times. A Name without an ID is a common prefix.
func (s *Service) ListUploads(ctx context.Context, bucket string, options ListOptions) (names []Name, isTruncated bool, err error) {
	// The delimiter is applied here, because it could match within an ID, and only open uploads make a common prefix.
	scanPrefix, _, _ := strings.Cut(options.Prefix, object.KeySeparator) // The keys of older uploads are not escaped.
	scan := dispatch.ListOptions{Prefix: object.UploadPrefix + scanPrefix}
	if options.AfterKey != "" && options.AfterID != "" {
		scan.StartAfter = Name{Key: options.AfterKey, ID: options.AfterID}.getRecordKey()
	} else if options.AfterKey != "" {
		scan.StartAfter = object.UploadPrefix + object.EscapeKey(options.AfterKey) + object.KeySeparator + afterAllIDs
	}
	lastPrefix := options.findCommonPrefix(options.AfterKey)
	for options.Limit > 0 {
		if lastPrefix != "" {
			scan.StartAfter = max(scan.StartAfter, object.UploadPrefix+object.EscapeKey(lastPrefix)+afterAllSuffixes)
		}
		page, err := s.Dispatcher.List(ctx, bucket, scan)
		if err != nil {
			return nil, false, err
		}
		for _, item := range page.Items {
			scan.StartAfter = item.Key
			name, isValid := parseHiddenKey(bucket, item.Key)
			if !isValid || !strings.HasPrefix(name.Key, options.Prefix) {
				continue
			}
			commonPrefix := options.findCommonPrefix(name.Key)
			if commonPrefix != "" && commonPrefix == lastPrefix {
				continue
			}
			if hasEnded, err := s.hasEnded(ctx, name, &item); err != nil {
				return nil, false, err
			} else if hasEnded {
				continue
			}
			if commonPrefix != "" {
				name, lastPrefix = Name{Bucket: bucket, Key: commonPrefix}, commonPrefix
			}
			if len(names) == options.Limit {
				return names, true, nil
			}
			names = append(names, name)
		}
		if !page.IsTruncated {
			break
		}
	}
	return names, false, nil
}

// hasEnded reports whether the upload with the listed record can no longer accept parts.
func (s *Service) hasEnded(ctx context.Context, name Name, record *wire.ListItem) (bool, error) {
	listed := state(record.PartCount)
	if listed == stateCompleted || listed == stateOpen && record.MD5 == object.SettledUploadMD5 {
		return listed == stateCompleted, nil
	}
	err := s.settleBeforeListing(ctx, name)
	if hasEnded := errors.Is(err, ErrNoSuchUpload); hasEnded || listed == stateDecided { // One unfinished decision must not fail every listing.
		return hasEnded, nil
	}
	return false, err
}

// findCommonPrefix returns key up to the first delimiter after the prefix, or "".
func (o *ListOptions) findCommonPrefix(key string) string {
	rest, hasPrefix := strings.CutPrefix(key, o.Prefix)
	if index := strings.Index(rest, o.Delimiter); hasPrefix && o.Delimiter != "" && index >= 0 {
		return key[:len(o.Prefix)+index+len(o.Delimiter)]
	}
	return ""
}
