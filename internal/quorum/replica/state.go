package replica

import (
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple state cursorRecord

// Keys of this package's storage records.
const (
	statePrefix         = "bucket/"  // + bucket ID: state
	cursorPrefix        = "cursors/" // + bucket ID: cursorRecord
	legacyPromisePrefix = "promise/" // Only in disk formats 1 to 3.
	confirmedKey        = "confirmed-incarnation"
)

// state is a node's durable record of one bucket. It is immutable, and kept for good (R10).
type state struct {
	Config        *routing.Config
	SourceID      routing.SourceID // Of the data on this node, or 0 once a removed source has been discarded.
	Acceptor      paxos.Acceptor   // Of the instance that chooses Config.Version + 1.
	AcceptedValue *routing.Config
	StoredEnd     string // The data has no routing key from this one on. It follows the config's end after a split.
	// DamageCount is the disk's when StoredEnd was established. Later untraced damage may have undone removals of rows.
	DamageCount uint64
	// Survivor is set while a child source refuses the child's configs, because a forced recovery of the parent from that
	// node may override them (R14).
	Survivor routing.NodeID
	// ReplacedIDs are the removed sources that had not been discarded when a config gave this node another one.
	ReplacedIDs []routing.SourceID
	// SettledIncarnation is the incarnation that the source had before it began to recover, however many configs have
	// named since. It is 0 if the source is not recovering, or was recovering in its first recorded config.
	SettledIncarnation routing.Incarnation
	// HasRowsOfEarlierEpoch is set while a lost source, which may have been removed since, holds data from before a forced recovery.
	HasRowsOfEarlierEpoch bool
	// ForcedProposals are the forced configs whose ballots Acceptor has promised. Their survivors may have installed them (R19).
	ForcedProposals []*routing.Config
	// EarlierSurvivors are the nodes for which the child source was fenced before Survivor, and still is.
	EarlierSurvivors []routing.NodeID
	// IsUpgraded is set in a bucket of disk format 1 or 2 once the source has recovered, or has started empty, under format 4.
	IsUpgraded bool
}

// cursorRecord holds a source's positions in its peers' feeds. It is valid only for the data that it was saved with.
type cursorRecord struct {
	SourceID     routing.SourceID
	DamageCount  uint64
	Cursors      []wire.Cursor
	QuorumCursor wire.Cursor // In the source's own feed; see Replica.RecordPeerSync.
}
