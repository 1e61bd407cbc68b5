package wire

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Fence Vote VersionQuery VersionsRequest VersionAnswer VersionsReply ReplicateRequest ReplicateChunkRequest
//msgp:vartuple FetchRequest FetchedEntry FetchReply FetchChunkRequest FetchChunkReply ScanRequest DeletedKey ScanReply
//msgp:vartuple InstancePaxosRequest InstancePaxosReply ConfigPaxosRequest ConfigPaxosReply
//msgp:vartuple ExchangeConfigRequest ExchangeConfigReply Cursor FeedRequest FeedRow FeedReply
//msgp:vartuple AcceptedValue CommitNotice CommitRequest
//msgp:vartuple Announcement AnnounceRequest AnnounceReply
//msgp:limit arrays:16384

// Fence names the config version of a peer's request (R3). A source that has installed a newer version answers
// CodeRedirect with its config, and one that has not installed this version answers CodeUnknownBucket. Fence is also
// the whole request of MethodProbe and MethodSync.
type Fence struct {
	PartitionID   routing.PartitionID
	ConfigVersion uint64
	ChildID       routing.PartitionID // Not 0 if the request is made under the view of that config's split (R14).
}

// NewFence returns the Fence of config, which may be a view.
func NewFence(config *routing.Config) Fence {
	if config.IsView() {
		return Fence{config.Parent.PartitionID, config.Version, config.PartitionID}
	}
	return Fence{PartitionID: config.PartitionID, ConfigVersion: config.Version}
}

// GetFence returns the Fence of the request that embeds f.
func (f *Fence) GetFence() Fence { return *f }

// Vote starts the reply to every fenced request. The caller derives from it whether the source is a voter (R1).
type Vote struct {
	NodeID   routing.NodeID
	Standing routing.Standing
}

// GetVote returns the Vote of the reply that embeds v.
func (v *Vote) GetVote() *Vote { return v }

// VersionQuery asks for the version of one key.
type VersionQuery struct {
	Fence
	Key   string
	Write WriteKind // Of the write that will follow.
	// IsForToken asks for VersionAnswer.Preceding, because the token of an object will follow.
	IsForToken     bool
	PriorityMillis uint32 // See TokenRequest.
	// Prepare is nil, or asks for a promise of this ballot in every instance of Key (W1).
	Prepare *paxos.Ballot
}

// PrecedingWrites is a set of the kinds of unfinished writes that a new write of their key should follow.
type PrecedingWrites uint8

// Members of PrecedingWrites.
const (
	PrecedingUpload     PrecedingWrites = 1 << iota // A multipart upload that is decided, or needs a fence (R6).
	PrecedingBlindWrite                             // A blind write with priority over conditional ones (R7).
)

// VersionsRequest is a batch of queries across keys and buckets.
type VersionsRequest struct {
	Queries []VersionQuery
}

// VersionAnswer answers one VersionQuery.
type VersionAnswer struct {
	Code      Code
	Config    *routing.Config // Set with CodeRedirect.
	Version   object.Version
	IsDamaged bool
	// ModifiedAt is that of the entry or tombstone.
	ModifiedAt int64
	LacksSpace bool // For the query's Write.
	Preceding  PrecedingWrites
	// Accepted is the value of the key's highest open instance, or nil. The source reads it before the entry (W5).
	Accepted *AcceptedValue
	// IsPromised is set if the source promised the query's Prepare before it read Accepted, and had no unsynced accept then.
	IsPromised bool
}

// AcceptedValue describes a durable value that a source has accepted in an R7 instance, and has not committed.
type AcceptedValue struct {
	Version    object.Version // The successor of the instance's base.
	Ballot     paxos.Ballot
	WriterID   uint64
	ModifiedAt int64
	// IsVote is set if the source's process has accepted the value from a proposer at Ballot, and knows of no damage to it.
	// A value that was imported, or loaded at start-up, is no vote.
	IsVote bool
	// IsChosen is set if the source has received the value's CommitNotice, and knows of no damage to the value.
	IsChosen  bool
	IsDamaged bool // The source has found the value's body or one of its chunks damaged.
}

// CommitNotice says that a quorum has accepted the value of WriterID as Version of Key, at Ballot (W4). It holds under
// every config version, so Fence only selects the replica.
type CommitNotice struct {
	Fence
	Key      string
	Version  object.Version
	Ballot   paxos.Ballot
	WriterID uint64
}

// CommitRequest is a batch of notices across keys and buckets. Its reply has no message, and does not wait for the disk.
type CommitRequest struct {
	Notices []CommitNotice
}

// VersionsReply answers each query, in order.
type VersionsReply struct {
	NodeID       routing.NodeID
	Incarnation  routing.Incarnation
	IsNearlyFull bool
	Answers      []VersionAnswer
	HighestRound uint64 // The node has promised no ballot above this round.
}

// ReplicateRequest stores Entry, whose inline body is the request body. The reply is a Vote.
type ReplicateRequest struct {
	Fence
	Entry         object.Entry
	MayUseReserve bool // The quorum of a write-back needs this source, even if its disk is nearly full.
}

// ReplicateChunkRequest stores the request body as a chunk. The reply is a Vote.
type ReplicateChunkRequest struct {
	Fence
	Chunk    object.ChunkID
	Checksum uint32
}

// FetchRequest asks for the current entries of Keys (MethodFetch, MethodBackfill).
type FetchRequest struct {
	Fence
	Keys []string
}

// FetchedEntry is one current entry. Its version is zero if the source has none.
type FetchedEntry struct {
	Entry     object.Entry
	IsDamaged bool // The response body omits this entry.
	// Retention is how long downloads of a replaced object may still need the blobs of Entry.
	Retention time.Duration
}

// FetchReply answers a non-empty prefix of the keys. The response body is the concatenation of the inline bodies.
type FetchReply struct {
	Vote
	Entries []FetchedEntry
	Origin  Cursor // The highest position of the entries in the source's feed.
}

// FetchChunkRequest asks for a whole chunk (MethodFetchChunk, MethodBackfillChunk). The failure is CodeNotFound if the
// source lacks the chunk, and CodeMissingChunk if it is damaged.
type FetchChunkRequest struct {
	Fence
	Chunk object.ChunkID
}

// FetchChunkReply accompanies the bytes of a chunk.
type FetchChunkReply struct {
	Vote
	Checksum uint32
	Lifetime time.Duration // What remains of the lifetime of the blob, or 0 if an entry refers to it.
}

// ScanRequest asks for one copy's rows in key order (MethodScan, MethodVerify).
type ScanRequest struct {
	Fence
	Prefix     string
	Delimiter  string
	StartAfter string
	Limit      int
	IncludeAll bool   // Tombstones and hidden entries too.
	From       string // The lowest routing key. The rows end with routing.Config.GetIntervalFrom (R16).
	// Unless TombstonesAfter is empty, the rows are the tombstones that one of these cursors on the source has not passed,
	// up to LastKey or, if that is "", to the end. Delimiter and Limit are then ignored (R4).
	TombstonesAfter []Cursor
	LastKey         string
	// DeletedKeys, in ascending order, are omitted from the live rows, because the listing has resolved them (R4).
	DeletedKeys []DeletedKey
	// IncludeVersions adds each row's VersionState, and reports delete markers as live rows.
	IncludeVersions bool
}

// DeletedKey stands for the rows of Key up to Version.
type DeletedKey struct {
	Key     string
	Version object.Version
}

// ScanReply is one page of rows.
type ScanReply struct {
	Vote
	Rows        []Row
	IsTruncated bool
	// Synced and Fingerprint are as in FeedRequest, and were read after Rows.
	Synced      []Cursor
	Fingerprint [2]uint64
	// QuorumSequence is a position in the source's feed through which a quorum is known to have stored every row, or 0.
	QuorumSequence uint64
	LastDeletedAt  int64 // The highest ModifiedAt of the source's tombstones.
	// AcceptedKeys are the keys of objects that have an accepted value and match the request's Prefix, StartAfter and From,
	// in ascending order. The source reads them before Rows (W5). It may omit those above the last row of a truncated page.
	AcceptedKeys []string
	// HasMoreAcceptedKeys is set if AcceptedKeys was cut at MaxAcceptedKeyCount.
	HasMoreAcceptedKeys bool
}

// MaxAcceptedKeyCount bounds ScanReply.AcceptedKeys.
const MaxAcceptedKeyCount = 1024

// InstancePaxosRequest is one phase of the instance that chooses the successor of (Key, Base) (R7).
type InstancePaxosRequest struct {
	Fence
	Key    string
	Base   object.Version
	Ballot paxos.Ballot
	Value  *object.Entry // Nil in the prepare phase. Its inline body is the request body.
	// IsClosed addresses an instance that a higher version has superseded. Its values have only a WriterID.
	IsClosed bool
	// MayUseReserve is set once a quorum needs the vote of a nearly full source.
	MayUseReserve bool
	// IsDelete says that the proposer's own value is a WriteTombstone. Only then may its promise use the space of deletes.
	IsDelete bool
	// BodySize is that of the inline body of the proposer's own value. A promise reserves the space to store it.
	BodySize uint32
	// ShouldReleaseSpace makes the request no phase: it only ends the reservation of a prepare phase that has failed.
	ShouldReleaseSpace bool
}

// InstancePaxosReply is the acceptor's state after the phase.
type InstancePaxosReply struct {
	Vote
	IsSuperseded bool // The source refuses: it holds a version above the base or, with IsClosed, lacks the instance.
	Acceptor     paxos.Acceptor
	Value        *object.Entry // Set in the prepare phase only. Its inline body is the response body.
	WinnerID     uint64        // With IsClosed: the writer of the chosen entry, if the source has stored that. It then refuses.
	IsVote       bool          // Of Value; see AcceptedValue.
}

// ConfigPaxosRequest is one phase of the instance that chooses the successor of the fenced version (R2).
type ConfigPaxosRequest struct {
	Fence
	Ballot paxos.Ballot
	Value  *routing.Config // Nil in the prepare phase.
	// ForcedProposal is set in the prepare phase of a forced recovery. An acceptor that grants Ballot records it (R19).
	ForcedProposal *routing.Config
}

// ConfigPaxosReply is the acceptor's state after the phase.
type ConfigPaxosReply struct {
	Vote
	Acceptor        paxos.Acceptor
	Value           *routing.Config
	ForcedProposals []*routing.Config
}

// ExchangeConfigRequest offers a chosen config, and asks for a newer one. It is not fenced.
type ExchangeConfigRequest struct {
	PartitionID routing.PartitionID
	Config      *routing.Config // Nil if the sender knows none.
	// ForcedBallot is set if Config is not chosen, but forced under this ballot with the receiver as its survivor.
	ForcedBallot *paxos.Ballot
}

// ExchangeConfigReply is sent after the offered config is durable, if it concerns the node.
type ExchangeConfigReply struct {
	Newer *routing.Config
}

// Cursor is a position in the feed of one source and incarnation (R8).
type Cursor struct {
	SourceID    routing.SourceID
	Incarnation routing.Incarnation
	Sequence    uint64
	Head        uint64 // The source's last feed position when it produced the page.
}

// FeedRequest asks for the rows after Cursor. A source whose content has Fingerprint sends an empty end page.
type FeedRequest struct {
	Fence
	Cursor      Cursor
	Fingerprint [2]uint64
	// The sender holds all that these sources had at these positions. The page omits rows that were imported from there.
	Synced []Cursor
	// IsCursorExchange asks for the source's cursors instead of a page. Witnessed are those of other sources (R11).
	IsCursorExchange bool
	Witnessed        []Cursor
	// IsForSurvivor is set if the sender collects what a forced recovery will keep. It fences the source (R19).
	IsForSurvivor bool
}

// FeedRow names one entry, or one chunk if Key is "".
type FeedRow struct {
	Key     string
	Version object.Version
	Chunk   object.ChunkID
	Size    int64 // Bytes of the inline body or the chunk.
}

// FeedReply is one page of a feed.
type FeedReply struct {
	Vote
	Rows   []FeedRow
	Cursor Cursor // To be stored once every row is applied.
	IsEnd  bool
	// These answer a cursor exchange. IsRestored means that a cursor has proved the source's disk to be an earlier copy.
	Cursors    []Cursor
	IsRestored bool
}

// Announcement tells a peer that a shared bucket has changed.
type Announcement struct {
	Fence
	Config      *routing.Config // Set if the peer reported that it is behind.
	Head        uint64
	Fingerprint [2]uint64
	IsRestart   bool // The sender has forgotten earlier announcements, and asks for one in return.
}

// AnnounceRequest is a batch of announcements from one node.
type AnnounceRequest struct {
	NodeID        routing.NodeID
	Incarnation   routing.Incarnation
	Announcements []Announcement
}

// AnnounceReply lists the buckets whose config versions differ.
type AnnounceReply struct {
	Behind []routing.PartitionID
	Newer  []*routing.Config
}
