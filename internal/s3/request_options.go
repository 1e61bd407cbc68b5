package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/s3/message"
	"github.com/reelhouse/reelstore/internal/s3/payload"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// optionSet is a set of the headers and parameters that restrict or redirect an operation. An operation that ignored one
// would do something other than what its client requested or signed, so it refuses those that it does not apply.
type optionSet uint16

const (
	conditionOptions       optionSet = 1 << iota // If-Match and If-Unmodified-Since.
	noneMatchOption                              // If-None-Match.
	partialResponseOptions                       // A response is correct without them, so only a write refuses them.
	writeConditionOptions
	copySourceOptions
	copyRangeOption
	objectAttributesOption
	objectSizeOption
	checksumOptions
	partNumberOption
	versionIDOption    // The ID null.
	namedVersionOption // Any other ID.
	taggingOption
	publicACLOption       // checkObjectACL tests it, because it depends on the bucket.
	bypassRetentionOption // No object has a retention, so a delete accepts it.
	unsupportedOptions    // No operation applies them.

	safeForReadOptions = noneMatchOption | partialResponseOptions | checksumOptions
	newObjectOptions   = taggingOption | publicACLOption
	anyVersionOptions  = versionIDOption | namedVersionOption
	objectReadOptions  = conditionOptions | anyVersionOptions
	objectWriteOptions = conditionOptions | noneMatchOption | writeConditionOptions | versionIDOption
)

const (
	copyRangeHeader        = "x-amz-copy-source-range"
	objectAttributesHeader = "x-amz-object-attributes"
	objectSizeHeader       = "x-amz-mp-object-size"
)

// classifyHeader returns the option that the header or form field with the lower-case name sets, or 0.
func classifyHeader(name string) optionSet {
	switch name {
	case "if-match", "if-unmodified-since":
		return conditionOptions
	case "if-none-match":
		return noneMatchOption
	case "if-modified-since", "if-range", "range", "content-range":
		return partialResponseOptions
	case ifSizeHeader, ifModifiedAtHeader:
		return writeConditionOptions
	case copySourceHeader, copyConditions.ifMatch, copyConditions.ifNoneMatch, copyConditions.ifModifiedSince, copyConditions.ifUnmodifiedSince:
		return copySourceOptions
	case copyRangeHeader:
		return copyRangeOption
	case objectAttributesHeader:
		return objectAttributesOption
	case objectSizeHeader:
		return objectSizeOption
	case taggingHeader:
		return taggingOption
	case "x-amz-bypass-governance-retention":
		return bypassRetentionOption
	}
	switch {
	case payload.IsChecksumHeader(name):
		return checksumOptions
	case strings.HasPrefix(name, "x-amz-if-"), strings.HasPrefix(name, copySourceHeader):
		return unsupportedOptions
	}
	return 0
}

func (r *request) isRead() bool { return r.Method == http.MethodGet || r.Method == http.MethodHead }

// checkHeaderOptions takes the request's headers, or the fields of its form.
func (r *request) checkHeaderOptions(fields message.Fields) error {
	accepted := r.operation.options
	if r.isRead() {
		accepted |= safeForReadOptions
	}
	for _, field := range fields {
		switch option := classifyHeader(field.Name); {
		case option == taggingOption && field.Value == "":
		case option&^accepted != 0:
			return s3error.New(s3error.NotImplemented, "%s does not support %s", r.operation.name, field.Name)
		case option&^checksumOptions != 0 && field.Value == "" && !r.isRead():
			return s3error.New(s3error.InvalidArgument, "%s is empty", field.Name)
		}
	}
	return nil
}

func (r *request) checkQueryOptions() error {
	for index, parameter := range r.Query {
		var option optionSet
		switch name := parameter.Name; {
		case name == "partNumber":
			option = partNumberOption
		case name == "versionId":
			option = versionIDOption
		case !r.isRead() && len(name) > len("if-") && strings.EqualFold(name[:len("if-")], "if-") && r.Headers.Get(strings.ToLower(name)) != parameter.Value:
			return s3error.New(s3error.NotImplemented, "%s is supported only as a header", name)
		case !strings.HasPrefix(name, responseOverridePrefix):
			continue
		}
		switch {
		case option&^r.operation.options != 0:
			return s3error.New(s3error.InvalidArgument, "%s does not accept the parameter %s", r.operation.name, parameter.Name)
		case r.Query[:index].Has(parameter.Name):
			return s3error.New(s3error.InvalidArgument, "the parameter %s is repeated", parameter.Name)
		}
	}
	return nil
}

// checkFraming refuses a request whose Transfer-Encoding leaves the length of its body in doubt (RFC 9112, section 6.3).
// fasthttp would take "identity" for an empty body, and let "chunked" override a signed Content-Length.
func (r *request) checkFraming() error {
	encoding, isEncoded := r.Headers.Lookup("transfer-encoding")
	if hasLength := r.Headers.Has("content-length"); !isEncoded || strings.EqualFold(encoding, "chunked") != hasLength {
		return nil
	} else if r.http.SetConnectionClose(); strings.EqualFold(encoding, "chunked") && payload.IsChunkEncoded(r.Headers) {
		return nil // The payload reader takes Content-Length for the decoded size, as botocore means it.
	} else if hasLength {
		return s3error.New(s3error.BadRequest, "the request has both Content-Length and Transfer-Encoding %q", encoding)
	}
	return s3error.New(s3error.MissingContentLength, "Transfer-Encoding %q requires Content-Length", encoding)
}

// checkOptions refuses what the request's operation would ignore.
func (r *request) checkOptions() error {
	if r.operation.options&copySourceOptions != 0 && r.http.Request.Header.ContentLength() > 0 {
		return s3error.New(s3error.InvalidRequest, "%s accepts no body", r.operation.name)
	}
	if err := r.checkQueryOptions(); err != nil {
		return err
	}
	return r.rejectUnsupportedFeatures(r.Headers)
}

// removeEmptyBodyChecksum removes the CRC32 that the AWS SDK for JavaScript puts into a presigned URL by default. It
// computes that checksum of no bytes, before the body is known.
func (r *request) removeEmptyBodyChecksum() {
	placeholder := message.Field{Name: "x-amz-checksum-crc32", Value: "AAAAAA=="}
	if r.claim.IsPresignedV4() && slices.Contains(r.Query, placeholder) && r.Query.Get("x-amz-sdk-checksum-algorithm") == "CRC32" {
		r.Headers = slices.DeleteFunc(r.Headers, func(header message.Field) bool { return header == placeholder })
	}
}
