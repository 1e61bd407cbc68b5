package wire

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Target LookupRequest GetRequest GetReply GetChunkRequest ChunkReply PutChunkRequest Condition TokenRequest
//msgp:vartuple Token PutRequest ListRequest ListItem ListReply InspectRequest InspectReply Row Progress
//msgp:limit arrays:16384

// MaxListLimit bounds the items in one page of a listing.
const MaxListLimit = 10_000

// Target names the bucket of a client's request and the config version by which the client routed it. A client
// without a config may send a GetRequest, TokenRequest or ListRequest with PartitionID 0 and the bucket's name as the body.
// ConfigVersion is then a hash of the name, by which admission control tells buckets apart.
type Target struct {
	PartitionID   routing.PartitionID
	ConfigVersion uint64
	MayForward    bool // A node that is not a source should serve the request on the client's behalf.
}

// GetTarget returns the Target of the request that embeds t.
func (t *Target) GetTarget() *Target { return t }

// LookupRequest asks any node for a bucket's config, by PartitionID or, if that is 0, by Name. The answer is Status.Config.
type LookupRequest struct {
	Name        string
	PartitionID routing.PartitionID
	// KnownVersion is the version that the client has found unusable, or 0. If the node's copy of the directory has
	// nothing newer, it reads the directory.
	KnownVersion uint64
	RoutingKey   string // Selects the partition of the bucket. With PartitionID, that bucket is the one of this partition.
}

// GetRequest reads a key (R4). The response body is Range of an inline body; other bodies are read by GetChunkRequest.
type GetRequest struct {
	Target
	Key        string
	Range      object.Range
	IsHeadOnly bool
	// AcceptsVote lets a source answer from its own copy alone, with Status.Vote. It needs Status.OffersVotes.
	AcceptsVote bool
}

// GetReply answers a GetRequest for a live key.
type GetReply struct {
	Entry        object.Entry
	BodyChecksum uint32 // CRC32C of the response body.
}

// GetChunkRequest reads Range of one chunk. Chunks are immutable, so any source that holds it answers alone.
type GetChunkRequest struct {
	Target
	Chunk object.ChunkID
	Range object.Range
	Key   string // Of the object (R15).
}

// ChunkReply accompanies the bytes of a chunk.
type ChunkReply struct {
	BodyChecksum uint32
}

// PutChunkRequest stores the request body on a quorum. The chunk expires unless an entry comes to refer to its blob.
type PutChunkRequest struct {
	Target
	Chunk    object.ChunkID
	Checksum uint32
	Key      string   // Of the object (R15).
	MAC      [16]byte // Of the ChunkToken. A peer needs none.
}

// ConditionKind selects the test of a conditional write.
type ConditionKind uint8

// Kinds of condition. IfETag and IfPresent fail with CodeNotFound on a key that is not live.
const (
	Unconditional ConditionKind = iota
	IfAbsent
	IfPresent
	IfETag
	IfVersion
)

// Condition is the precondition of a write (R7).
type Condition struct {
	Kind    ConditionKind
	ETag    string // Without quotes.
	Version object.Version
}

// TokenRequest starts a write (R5). The reply is a Token.
type TokenRequest struct {
	Target
	Key       string
	Digest    [32]byte // Entry.ComputeDigest of the entry to be written.
	Condition Condition
	// ShouldReserve makes an unconditional write of a hidden key blind (R7), as that of an object always is. That reserves
	// its position in the key's order: even if it is abandoned, it cannot overwrite a later write.
	ShouldReserve bool
	Write         WriteKind // The token is refused unless a quorum has space for such a write.
	// PriorityMillis makes conditional writes of the key yield for that long, or until a blind write has been stored (R7).
	PriorityMillis uint32
	// ImportedModifiedAt is the time of the source's object in the write of an import, in whole seconds.
	ImportedModifiedAt int64
	// ImportID is not 0 only in the write of an import (R24). The token is refused unless the bucket's settings name that import.
	ImportID uint64
	Size     int64 // What the write adds toward a quota, before the entry that it replaces is subtracted.
	// StateVersionLimit, unless it is 0, makes the request fail with CodePreconditionFailed once the bucket's state version has reached it (B1).
	StateVersionLimit uint64
}

// Token fixes the version of one write. Every retry and hedge of that write reuses it.
type Token struct {
	Version    object.Version // For a conditional or blind write, the successor of the base.
	WriterID   uint64         // Not 0 exactly if the write is conditional or blind.
	ModifiedAt int64
	MAC        [16]byte
	// The Read fields describe the key's entry or tombstone, if WriterID is not 0. MAC does not cover them.
	// ReadWriterID is 0 unless a quorum holds that entry.
	ReadVersion    object.Version
	ReadWriterID   uint64
	ReadModifiedAt int64
	// ShouldYield advises a conditional write to take a new token later, because a blind write has priority. MAC does not cover it.
	ShouldYield bool
	// VersionState is the entry's object.VersionStateAttribute, or "" if the bucket had no versioning (A1).
	VersionState string
}

// PutRequest writes Entry, whose inline body is the request body, or a tombstone. The server takes the entry's Version,
// ModifiedAt and WriterID from Token. The reply has no message.
type PutRequest struct {
	Target
	Token Token
	Entry object.Entry
	// IsRepeated says that another request may have used Token, so that a superseded instance must be resolved (R7).
	IsRepeated bool
}

// ListRequest lists the live keys with Prefix that sort after StartAfter. Hidden keys are listed only if Prefix is hidden.
type ListRequest struct {
	Target
	Prefix     string
	Delimiter  string
	StartAfter string
	Limit      int    // 1 to MaxListLimit.
	From       string // The lowest routing key. The page covers only the partition that holds it (R16).
	// IncludeVersions lists every version and delete marker of each key, from the newest. Unless AfterVersion is zero, the
	// page then starts with the versions of StartAfter that are older than that ID.
	IncludeVersions bool
	AfterVersion    object.Version
	// MarksArchivedHeads, with IncludeVersions, sets ListItem.IsArchived. Release fbce5825 ignores it.
	MarksArchivedHeads bool
}

// ListItem is one live key, or one common prefix if IsPrefix is set.
type ListItem struct {
	Key        string
	IsPrefix   bool
	Version    object.Version
	Size       int64
	MD5        [16]byte
	PartCount  uint32
	ModifiedAt int64
	// VersionState is set with IncludeVersions, unless the bucket has no versioning. If it has no version, the item only marks
	// how far the page has passed deleted keys.
	VersionState *object.VersionState
	IsLatest     bool
	// IsArchived says that the current version has an archive row, so that an interrupted write may still replace it (A2).
	IsArchived bool
}

// ListReply is one page in key order. A truncated page is full, or holds 4 MiB of keys, and the next one starts after
// its last Key.
type ListReply struct {
	Items       []ListItem
	IsTruncated bool
	End         string // The routing key at which the page's coverage ends and another request must start, or "".
	// LastDeletedAt is the highest ScanReply.LastDeletedAt of a quorum. Clients do not get it.
	LastDeletedAt int64 `msg:"-"`
}

// InspectRequest asks one node about its own copy of a bucket, without a quorum. Limit 0 requests no rows.
type InspectRequest struct {
	PartitionID       routing.PartitionID
	Prefix            string
	StartAfter        string
	Limit             int
	IncludeTombstones bool
}

// Row describes one entry of one copy.
type Row struct {
	ListItem
	Checksum    uint32
	IsTombstone bool
	IsDamaged   bool
	Sequence    uint64 // Position in that copy's feed.
}

// Progress describes the background work of one copy.
type Progress struct {
	Phase          string         // "", "backfill", "scheduled", "sync", "verify", "recovery", "discard", "delete" or PhaseFenced.
	WaitReason     string         // Why the last attempt at Phase did not finish, or "".
	BackfillSource routing.NodeID // The node whose feed this copy is pulling, or "".
	// Client requests since the node started, and those that named an older config version than the installed one.
	RequestCount, StaleRequestCount uint64
}

// InspectReply describes one node's copy of a bucket. A node that never held one answers CodeUnknownBucket.
type InspectReply struct {
	NodeID      routing.NodeID
	Config      routing.Config // The installed config.
	Standing    routing.Standing
	HasData     bool // False once a removed source has been discarded (R10).
	ObjectCount int64
	ByteCount   int64
	Progress    Progress
	Rows        []Row
	IsTruncated bool
}
