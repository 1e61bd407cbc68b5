package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// Names of the attributes that hold ObjectInfo.ContentType and ObjectInfo.Metadata, as the S3 API uses them.
const (
	contentTypeAttribute = "content-type"
	metadataPrefix       = "x-amz-meta-"
)

// maxMetadataBytes bounds the names and values of PutOptions.Metadata, without metadataPrefix.
const maxMetadataBytes = 16 << 10

// Version identifies one write of a key. Versions can be compared with ==. The zero Version names no write.
type Version struct {
	version object.Version
	// overwrittenWriterID distinguishes a put that was overwritten before it returned from its predecessor, which has version.
	overwrittenWriterID uint64
}

// String returns a form that sorts in the order of the key's writes. It has no order across keys or buckets,
// and a bucket that is created again is another bucket.
func (v Version) String() string { return object.FormatWriteVersion(v.version, v.overwrittenWriterID) }

// ObjectInfo describes one version of an object.
type ObjectInfo struct {
	Key  string
	Size int64
	// ETag is the hexadecimal MD5 of the body, without quotes, unless an S3 multipart upload created the object.
	ETag       string
	Version    Version
	ModifiedAt time.Time
	// VersionID names the version in a bucket with versioning. It is empty in the items of [Client.List], and empty or
	// [NullVersionID] for an object that was written while versioning was off.
	VersionID string
	// ContentType, Metadata and Tags are empty in listings. Metadata names are in lower case.
	ContentType string
	Metadata    map[string]string
	Tags        map[string]string
}

func describeEntry(entry *object.Entry) ObjectInfo {
	info := ObjectInfo{Key: entry.Key, Size: entry.Size, ETag: entry.GetETag(), Version: Version{version: entry.Version},
		ModifiedAt: time.Unix(0, entry.ModifiedAt), ContentType: entry.GetAttribute(contentTypeAttribute)}
	for _, attribute := range entry.Attributes {
		if name, isMetadata := strings.CutPrefix(attribute.Name, metadataPrefix); isMetadata {
			if info.Metadata == nil {
				info.Metadata = make(map[string]string)
			}
			info.Metadata[name] = attribute.Value
		} else if attribute.Name == object.VersionStateAttribute {
			info.VersionID = new(entry.GetVersionState()).FormatID(entry.Key)
		} else if attribute.Name == object.TagsAttribute {
			info.Tags = entry.GetTags()
		}
	}
	return info
}

// createAttributes accepts only what the S3 API can return as HTTP headers.
func createAttributes(contentType string, metadata, tags map[string]string) ([]object.Attribute, error) {
	values := make(map[string]string)
	if len(tags) > 0 {
		var err error
		if values[object.TagsAttribute], err = object.EncodeTags(tags); err != nil {
			return nil, err
		}
	}
	if contentType != "" {
		values[contentTypeAttribute] = contentType
	}
	byteCount := 0
	for name, value := range metadata {
		byteCount += len(name) + len(value)
		if name == "" || strings.ContainsFunc(name, isInvalidInName) {
			return nil, fmt.Errorf("metadata name %q is invalid: expected ASCII letters, digits, '-', '_' and '.'", name)
		}
		attributeName := metadataPrefix + strings.ToLower(name)
		if _, isDuplicate := values[attributeName]; isDuplicate {
			return nil, fmt.Errorf("metadata name %q occurs twice, ignoring case", name)
		}
		values[attributeName] = value
	}
	if byteCount > maxMetadataBytes {
		return nil, fmt.Errorf("metadata names and values total %d bytes; the limit is %d", byteCount, maxMetadataBytes)
	}
	var attributes []object.Attribute
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if strings.ContainsFunc(values[name], unicode.IsControl) {
			return nil, fmt.Errorf("value of %s contains a control character", name)
		}
		attributes = append(attributes, object.Attribute{Name: name, Value: values[name]})
	}
	return attributes, (&object.Entry{Attributes: attributes}).ValidateContent(nil)
}

func isInvalidInName(character rune) bool {
	return character > unicode.MaxASCII || !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-_.", character)
}
