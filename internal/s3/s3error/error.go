// Package s3error defines the error codes of the S3 API.
package s3error

import (
	"errors"
	"fmt"
)

// Code is an S3 error code and its HTTP status.
type Code struct {
	Name   string
	Status int
}

// Error codes.
var (
	AccessControlListNotSupported = Code{"AccessControlListNotSupported", 400}
	AccessDenied                  = Code{"AccessDenied", 403}
	AccessForbidden               = Code{"AccessForbidden", 403}
	AuthorizationHeaderMalformed  = Code{"AuthorizationHeaderMalformed", 400}
	AuthorizationQueryMalformed   = Code{"AuthorizationQueryParametersError", 400}
	BadDigest                     = Code{"BadDigest", 400}
	BadRequest                    = Code{"BadRequest", 400}
	BucketAlreadyOwnedByYou       = Code{"BucketAlreadyOwnedByYou", 409}
	BucketNotEmpty                = Code{"BucketNotEmpty", 409}
	ConditionalRequestConflict    = Code{"ConditionalRequestConflict", 409}
	ContentSHA256Mismatch         = Code{"XAmzContentSHA256Mismatch", 400}
	EntityTooLarge                = Code{"EntityTooLarge", 400}
	EntityTooSmall                = Code{"EntityTooSmall", 400}
	ExpiredToken                  = Code{"ExpiredToken", 400}
	IncompleteBody                = Code{"IncompleteBody", 400}
	InsufficientStorage           = Code{"InsufficientStorage", 507}
	InternalError                 = Code{"InternalError", 500}
	InvalidAccessKeyID            = Code{"InvalidAccessKeyId", 403}
	InvalidArgument               = Code{"InvalidArgument", 400}
	InvalidBucketName             = Code{"InvalidBucketName", 400}
	InvalidDigest                 = Code{"InvalidDigest", 400}
	InvalidLocationConstraint     = Code{"InvalidLocationConstraint", 400}
	InvalidPart                   = Code{"InvalidPart", 400}
	InvalidPartOrder              = Code{"InvalidPartOrder", 400}
	InvalidPolicyDocument         = Code{"InvalidPolicyDocument", 400}
	InvalidRange                  = Code{"InvalidRange", 416}
	InvalidRequest                = Code{"InvalidRequest", 400}
	InvalidTag                    = Code{"InvalidTag", 400}
	InvalidToken                  = Code{"InvalidToken", 400}
	InvalidURI                    = Code{"InvalidURI", 400}
	KeyTooLong                    = Code{"KeyTooLongError", 400}
	MalformedPOSTRequest          = Code{"MalformedPOSTRequest", 400}
	MalformedPolicy               = Code{"MalformedPolicy", 400}
	MalformedTrailer              = Code{"MalformedTrailerError", 400}
	MalformedXML                  = Code{"MalformedXML", 400}
	MaxMessageLengthExceeded      = Code{"MaxMessageLengthExceeded", 400}
	MaxPostPreDataLengthExceeded  = Code{"MaxPostPreDataLengthExceededError", 400}
	MetadataTooLarge              = Code{"MetadataTooLarge", 400}
	MethodNotAllowed              = Code{"MethodNotAllowed", 405}
	MissingContentLength          = Code{"MissingContentLength", 411}
	NoSuchBucket                  = Code{"NoSuchBucket", 404}
	OwnershipControlsNotFound     = Code{"OwnershipControlsNotFoundError", 404}
	NoSuchBucketPolicy            = Code{"NoSuchBucketPolicy", 404}
	NoSuchCORSConfiguration       = Code{"NoSuchCORSConfiguration", 404}
	NoSuchKey                     = Code{"NoSuchKey", 404}
	NoSuchLifecycleConfiguration  = Code{"NoSuchLifecycleConfiguration", 404}
	NoSuchUpload                  = Code{"NoSuchUpload", 404}
	NoSuchVersion                 = Code{"NoSuchVersion", 404}
	NotImplemented                = Code{"NotImplemented", 501}
	TemporaryRedirect             = Code{"TemporaryRedirect", 307}
	PreconditionFailed            = Code{"PreconditionFailed", 412}
	QuotaExceeded                 = Code{"QuotaExceeded", 403} // As in Ceph. Amazon S3 has no such code.
	RequestHeaderSectionTooLarge  = Code{"RequestHeaderSectionTooLarge", 400}
	RequestTimeTooSkewed          = Code{"RequestTimeTooSkewed", 403}
	RequestTimeout                = Code{"RequestTimeout", 400}
	ServiceUnavailable            = Code{"ServiceUnavailable", 503}
	SignatureDoesNotMatch         = Code{"SignatureDoesNotMatch", 403}
	SlowDown                      = Code{"SlowDown", 503}
	WrongCluster                  = Code{"WrongCluster", 403} // Amazon S3 has no such code.
)

// Error is a failure that is reported to an S3 client.
type Error struct {
	Code    Code
	Message string
}

// New returns an *Error with a formatted message.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Code.Name + ": " + e.Message }

// GetCode returns the code of the *Error in err's chain, or the zero Code.
func GetCode(err error) Code {
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		return failure.Code
	}
	return Code{}
}
