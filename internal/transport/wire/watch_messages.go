package wire

import (
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple WatchRequest WatchReply Change ChangeWait ChangeWaitRequest ChangePageRequest ChangePage ChangeRow KeyState KeyStatesReply
//msgp:limit arrays:65536

const (
	// MaxWatchPositions bounds the positions of one interval: those of its sources, and of sources that have been removed.
	MaxWatchPositions = 2 * routing.MaxSourceCount
	// MaxChangeWait is the longest time for which a source holds a ChangeWaitRequest.
	MaxChangeWait = 5 * time.Second
)

// WatchRequest asks for the changes of the objects with Prefix, in the routing keys from From to End. The reply covers
// only the partition that holds the first of these keys (R20).
type WatchRequest struct {
	Target
	Prefix    string
	From, End string // End is exclusive, or "" if there is no bound.
	Epoch     uint64 // Of the reply that had Positions.
	Positions []Cursor
	IsStart   bool // The reply has no changes, and its positions follow every write so far.
	// IncludesArchive also asks for the changes of archive rows (A2), under their hidden keys. Prefix must then be "".
	IncludesArchive bool
	// IsForUploads asks for the changes of the records and parts of multipart uploads instead, under their hidden keys. Prefix must
	// then be "". Only a cluster with version.Cluster5 knows it.
	IsForUploads bool
}

// ComputeRoutingKey implements RoutedRequest.
func (r *WatchRequest) ComputeRoutingKey(i routing.Interval) string {
	if i.IsHashed {
		return r.From
	}
	return max(r.From, r.Prefix)
}

// ComputeEnd returns WatchReply.End for a partition with interval.
func (r *WatchRequest) ComputeEnd(interval routing.Interval) string {
	if r.End != "" && r.End <= interval.End || !interval.IsHashed && !strings.HasPrefix(interval.End, r.Prefix) {
		return ""
	}
	return interval.End
}

// ChangeKind says what a Change reports.
type ChangeKind uint8

// Kinds of change.
const (
	ChangePut ChangeKind = iota
	ChangeDelete
	ChangeReset // A forced recovery may have undone earlier changes. It names no key.
)

func (k ChangeKind) String() string {
	return [...]string{"put", "delete", "reset", "unknown"}[min(k, ChangeReset+1)]
}

// Change is the state of a key after a write that has taken effect.
type Change struct {
	ListItem
	Kind ChangeKind
}

// NewChange returns the Change that has left entry.
func NewChange(entry *object.Entry) Change {
	change := Change{ListItem: ListItem{Key: entry.Key, Version: entry.Version, Size: entry.Size, MD5: entry.MD5, PartCount: entry.PartCount, ModifiedAt: entry.ModifiedAt}}
	if entry.IsTombstone {
		change.Kind = ChangeDelete
	}
	return change
}

// WatchReply answers a WatchRequest.
type WatchReply struct {
	BucketID, PartitionID routing.PartitionID
	Epoch                 uint64
	// End is the routing key from which another request, with the positions of this one, must cover the rest, or "".
	End       string
	Positions []Cursor
	Changes   []Change
	// IsComplete means that Positions follow every write that was acknowledged before the request.
	IsComplete bool
	Waits      []ChangeWait // Each later write changes one of these sources.
}

// ChangeWait names a source, and the state in which a WatchReply has seen it.
type ChangeWait struct {
	Address     string
	ChangeCount uint64
}

// ChangeWaitRequest is answered once the source no longer has ChangeCount, or after MaxChangeWait. The reply has no message.
type ChangeWaitRequest struct {
	PartitionID routing.PartitionID
	ChangeCount uint64
}

// ChangePageRequest asks one source for the feed rows of the objects with Prefix in Interval, after its position.
type ChangePageRequest struct {
	Fence
	Prefix          string
	Interval        routing.Interval
	Positions       []Cursor
	IsHeadOnly      bool // A source that is no voter always answers as if this were set.
	IncludesArchive bool
	IsForUploads    bool
}

// ChangeRow names a version of an object that a source has stored, or has accepted if Sequence is 0.
type ChangeRow struct {
	Key      string
	Version  object.Version
	Sequence uint64
}

// ChangePage answers a ChangePageRequest.
type ChangePage struct {
	Vote
	StartSequence  uint64 // The position from which the source has resumed.
	Cursor         Cursor // The position after Rows.
	Rows, Accepted []ChangeRow
	IsComplete     bool     // Neither Rows nor Accepted is truncated.
	Synced         []Cursor // The source's end-page cursors on its peers (R8), from before the page.
	ChangeCount    uint64
	HasAllAccepted bool // Accepted is not truncated.
}

// KeyState is one source's entry of a key. Its version is zero if there is none.
type KeyState struct {
	Change          // Without the key.
	Sequence uint64 // Of the entry's feed row.
}

// KeyStatesReply answers a FetchRequest of MethodKeyStates, with one state for each key.
type KeyStatesReply struct {
	Vote
	States []KeyState
}
