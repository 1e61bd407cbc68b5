package object

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// Sizes that are part of the disk and wire formats.
const (
	MaxInlineSize = 256 << 10
	ChunkSize     = 1 << 20
)

// Limits on user input.
const (
	MaxKeyLength       = 1024
	MaxHiddenKeyLength = 2048
	MaxAttributeBytes  = 24 << 10 // 16 KiB of user metadata, the prefix of each name, and the content type.
	MaxAttributeCount  = 512
	MaxExtentCount     = 10_000
	MaxObjectSize      = 5 << 40
)

// HiddenPrefix starts every key that the store uses for itself. The byte 0xFF never occurs in UTF-8, so hidden keys
// cannot collide with object keys, and they sort after all of them.
const HiddenPrefix = "\xff"

// Namespaces of hidden keys.
const (
	InstancePrefix     = HiddenPrefix + "c/" // Accepted values of conditional writes (R7).
	HistoryPrefix      = HiddenPrefix + "h/" // Earlier configs of the bucket.
	LegacyPartPrefix   = HiddenPrefix + "p/" // Parts as disk format 1 stored them, without their object's key.
	PartPrefix         = HiddenPrefix + "q/" // Parts of multipart uploads.
	UploadPrefix       = HiddenPrefix + "u/" // Records of multipart uploads.
	ArchivePrefix      = HiddenPrefix + "v/" // Noncurrent versions of objects.
	SubscriptionPrefix = HiddenPrefix + "w/" // Cursors of webhooks, of a standby and of an import.
)

// IsHiddenKey reports whether key is in a hidden namespace.
func IsHiddenKey(key string) bool { return strings.HasPrefix(key, HiddenPrefix) }

// ValidateKey returns an error unless key is a valid object key.
func ValidateKey(key string) error {
	switch {
	case key == "":
		return errors.New("key is empty")
	case len(key) > MaxKeyLength:
		return fmt.Errorf("key has %d bytes; the limit is %d", len(key), MaxKeyLength)
	case !utf8.ValidString(key):
		return fmt.Errorf("key %q is not valid UTF-8", key)
	}
	return nil
}

// ValidateContent returns an error unless the entry is within the limits and body is its inline body.
func (e *Entry) ValidateContent(body []byte) error {
	if err := e.ValidateSizes(body); err != nil {
		return err
	}
	if checksum := ComputeChecksum(body); checksum != e.Checksum {
		return fmt.Errorf("body has checksum %08x, expected %08x", checksum, e.Checksum)
	}
	return nil
}

// ValidateSizes is ValidateContent without the checksum.
func (e *Entry) ValidateSizes(body []byte) error {
	attributeBytes, attributeCount, extentBytes := 0, 0, int64(0)
	for _, attribute := range e.Attributes {
		if attribute.Name != VersionStateAttribute { // An object at the limits must still be able to become a version.
			attributeBytes, attributeCount = attributeBytes+len(attribute.Name)+len(attribute.Value), attributeCount+1
		}
	}
	for _, extent := range e.Extents {
		if extent.Size < 0 || extent.Size > MaxObjectSize {
			return fmt.Errorf("extent size %d is outside 0 to %d", extent.Size, int64(MaxObjectSize))
		}
		extentBytes += extent.Size
	}
	switch {
	case attributeBytes > MaxAttributeBytes || attributeCount > MaxAttributeCount:
		return fmt.Errorf("metadata has %d bytes in %d items; the limits are %d and %d",
			attributeBytes, attributeCount, MaxAttributeBytes, MaxAttributeCount)
	case len(e.Extents) > MaxExtentCount:
		return fmt.Errorf("entry has %d extents; the limit is %d", len(e.Extents), MaxExtentCount)
	case e.Size > MaxObjectSize:
		return fmt.Errorf("object has %d bytes; the limit is %d", e.Size, int64(MaxObjectSize))
	case e.IsTombstone && (e.Size != 0 || !e.IsInline()):
		return errors.New("a tombstone cannot have a body")
	case len(body) > MaxInlineSize || len(body) > 0 && !e.IsInline():
		return fmt.Errorf("inline body has %d bytes; the limit is %d, and 0 with extents", len(body), MaxInlineSize)
	case e.Size != extentBytes+int64(len(body)):
		return fmt.Errorf("entry size is %d, but its body has %d bytes", e.Size, extentBytes+int64(len(body)))
	}
	return nil
}
