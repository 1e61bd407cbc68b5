package multipart

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/wire"
)

// state is the stage of an upload. It is stored in the PartCount of the record, where listings show it. An aborted
// upload's record is a tombstone.
//
//	open -> aborted
//	open -> decided -> completed
//	        decided -> open       another write won the object's base
//	        decided -> aborted    a later write has made the decision obsolete, or hides its outcome
type state uint32

const (
	stateOpen      state = iota
	stateDecided         // The record has the object's Size, MD5, Extents, attributes and write token.
	stateCompleted       // The object was written. The record remains, without Extents, to answer a retried Complete.
)

// Attributes of a record. The colon keeps them apart from the object's, which are HTTP header names.
const (
	reservedPrefix        = ":"
	tokenAttribute        = ":token"
	eTagAttribute         = ":etag"
	createdCountAttribute = ":created-count" // How many of the object's attributes date from Create.
	sharedAttribute       = ":shared"        // A call other than the deciding one may have used the token.
)

const (
	legacyIDLength = 32
	// idSuffix distinguishes an upload ID from one of disk format 1, whose parts may need migrateParts, and from one of
	// format 2, whose hidden keys have the object's key unescaped.
	idSuffix = "03"
)

// createID returns an upload ID that sorts by, and reveals, its creation time.
func createID(now time.Time) string {
	return fmt.Sprintf("%016x%016x", uint64(max(now.UnixNano(), 0)), rand.Uint64()) + idSuffix
}

// parseID returns the creation time in id.
func parseID(id string) (createdAt time.Time, isValid bool) {
	if _, err := hex.DecodeString(id); err != nil || len(id) != legacyIDLength && len(id) != legacyIDLength+len(idSuffix) {
		return time.Time{}, false
	}
	nanoseconds, err := strconv.ParseInt(id[:legacyIDLength/2], 16, 64)
	return time.Unix(0, nanoseconds), err == nil
}

// Name identifies an upload.
type Name struct {
	Bucket, Key, ID string
}

// GetCreationTime returns when the upload was created.
func (n Name) GetCreationTime() time.Time {
	createdAt, _ := parseID(n.ID)
	return createdAt
}

// The hidden keys of an upload embed its object's key, so they are in the partition of the object (R15).
func (n Name) formatHiddenKey(namespace string) string {
	key := n.Key
	if !n.isLegacy() && strings.HasSuffix(n.ID, idSuffix) {
		key = object.EscapeKey(key)
	}
	return namespace + key + object.KeySeparator + n.ID
}

func (n Name) getRecordKey() string { return n.formatHiddenKey(object.UploadPrefix) }

func (n Name) getPartPrefix() string { return n.formatHiddenKey(object.PartPrefix) + "/" }

func formatPartKey(partPrefix string, number int) string {
	return fmt.Sprintf("%s%05d", partPrefix, number)
}

// parseHiddenKey returns the upload to which the key of a record or of a part belongs.
func parseHiddenKey(bucket, hiddenKey string) (name Name, isValid bool) {
	key, isRouted := object.GetObjectKey(hiddenKey)
	if !isRouted {
		return Name{}, false
	}
	id, _, _ := strings.Cut(hiddenKey[strings.LastIndex(hiddenKey, object.KeySeparator)+len(object.KeySeparator):], "/")
	return Name{Bucket: bucket, Key: key, ID: id}, true
}

// Upload is one version of an upload's record.
type Upload struct {
	Name
	record object.Entry
}

func (u *Upload) getState() state { return state(u.record.PartCount) }

// GetAttributes returns the attributes of the future object.
func (u *Upload) GetAttributes() []object.Attribute {
	return removeReservedAttributes(u.record.Attributes)
}

func removeReservedAttributes(attributes []object.Attribute) []object.Attribute {
	return slices.DeleteFunc(slices.Clone(attributes), func(attribute object.Attribute) bool {
		return strings.HasPrefix(attribute.Name, reservedPrefix)
	})
}

// createDecidedRecord returns the record that fixes the object as entry, to be written with token.
func (u *Upload) createDecidedRecord(entry *object.Entry, token wire.Token) object.Entry {
	return object.Entry{Key: u.record.Key, PartCount: uint32(stateDecided), Size: entry.Size, MD5: entry.MD5, Extents: entry.Extents,
		Attributes: append(slices.Clone(entry.Attributes),
			object.Attribute{Name: eTagAttribute, Value: entry.GetETag()},
			object.Attribute{Name: createdCountAttribute, Value: strconv.Itoa(len(u.record.Attributes))},
			object.Attribute{Name: tokenAttribute, Value: base64.StdEncoding.EncodeToString(wire.Encode(&token))})}
}

// getDecision is the inverse of createDecidedRecord.
func (u *Upload) getDecision() (entry *object.Entry, token wire.Token, err error) {
	encoded, err := base64.StdEncoding.DecodeString(u.record.GetAttribute(tokenAttribute))
	if err == nil {
		_, err = token.UnmarshalMsg(encoded)
	}
	if err != nil {
		return nil, token, wire.NewError(wire.CodeInternal, "upload %s has a malformed token: %v", u.ID, err)
	}
	return &object.Entry{Key: u.Key, Size: u.record.Size, MD5: u.record.MD5, PartCount: uint32(len(u.record.Extents)),
		Extents: u.record.Extents, Attributes: u.GetAttributes()}, token, nil
}

func (u *Upload) isShared() bool { return u.record.GetAttribute(sharedAttribute) != "" }

func (u *Upload) createSharedRecord() object.Entry {
	record := u.record
	record.Attributes = append(slices.Clone(record.Attributes), object.Attribute{Name: sharedAttribute, Value: "true"})
	return record
}

func (u *Upload) createReopenedRecord() object.Entry {
	attributes := u.GetAttributes()
	createdCount, _ := strconv.Atoi(u.record.GetAttribute(createdCountAttribute))
	return object.Entry{Key: u.record.Key, Attributes: attributes[:min(createdCount, len(attributes))]}
}

func (u *Upload) createCompletedRecord() object.Entry {
	return object.Entry{Key: u.record.Key, PartCount: uint32(stateCompleted), Attributes: u.record.Attributes}
}

func (u *Upload) createTombstone() object.Entry {
	return object.Entry{Key: u.record.Key, IsTombstone: true}
}
