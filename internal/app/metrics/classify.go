package metrics

import (
	"net/http"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Outcomes group the codes of both protocols by who has to act.
const (
	outcomeOK          = "ok"
	outcomeClientError = "client_error"
	outcomeOverloaded  = "overloaded"
	outcomeServerError = "server_error"
)

func classifyCode(code wire.Code) string {
	switch code {
	case wire.CodeOK, wire.CodeRedirect, wire.CodeUnknownBucket, wire.CodeConflict, wire.CodeSuperseded, wire.CodeMissingChunk:
		return outcomeOK // The last five are steps of the protocol, after which the client continues.
	case wire.CodeOverloaded:
		return outcomeOverloaded
	case wire.CodeUnavailable, wire.CodeOutcomeUnknown, wire.CodeDiskFull, wire.CodeInternal:
		return outcomeServerError
	}
	return outcomeClientError
}

func classifyHTTPStatus(statusCode int, isOverloaded bool) string {
	switch {
	case statusCode < http.StatusBadRequest:
		return outcomeOK
	case statusCode < http.StatusInternalServerError || statusCode == http.StatusNotImplemented:
		return outcomeClientError
	case isOverloaded:
		return outcomeOverloaded
	}
	return outcomeServerError
}

func classifyS3Operation(operation string) kind {
	switch operation {
	case "GetObject", "HeadObject", "ListObjects", "ListObjectVersions":
		return kindRead
	case "PutObject", "PostObject", "CopyObject", "DeleteObject", "DeleteObjects", "UploadPart", "UploadPartCopy":
		return kindWrite
	}
	return kindOther
}
