package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// defaultRetryAfter applies to a refusal that names no delay, such as one by the window of this client or of a forwarder.
const defaultRetryAfter = 200 * time.Millisecond

// Every failed operation matches exactly one of these two with [errors.Is].
var (
	// ErrRefused means that the operation changed nothing and never will.
	ErrRefused = errors.New("refused, nothing was stored")
	// ErrOutcomeUnknown means that the write may have taken effect, or may do so later.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// An error that matches [ErrRefused] may also match one of these causes.
var (
	ErrNotFound           = errors.New("key not found")
	ErrNoSuchBucket       = errors.New("no such bucket")
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrOverloaded         = errors.New("cluster is overloaded")
	ErrUnavailable        = errors.New("too few copies are reachable")
	ErrAccessDenied       = errors.New("access denied")
	ErrInvalid            = errors.New("invalid request")
	ErrDiskFull           = errors.New("disk is full")
	ErrBucketExists       = errors.New("bucket already exists")
	ErrBucketNotEmpty     = errors.New("bucket is not empty")
	// ErrQuotaExceeded means that the write does not fit into the quota of its bucket.
	ErrQuotaExceeded = errors.New("bucket quota exceeded")
	// ErrBodyExpired means that a transfer outlasted its chunks: a download's object was replaced or deleted and its
	// space reclaimed, or an upload stalled for minutes. Start the transfer again.
	ErrBodyExpired = errors.New("body is no longer stored")
	// ErrWrongCluster means that the bucket is a read-only standby, or has been handed over to another cluster. The error's text
	// names the bucket that accepts writes.
	ErrWrongCluster = errors.New("bucket belongs to another cluster")
)

var causesByCode = map[wire.Code]error{
	wire.CodeNotFound:           ErrNotFound,
	wire.CodeNoSuchBucket:       ErrNoSuchBucket,
	wire.CodePreconditionFailed: ErrPreconditionFailed,
	wire.CodeOverloaded:         ErrOverloaded,
	wire.CodeUnavailable:        ErrUnavailable,
	wire.CodeDenied:             ErrAccessDenied,
	wire.CodeInvalid:            ErrInvalid,
	wire.CodeDiskFull:           ErrDiskFull,
	wire.CodeAlreadyExists:      ErrBucketExists,
	wire.CodeNotEmpty:           ErrBucketNotEmpty,
	wire.CodeMissingChunk:       ErrBodyExpired,
	wire.CodeQuotaExceeded:      ErrQuotaExceeded,
	wire.CodeWrongCluster:       ErrWrongCluster,
}

// Error describes a failed operation. It matches the package's error values with [errors.Is], as well as the error of
// an ended context and of the caller's reader.
type Error struct {
	Operation   string
	Bucket, Key string
	// RetryAfter is how long to wait before the next call. It is positive with [ErrOverloaded].
	RetryAfter time.Duration

	message string
	causes  []error
	// callerErr comes from the caller's reader or writer. Unwrap omits it, because it may wrap another write's outcome.
	callerErr error
}

func (e *Error) Error() string {
	subject := e.Operation
	if e.Bucket != "" || e.Key != "" {
		subject = fmt.Sprintf("%s %q", e.Operation, e.Bucket+"/"+e.Key)
	}
	return "reelstore: " + subject + ": " + e.message
}

// Unwrap returns the outcome, the cause and the error of an ended context.
func (e *Error) Unwrap() []error { return e.causes }

// Is reports whether the error of the caller's reader or writer matches target, unless target is [ErrOutcomeUnknown].
func (e *Error) Is(target error) bool {
	return target != ErrOutcomeUnknown && errors.Is(e.callerErr, target)
}

// As applies [errors.As] to the error of the caller's reader or writer.
func (e *Error) As(target any) bool { return errors.As(e.callerErr, target) }

// wrapError returns nil if err is nil.
func wrapError(ctx context.Context, operation, bucket, key string, err error) error {
	if err == nil {
		return nil
	}
	wrapped := &Error{Operation: operation, Bucket: bucket, Key: key, message: object.ReplaceHiddenKeys(err.Error())}
	status, isStatus := err.(*wire.Status) //nolint:errorlint // A wrapped status comes from the caller's reader.
	switch {
	case !isStatus:
		wrapped.causes, wrapped.callerErr = []error{ErrRefused}, err
	case status.Code == wire.CodeOutcomeUnknown:
		wrapped.causes = []error{ErrOutcomeUnknown}
	default:
		wrapped.causes, wrapped.RetryAfter = []error{ErrRefused}, time.Duration(status.RetryAfterMicros)*time.Microsecond
		if status.Code == wire.CodeOverloaded && wrapped.RetryAfter == 0 {
			wrapped.RetryAfter = clock.AddJitter(defaultRetryAfter)
		}
		if cause := causesByCode[status.Code]; cause != nil {
			wrapped.causes = append(wrapped.causes, cause)
		}
	}
	if ctx.Err() != nil {
		wrapped.causes = append(wrapped.causes, ctx.Err())
	} else if deadline, hasDeadline := ctx.Deadline(); hasDeadline && !time.Now().Before(deadline) {
		wrapped.causes = append(wrapped.causes, context.DeadlineExceeded) // The context's own timer has yet to fire.
	}
	return wrapped
}

// convertInvalid marks a local validation error, which may be nil, as [ErrInvalid].
func convertInvalid(err error) error {
	if err == nil {
		return nil
	}
	return wire.NewError(wire.CodeInvalid, "%v", err)
}
