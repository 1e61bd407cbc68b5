package s3

import (
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const (
	userMetadataPrefix   = "x-amz-meta-"
	maxUserMetadataBytes = 2 << 10
	maxContentFieldBytes = 4 << 10
	defaultContentType   = "binary/octet-stream"
	standardStorageClass = "STANDARD"

	// partChecksumsAttribute holds the base64 of the concatenated checksums of an object's parts. It is omitted if they
	// exceed maxPartChecksumBytes, since every read of the object would carry it.
	partChecksumsAttribute = "x-reelstore-part-checksums"
	maxPartChecksumBytes   = 3 << 10
)

// contentHeaders maps the attributes that are stored from a request to the headers that return them.
var contentHeaders = map[string]string{
	"cache-control": "Cache-Control", "content-disposition": "Content-Disposition", "content-encoding": "Content-Encoding",
	"content-language": "Content-Language", "content-type": "Content-Type", "expires": "Expires",
}

// parseAttributes returns the content headers, user metadata and tags among fields.
func parseAttributes(fields message.Fields) (attributes []object.Attribute, err error) {
	userBytes, contentBytes := 0, 0
	for _, field := range fields {
		if name, isUserMetadata := strings.CutPrefix(field.Name, userMetadataPrefix); isUserMetadata {
			if !message.IsToken(name) {
				return nil, s3error.New(s3error.InvalidArgument, "metadata name %q is not an HTTP token", name)
			}
			userBytes += len(name) + len(field.Value)
		} else if contentHeaders[field.Name] == "" {
			continue
		} else if contentBytes += len(field.Value); field.Name == "content-encoding" {
			if field.Value = removeChunkedEncoding(field.Value); field.Value == "" {
				continue
			}
		}
		if strings.ContainsFunc(field.Value, isForbiddenInHeader) {
			return nil, s3error.New(s3error.InvalidArgument, "the value of %s has a control character", field.Name)
		}
		attributes = append(attributes, object.Attribute(field))
	}
	if userBytes > maxUserMetadataBytes || contentBytes > maxContentFieldBytes || len(attributes) > object.MaxAttributeCount/2 {
		return nil, s3error.New(s3error.MetadataTooLarge, "user metadata has %d bytes and content headers have %d, in %d items; the limits are %d, %d and %d",
			userBytes, contentBytes, len(attributes), maxUserMetadataBytes, maxContentFieldBytes, object.MaxAttributeCount/2)
	}
	tags, err := parseTaggingHeader(fields)
	if tags != "" {
		attributes = append(attributes, object.Attribute{Name: object.TagsAttribute, Value: tags})
	}
	return attributes, err
}

func removeChunkedEncoding(encodings string) string {
	isChunked := func(encoding string) bool { return strings.TrimSpace(encoding) == "aws-chunked" }
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(encodings, ","), isChunked), ","))
}

// setAttributeHeaders returns only what parseAttributes would accept, since a native client can store any attribute.
func (r *request) setAttributeHeaders(attributes []object.Attribute) {
	r.http.SetContentType(defaultContentType)
	for _, attribute := range attributes {
		if header := contentHeaders[attribute.Name]; header != "" {
			r.setHeader(header, attribute.Value)
		} else if strings.HasPrefix(attribute.Name, userMetadataPrefix) && message.IsToken(attribute.Name) {
			r.setHeader(attribute.Name, attribute.Value)
		} else if attribute.Name == object.TagsAttribute {
			r.setHeader("x-amz-tagging-count", strconv.Itoa(strings.Count(attribute.Value, "&")+1))
		}
	}
}

func appendChecksum(attributes []object.Attribute, checksum payload.Checksum) []object.Attribute {
	if checksum.Algorithm == nil {
		return attributes
	}
	return append(attributes, object.Attribute{Name: checksum.Algorithm.Header, Value: checksum.Value})
}

func isChecksumAttribute(attribute object.Attribute) bool {
	return strings.HasPrefix(attribute.Name, payload.ChecksumHeaderPrefix) || attribute.Name == partChecksumsAttribute
}

// getStoredChecksum returns the checksum in attributes, or the zero Checksum.
func getStoredChecksum(attributes []object.Attribute) payload.Checksum {
	for _, attribute := range attributes {
		for _, algorithm := range payload.Algorithms {
			if attribute.Name == algorithm.Header {
				return payload.Checksum{Algorithm: algorithm, Value: attribute.Value}
			}
		}
	}
	return payload.Checksum{}
}

// getPartChecksum returns the checksum of the part at index of a multipart object, or the zero Checksum.
func getPartChecksum(entry *object.Entry, index int) payload.Checksum {
	algorithm := getStoredChecksum(entry.Attributes).Algorithm
	digests, err := base64.StdEncoding.DecodeString(entry.GetAttribute(partChecksumsAttribute))
	if algorithm == nil || err != nil || len(digests) != algorithm.Size*len(entry.Extents) {
		return payload.Checksum{}
	}
	return payload.Checksum{Algorithm: algorithm, Value: base64.StdEncoding.EncodeToString(digests[index*algorithm.Size:][:algorithm.Size])}
}

// unsupportedHeaderPrefixes request features whose absence a client must not overlook.
var unsupportedHeaderPrefixes = []string{
	"x-amz-server-side-encryption", "x-amz-object-lock-", "x-amz-grant-",
	"x-amz-website-redirect-location", "x-amz-write-offset-bytes", "x-amz-mfa",
	"x-amz-rename-source",
}

// restrictedHeaders lists, for headers that are supported only in part, the values that describe what happens anyway.
var restrictedHeaders = map[string]string{
	"x-amz-storage-class":              standardStorageClass,
	"x-amz-bucket-object-lock-enabled": "false",
	"x-amz-bucket-namespace":           "global",
}

func (r *request) rejectUnsupportedFeatures(fields message.Fields) error {
	if err := r.checkHeaderOptions(fields); err != nil {
		return err
	}
	for _, field := range fields {
		if !strings.HasPrefix(field.Name, "x-amz-") || field.Name == "x-amz-date" || field.Value == "" {
			continue
		}
		if supported, isRestricted := restrictedHeaders[field.Name]; isRestricted && !strings.EqualFold(field.Value, supported) {
			return s3error.New(s3error.NotImplemented, "%s %q is not supported", field.Name, field.Value)
		}
		if slices.ContainsFunc(unsupportedHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(field.Name, prefix) }) {
			return s3error.New(s3error.NotImplemented, "%s is not supported", field.Name)
		}
		switch field.Name {
		case aclHeader:
			if r.key != "" {
				if err := r.checkObjectACL(field.Value); err != nil {
					return err
				}
			}
		case ownershipHeader:
			if _, err := parseOwnership(field.Value); err != nil {
				return err
			}
		case "x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner":
			if field.Value != ownerID {
				return s3error.New(s3error.AccessDenied, "the bucket's owner is %q, not %q", ownerID, field.Value)
			}
		}
	}
	return nil
}
