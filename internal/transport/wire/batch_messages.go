package wire

import "github.com/reelhouse/reelstore/internal/model/object"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple BatchQuery GetBatchRequest BatchAnswer GetBatchReply
//msgp:limit arrays:4096

// MaxBatchBytes bounds the entries and bodies in the reply to one batch. Further changed keys are deferred.
const MaxBatchBytes = 1 << 20

// BatchQuery reads the whole entry of one key.
type BatchQuery struct {
	Key           string
	CachedVersion object.Version // Zero if the sender holds none.
	MustResolve   bool           // An earlier batch has deferred the key, so this one should wait for a write-back.
}

// GetBatchRequest carries the reads of one bucket that a node forwards together (MethodGetBatch, MethodGetHotBatch).
// Each of them arrived before the request was sent, and each is answered by R4.
type GetBatchRequest struct {
	Target
	Queries     []BatchQuery
	AcceptsVote bool // As in GetRequest, for a batch of one key.
}

// BatchOutcome is the result of one BatchQuery.
type BatchOutcome uint8

// Outcomes of a BatchQuery. The values are part of the wire format.
const (
	BatchDeferred  BatchOutcome = iota // The sender must ask again, with MustResolve or with a GetRequest.
	BatchUnchanged                     // The read returns CachedVersion.
	BatchChanged                       // The read returns Entry.
	BatchNotFound
)

// BatchAnswer answers one BatchQuery.
type BatchAnswer struct {
	Outcome BatchOutcome
	Entry   *object.Entry // Set with BatchChanged.
}

// GetBatchReply answers each query, in order. The response body is the concatenation of the entries' inline bodies.
type GetBatchReply struct {
	Answers []BatchAnswer
	// RoundIntervalMicros is the time that the sender should leave between its rounds of requests for this bucket.
	RoundIntervalMicros uint32
}
