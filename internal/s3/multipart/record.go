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

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// state is the stage of an upload. It is stored in the PartCount of the record, where listings show it. An aborted
// upload's record is a tombstone.
//
//	open -> aborted
//	open -> decided -> completed
//	        decided -> open       another write won the object's base, so the decision has had no effect
type state uint32

const (
	stateOpen      state = 0
	stateDecided   state = object.DecidedUploadState // The record has the object's Size, MD5, Extents, attributes and write token.
	stateCompleted state = 2                         // The object was written. The record remains, without Extents, to answer a retried Complete.
)

// Attributes of a record. The colon keeps them apart from the object's, which are HTTP header names.
const (
	eTagAttribute         = ":etag"
	sizeAttribute         = ":size"          // Of the object. Records of earlier releases lack it.
	createdCountAttribute = ":created-count" // How many of the object's attributes date from Create.
)

// legacyIDLength is that of an upload ID of disk format 1, whose parts may need migrateParts.
const legacyIDLength = 32

// createID returns an upload ID that sorts by, and reveals, its creation time.
func createID(now time.Time) string {
	return fmt.Sprintf("%016x%016x", uint64(max(now.UnixNano(), 0)), rand.Uint64()) + object.UploadIDSuffix
}

// parseID returns the creation time in id.
func parseID(id string) (createdAt time.Time, isValid bool) {
	if _, err := hex.DecodeString(id); err != nil || len(id) != legacyIDLength && len(id) != legacyIDLength+len(object.UploadIDSuffix) {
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
	return object.FormatUploadKey(namespace, n.Key, n.ID)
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
	id, _, _ := strings.Cut(object.GetUploadID(hiddenKey), "/")
	return Name{Bucket: bucket, Key: key, ID: id}, true
}

// Upload is one version of an upload's record.
type Upload struct {
	Name
	record object.Entry
}

func (u *Upload) getState() state { return state(u.record.PartCount) }

// GetAttributes returns the attributes that the upload's client has given the future object.
func (u *Upload) GetAttributes() []object.Attribute {
	return slices.DeleteFunc(object.RemoveReservedAttributes(u.record.Attributes), func(attribute object.Attribute) bool {
		return attribute.Name == object.UploadIDAttribute
	})
}

// createDecidedRecord returns the record that fixes the object as entry, to be written with token.
func (u *Upload) createDecidedRecord(entry *object.Entry, token wire.Token) object.Entry {
	return object.Entry{Key: u.record.Key, PartCount: uint32(stateDecided), Size: entry.Size, MD5: entry.MD5, Extents: entry.Extents,
		Attributes: append(slices.Clone(entry.Attributes),
			object.Attribute{Name: eTagAttribute, Value: entry.GetETag()},
			object.Attribute{Name: sizeAttribute, Value: strconv.FormatInt(entry.Size, 10)},
			object.Attribute{Name: createdCountAttribute, Value: strconv.Itoa(len(u.record.Attributes))},
			object.Attribute{Name: object.UploadTokenAttribute, Value: base64.StdEncoding.EncodeToString(wire.Encode(&token))})}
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
