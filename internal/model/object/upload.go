package object

import (
	"encoding/hex"
	"slices"
	"strings"
	"time"
)

// maxUploadIDLength keeps the hidden keys of an upload within the limit of a stored key.
const maxUploadIDLength = 34

// UploadIDAttribute names the multipart upload that has created an entry.
const UploadIDAttribute = "x-reelstore-upload-id"

// IsValidUploadID reports whether id may be part of a hidden key. A native client can store any attribute.
func IsValidUploadID(id string) bool {
	_, err := hex.DecodeString(id)
	return err == nil && id != "" && len(id) <= maxUploadIDLength
}

// UploadIDSuffix distinguishes an upload ID from the shorter one of disk format 1, and from that of format 2.
const UploadIDSuffix = "03"

// IsCurrentUploadID reports whether id belongs to an upload that was created with disk format 3.
func IsCurrentUploadID(id string) bool {
	return len(id) == maxUploadIDLength && strings.HasSuffix(id, UploadIDSuffix)
}

// FormatUploadKey returns the hidden key in namespace of upload id of key. Disk formats 1 and 2 did not escape key.
func FormatUploadKey(namespace, key, id string) string {
	if IsCurrentUploadID(id) {
		key = EscapeKey(key)
	}
	return namespace + key + KeySeparator + id
}

// IsUploadKey reports whether key is in the namespace of the records or of the parts of uploads.
func IsUploadKey(key string) bool {
	return strings.HasPrefix(key, UploadPrefix) || strings.HasPrefix(key, PartPrefix)
}

// ListRecordPrefixes returns the prefixes of the records of key's uploads, in all disk formats. They also match records of longer keys.
func ListRecordPrefixes(key string) []string {
	return slices.Compact([]string{UploadPrefix + EscapeKey(key) + KeySeparator, UploadPrefix + key + KeySeparator})
}

// GetUploadID returns the ID in the key of an upload's record.
func GetUploadID(recordKey string) string {
	return recordKey[strings.LastIndex(recordKey, KeySeparator)+len(KeySeparator):]
}

// FormatReceiptKey returns the key of the entry which proves that the object of an upload has been stored (R6). It is that of
// part 0, so it is deleted with the parts.
func FormatReceiptKey(key, id string) string { return FormatUploadKey(PartPrefix, key, id) + "/00000" }

// FormatLossReceiptKey returns the key of the entry which proves that a decision of disk format 1 or 2 has lost its instance.
// It is that of part -1.
func FormatLossReceiptKey(key, id string) string {
	return FormatUploadKey(PartPrefix, key, id) + "/-0001"
}

// The part of the format of an upload's record that coordinators read; see package multipart.
const (
	// DecidedUploadState is the PartCount of a record that has fixed the object and its write token.
	DecidedUploadState = 1
	// UploadTokenAttribute holds the base64 of that token.
	UploadTokenAttribute = ReservedAttributePrefix + "token"
	// ReservedAttributePrefix keeps a record's own attributes apart from the object's, which are HTTP header names.
	ReservedAttributePrefix = ":"
)

// IsDecidedUpload reports whether the record with recordKey and partCount is that of a decided upload of key.
func IsDecidedUpload(key, recordKey string, partCount uint32) bool {
	if partCount != DecidedUploadState {
		return false
	}
	owner, _ := GetObjectKey(recordKey)
	return owner == key
}

// The MD5 of an open record tells which Completes and Aborts may have proposed its successor. If it is zero, any may have.
var (
	FencedUploadMD5  = [16]byte{1} // None of disk format 1 or 2.
	SettledUploadMD5 = [16]byte{2} // None.
)

// reservedUploadTag is the first byte of the MD5 of a reserved record. The second is the reservation's duration in seconds.
const reservedUploadTag = 3

// EncodeUploadReservation returns the MD5 that a restarted Complete or Abort stores in place of FencedUploadMD5.
// duration is truncated to seconds, and must be at most 255 s.
func EncodeUploadReservation(duration time.Duration) [16]byte {
	return [16]byte{reservedUploadTag, byte(duration / time.Second)}
}

// DecodeUploadReservation is the inverse of EncodeUploadReservation.
func DecodeUploadReservation(md5 [16]byte) (duration time.Duration, isReserved bool) {
	if duration = time.Duration(md5[1]) * time.Second; md5 != EncodeUploadReservation(duration) {
		return 0, false
	}
	return duration, true
}

// IsUnsettledUploadMD5 reports whether md5 is one that a Complete or Abort stores in an open record before it proposes.
func IsUnsettledUploadMD5(md5 [16]byte) bool {
	_, isReserved := DecodeUploadReservation(md5)
	return md5 == FencedUploadMD5 || isReserved
}

// NeedsUploadFence reports whether the record with recordKey, partCount and md5 is that of an open upload of key in whose R7
// instance an earlier release may have left a decision accepted.
func NeedsUploadFence(key, recordKey string, partCount uint32, md5 [16]byte) bool {
	return isUnfencedLegacyRecord(recordKey, partCount, md5) && recordKey == FormatUploadKey(UploadPrefix, key, GetUploadID(recordKey))
}

func isUnfencedLegacyRecord(recordKey string, partCount uint32, md5 [16]byte) bool {
	id := GetUploadID(recordKey)
	return partCount == 0 && !IsUnsettledUploadMD5(md5) && md5 != SettledUploadMD5 && !IsCurrentUploadID(id) && IsValidUploadID(id)
}

// MayPrecedeWrite reports whether entry is a record for which IsDecidedUpload or NeedsUploadFence may hold with some key.
func MayPrecedeWrite(entry *Entry) bool {
	return !entry.IsTombstone && strings.HasPrefix(entry.Key, UploadPrefix) &&
		(entry.PartCount == DecidedUploadState || isUnfencedLegacyRecord(entry.Key, entry.PartCount, entry.MD5))
}

// RemoveReservedAttributes returns those attributes of an upload's record or part that describe the object.
func RemoveReservedAttributes(attributes []Attribute) []Attribute {
	return slices.DeleteFunc(slices.Clone(attributes), func(attribute Attribute) bool {
		return strings.HasPrefix(attribute.Name, ReservedAttributePrefix)
	})
}
