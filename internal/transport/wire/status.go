package wire

import (
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Status Hints SilenceReport
//msgp:limit arrays:1024
//msgp:replace routing.Set with:uint16

// LongTimeout is the timeout from which an overloaded node lets a request queue instead of refusing it.
const LongTimeout = 10 * time.Second

// Code tells the caller what to do next. Unless its comment says otherwise, a failure code means that the request
// stored nothing.
type Code uint8

// Status codes. The values are part of the wire format.
const (
	CodeOK                 Code = iota
	CodeRedirect                // This node does not serve the request under Status.Config.
	CodeUnknownBucket           // This node knows nothing of the bucket, or for a peer only an older config.
	CodeNoSuchBucket            // The directory or a deleted config confirms that the bucket does not exist.
	CodeNotFound                // A quorum confirms that the key does not exist.
	CodePreconditionFailed      // The condition does not hold.
	CodeConflict                // Another write won the token's base; test the condition again with a new token.
	CodeUnavailable             // Too few voters are reachable, or the bucket is sealed.
	CodeOutcomeUnknown          // The write may have been stored, and may take effect later.
	CodeOverloaded              // Retry after Status.RetryAfterMicros.
	CodeInvalid                 // The request is malformed or beyond a limit.
	CodeDenied                  // The principal lacks the right.
	CodeMissingChunk            // This node lacks a chunk or holds it damaged.
	CodeDiskFull                // The disk is nearly full.
	CodeAlreadyExists           // The bucket, node or cluster exists.
	CodeNotEmpty                // The bucket holds objects.
	CodeInternal                // An unexpected failure; a write's outcome is unknown.
	// CodeSuperseded means that this attempt stored nothing and that the token's base has been overwritten. It is a
	// conflict if no other attempt with the token can have been executed, and an unknown outcome otherwise.
	CodeSuperseded
	CodeWrongCluster  // The bucket is a standby or has been handed over. The message names the bucket that accepts writes.
	CodeQuotaExceeded // The write would exceed the bucket's quota.

	// CodeCount exceeds every code.
	CodeCount
)

var codeNames = [...]string{"ok", "redirect", "unknown bucket", "no such bucket", "not found", "precondition failed",
	"conflict", "unavailable", "outcome unknown", "overloaded", "invalid request", "access denied", "missing chunk",
	"disk full", "already exists", "not empty", "internal error", "superseded", "wrong cluster", "quota exceeded"}

func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return fmt.Sprintf("code %d", uint8(c))
}

// Hints are unversioned advice for a client about one bucket. A wrong hint costs time only.
type Hints struct {
	Unreachable      routing.Set // Indexes into the sources of the config that served the request.
	Loads            []uint8     // Load of each source of that config, from 0 (idle) to 255 (refusing).
	IsHedgeForbidden bool
	CacheAddresses   []string
	IsCrowded        bool            // The sender or a source has many connections.
	MayConnect       bool            // The sender has forwarded the request, and knows of no reason against a connection to a source.
	SilentNodes      []SilenceReport // They need not be sources of the bucket.
	StealPercent     uint8           // The share of the recent time for which the sender's host has taken its processors, or 0 below MinStealPercent.
}

// SilenceReport names a node that one of its cellmates found silent, at most AgeMillis before the reply.
type SilenceReport struct {
	Address   string
	AgeMillis uint32
}

// Status starts every response header. A Status with a failure code is the error type of all packages above this one.
type Status struct {
	Code             Code
	Message          string
	Config           *routing.Config // Set when the node has a newer config than the request named.
	RetryAfterMicros uint32
	Hints            *Hints
	IsWriteLimit     bool   // CodeOverloaded is due to the write limit of a transfer or of slow sources, not to the node's load.
	WinnerID         uint64 // With CodeConflict to a put: the writer that has won the token's base, or 0.
	// OffersVotes invites parallel reads. Like a hint, it affects only time.
	OffersVotes bool
	// Vote answers a ReadVoteRequest. In the answer to a request with AcceptsVote, it means that no peer has confirmed the result.
	Vote *ReadVote
}

func (s *Status) Error() string {
	if s.Message == "" {
		return s.Code.String()
	}
	return s.Code.String() + ": " + s.Message
}

// NewError returns a failure with a formatted message.
func NewError(code Code, format string, arguments ...any) *Status {
	return &Status{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewRoleError returns the failure of a request that the site role of config does not admit (R23).
func NewRoleError(config *routing.Config) *Status {
	switch site := config.Settings.Site; site.Role {
	case routing.RoleStandby:
		return NewError(CodeWrongCluster, "bucket %s is a read-only standby of %s", config.Name, site.Location)
	case routing.RoleHandedOver:
		return NewError(CodeWrongCluster, "bucket %s has been handed over to %s", config.Name, site.Location)
	default:
		return NewError(CodeUnavailable, "bucket %s is being handed over to %s", config.Name, site.Location)
	}
}

// GetStatus returns the Status in err's chain, or one with CodeInternal if there is none. err must not be nil.
func GetStatus(err error) *Status {
	if status, isStatus := errors.AsType[*Status](err); isStatus {
		return status
	}
	return &Status{Code: CodeInternal, Message: err.Error()}
}

// GetCode returns the code of err, which is CodeOK for nil.
func GetCode(err error) Code {
	if err == nil {
		return CodeOK
	}
	return GetStatus(err).Code
}
