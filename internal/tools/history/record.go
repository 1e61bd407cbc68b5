// Package history records what clients sent and received and what each copy reported, and checks those records against
// the store's five promises. It reads nothing else from the system under test.
//
// All times are nanoseconds on one clock that is not skewed. Intervals are closed: two operations that share an instant
// are concurrent.
package history

import (
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple History Operation Listing ListedKey Attempt ConfigReport Comparison CopyListing Outage
//msgp:limit arrays:1048576

// History is a set of records in any order. It is not safe for concurrent use.
type History struct {
	Operations    []Operation
	Listings      []Listing
	Attempts      []Attempt
	ConfigReports []ConfigReport
	Comparisons   []Comparison
	Outages       []Outage
}

// Kind is the type of an Operation.
type Kind uint8

// Kinds of operation. A range read and a head request are both KindGet.
const (
	KindGet Kind = iota
	KindPut
	KindDelete
)

// Outcome is what the client learned about an operation.
type Outcome uint8

// Outcomes.
const (
	OutcomeOK                 Outcome = iota
	OutcomeNotFound                   // The key was not live. A write with this outcome stored nothing.
	OutcomePreconditionFailed         // The condition did not hold, and the write stored nothing.
	OutcomeRefused                    // The operation failed, and a write must never take effect.
	OutcomeUnknown                    // A write may take effect at any time after Start, or never.
)

// ClassifyError returns the outcome for an error from package dispatch.
func ClassifyError(err error) Outcome {
	switch wire.GetCode(err) {
	case wire.CodeOK:
		return OutcomeOK
	case wire.CodeNotFound:
		return OutcomeNotFound
	case wire.CodePreconditionFailed:
		return OutcomePreconditionFailed
	case wire.CodeOutcomeUnknown, wire.CodeInternal:
		return OutcomeUnknown
	default:
		return OutcomeRefused
	}
}

// Condition is the precondition of a write.
type Condition uint8

// Conditions.
const (
	Unconditional Condition = iota
	IfAbsent
	IfPresent
	IfValue // The key holds Operation.ExpectedValue.
)

// Operation is one logical call on one key, retries included. Every key starts absent, unless
// Options.HasUnknownInitialState is set.
type Operation struct {
	Kind    Kind
	Outcome Outcome
	Client  uint32
	Bucket  string // A bucket that is deleted and created again needs a different string.
	Key     string
	Start   int64
	End     int64
	// Value identifies the body that a put wrote or a get returned. It is not 0, and no two puts of one key share it.
	Value uint64
	// Digest is what a listing shows for the body of a put (see ComputeDigest), or 0 if the recorder does not know.
	Digest        uint64
	Condition     Condition
	ExpectedValue uint64
	IsCorrupt     bool // A get returned bytes that no client wrote to this key. Value is ignored.
	IsReadBack    bool // A get that ran after the load had ended and the faults had healed.
	// IsForeign marks a key whose writes are in another history. A key with only such operations is checked for
	// consistency among them.
	IsForeign bool
}

// Listing is one successful page of a listing.
type Listing struct {
	Client      uint32
	Bucket      string
	Prefix      string
	Delimiter   string
	StartAfter  string
	Start       int64
	End         int64
	Items       []ListedKey
	IsTruncated bool
	IsPartial   bool // Other histories write to this bucket too, so the page may hold keys that are unknown here.
}

// ListedKey is one key or common prefix of a Listing.
type ListedKey struct {
	Key      string
	Digest   uint64 // 0 matches any body.
	IsPrefix bool
}

// Attempt is one answered request of a write (wire.MethodToken or wire.MethodPut). Recording only those that named a
// stale config, or a config of a partition that moves or splits, is enough.
type Attempt struct {
	PartitionID  routing.PartitionID // The partition in the request.
	Key          string              // If "", a copy that a split has taken the key from does not count as outgoing.
	Address      string
	Start        int64
	End          int64
	NamedVersion uint64 // The config version in the request.
	ReplyVersion uint64 // The version of the config attached to the reply, or 0. Record that config as a ConfigReport.
	// ReplyPartitionID is the partition of that config. 0 means PartitionID.
	ReplyPartitionID routing.PartitionID
	IsStored         bool // The node acknowledged a wire.MethodPut.
	IsRedirected     bool // The node answered wire.CodeRedirect.
	MayForward       bool // The request allowed a node that is not a source to act as the client's proxy.
}

// ConfigReport is a config that wire.MethodInspect returned, or that a client was handed, in which case NodeID is "".
// A child source of a split reports a view.
type ConfigReport struct {
	NodeID      routing.NodeID
	Address     string
	Incarnation routing.Incarnation
	Start       int64
	End         int64
	Config      routing.Config
}

// Comparison holds the listings of all live copies of a partition, taken while no client writes to it.
type Comparison struct {
	Bucket      string
	PartitionID routing.PartitionID
	HealedAt    int64 // When the last fault healed or the last write ended, whichever is later.
	Start       int64
	Copies      []CopyListing
}

// CopyListing summarizes the live keys of one copy. See ReadCopyListing.
type CopyListing struct {
	NodeID      routing.NodeID
	KeyCount    int64
	Fingerprint uint64
}

// Outage is an interval throughout which fewer than two copies of the keys in Keys were reachable.
type Outage struct {
	Bucket string
	Keys   routing.Interval // The zero value is the whole bucket.
	Start  int64
	End    int64
}

func (o *Operation) String() string {
	return fmt.Sprintf("client %d, %s/%s, value %x, from %d to %d", o.Client, o.Bucket, o.Key, o.Value, o.Start, o.End)
}
