package frontend

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxETagLength exceeds the length of every entity tag that the store issues.
const maxETagLength = 256

var errHiddenKey = wire.NewError(wire.CodeInvalid, "key or prefix starts with byte 0xFF, which is not valid UTF-8")

func validateKey(principal rpc.Principal, key string) error {
	switch {
	case !object.IsHiddenKey(key):
		if err := object.ValidateKey(key); err != nil {
			return wire.WrapInvalid(err)
		}
	case !principal.IsPeer:
		return errHiddenKey
	case len(key) > object.MaxHiddenKeyLength:
		return wire.NewError(wire.CodeInvalid, "hidden key has %d bytes; the limit is %d", len(key), object.MaxHiddenKeyLength)
	}
	return nil
}

func validateRange(selected object.Range) error {
	if selected.Length < 0 {
		return wire.NewError(wire.CodeInvalid, "range length %d is negative", selected.Length)
	}
	return nil
}

func validateTokenRequest(principal rpc.Principal, request *wire.TokenRequest) error {
	if request.ImportID != 0 && !principal.IsPeer {
		return wire.NewError(wire.CodeDenied, "only an import may choose the modification time of an object")
	} else if err := validateKey(principal, request.Key); err != nil {
		return err
	}
	return validateCondition(request.Condition)
}

func validateCondition(condition wire.Condition) error {
	switch {
	case condition.Kind > wire.IfVersion:
		return wire.NewError(wire.CodeInvalid, "unknown condition kind %d", condition.Kind)
	case len(condition.ETag) > maxETagLength:
		return wire.NewError(wire.CodeInvalid, "the condition's ETag has %d bytes; the limit is %d", len(condition.ETag), maxETagLength)
	}
	return nil
}

// validateChunk leaves the checksum of a peer's chunk to the sources. That peer has just computed or verified it.
func validateChunk(call *rpc.Call, request *wire.PutChunkRequest) error {
	switch body := call.Body; {
	case len(body) == 0 || len(body) > object.ChunkSize:
		return wire.NewError(wire.CodeInvalid, "chunk %s has %d bytes, expected 1 to %d", request.Chunk, len(body), object.ChunkSize)
	case request.Chunk.Index >= object.MaxObjectSize/object.ChunkSize:
		return wire.NewError(wire.CodeInvalid, "chunk %s lies beyond the maximum object size", request.Chunk)
	case !call.Principal.IsPeer && object.ResolveChecksums(body, call.BodyChecksums).Whole != request.Checksum:
		return wire.NewError(wire.CodeInvalid, "chunk %s has checksum %08x, expected %08x", request.Chunk, object.ComputeChecksum(body), request.Checksum)
	}
	return nil
}

func validateListRequest(principal rpc.Principal, request *wire.ListRequest) error {
	switch longest := max(len(request.Prefix), len(request.Delimiter), len(request.StartAfter)); {
	case request.Limit < 1 || request.Limit > wire.MaxListLimit:
		return wire.NewError(wire.CodeInvalid, "list limit is %d, expected 1 to %d", request.Limit, wire.MaxListLimit)
	case longest > object.MaxHiddenKeyLength:
		return wire.NewError(wire.CodeInvalid, "prefix, delimiter or start key has %d bytes; the limit is %d", longest, object.MaxHiddenKeyLength)
	case object.IsHiddenKey(request.Prefix) && (!principal.IsPeer || request.IncludeVersions):
		return errHiddenKey
	}
	return nil
}
