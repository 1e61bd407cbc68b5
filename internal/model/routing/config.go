// Package routing defines a bucket's numbered config, its quorums (R1) and its transitions. It performs no I/O.
package routing

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Config Source Settings MoveRecord Standing Interval Split Site Quota
//msgp:replace CellID with:uint32
//msgp:limit arrays:65536

type (
	// PartitionID is drawn at random each time a bucket is created or a split starts. A bucket has the ID of its root.
	PartitionID uint64
	// SourceID names one copy of one bucket. It is never reused.
	SourceID uint64
	// NodeID names a server.
	NodeID string
	// Incarnation is drawn at random each time a node cannot prove that its disk is current.
	Incarnation uint64
)

// The system bucket holds the cluster directory. Its name is not a valid name for other buckets.
const (
	SystemBucketID   PartitionID = 1
	SystemBucketName             = "_system"
)

// MirrorSourceID is the local store of a node's copy of the directory.
const MirrorSourceID SourceID = 1

// CopyCount is the number of sources of an ordinary bucket.
const CopyCount = 3

// DrawID returns a random identifier outside the reserved low values.
func DrawID[ID ~uint64]() ID { return ID(rand.Uint64() | 1<<63) }

func (id PartitionID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Status is the life-cycle stage of a bucket (R13).
type Status uint8

// Bucket statuses.
const (
	StatusOpen Status = iota
	StatusSealed
	StatusDeleted
)

func (s Status) String() string { return getName(int(s), "open", "sealed", "deleted") }

// State is the role of a source in a move.
type State uint8

// Source states.
const (
	StatePending State = iota
	StateJoining
	StateActive
	StateLeaving
)

func (s State) String() string { return getName(int(s), "pending", "joining", "active", "leaving") }

func getName(index int, names ...string) string {
	if index < len(names) {
		return names[index]
	}
	return fmt.Sprintf("invalid(%d)", index)
}

// Source is one copy of a bucket. Times are Unix nanoseconds.
type Source struct {
	ID           SourceID
	NodeID       NodeID
	Incarnation  Incarnation
	Address      string
	Zone         string
	State        State
	IsRecovering bool
	IsLost       bool
	WriteFrom    int64
	WriteUntil   int64    // 0 if the window has no planned end.
	Replaces     SourceID // The source that this pending or joining source replaces, or 0.
	// IsUnread is set in a bucket of disk format 1 or 2 from a recovery that has skipped the sync from this source, until another
	// source has synced from it. It may alone hold an interrupted write of such a format (R7).
	IsUnread bool
	Cell     CellID // That of the node, when the partition was last placed or moved.
}

// Versioning tells whether a bucket keeps replaced objects (docs/reference/versioning.md). It never returns to VersioningOff.
type Versioning uint8

// Versioning states.
const (
	VersioningOff Versioning = iota
	VersioningEnabled
	VersioningSuspended
)

func (v Versioning) String() string { return getName(int(v), "off", "enabled", "suspended") }

// IsVersioned reports whether the bucket may hold versions.
func (s *Settings) IsVersioned() bool { return s.Versioning != VersioningOff }

// Settings are the user's options for a bucket.
type Settings struct {
	CreatedAt    int64
	IsPublicRead bool
	CORS         string // The S3 CORSConfiguration document, or "".
	// Generation distinguishes the buckets that have had one name, so that rights end with their bucket. Each re-creation raises it.
	Generation uint64
	// CreatorKeyID is the access key that created the bucket by a right on its name, or "". It keeps that right.
	CreatorKeyID string
	// ClusterID is for Config.GetClusterID in the system bucket, and for GetOwnership in any other.
	ClusterID  uint32
	Site       Site
	Versioning Versioning
	Lifecycle  string // The result of lifecycle.Rules.Encode.
	Policy     string // The S3 bucket policy, or "". See package policy.
	// IgnoresObjectACLs keeps object.ACLAttribute from making an object public. See SetOwnership.
	IgnoresObjectACLs bool
	Quota             Quota
	// HistoryStart is the time before which objects may have been replaced without versioning, or have expired by a lifecycle rule
	// that has been removed since. It is 0 if no such change was made under version.Cluster5.
	HistoryStart int64
}

// Quota limits the Usage of a bucket. A limit of 0 means none.
type Quota struct {
	MaxBytes, MaxObjects int64
	// A partition knows only its own usage. The leader sets these while the total of a split bucket is at a limit.
	HasReachedBytes, HasReachedObjects bool
}

// SiteRole says which requests a bucket serves while another cluster has a copy of it.
type SiteRole uint8

// Site is the part of a bucket's settings that concerns other clusters and stores. Clients see it, so it holds no credential.
type Site struct {
	Role SiteRole
	// Generation is 0, or one above that of the origin if the bucket was created as a standby. It never changes.
	Generation   uint32
	PeerID       PartitionID // The bucket in the other cluster, or 0 in RolePrimary.
	Location     string      // Describes that bucket to clients.
	FenceVersion uint64      // In RoleHandingOver, the root's first version with that role. It identifies the attempt.
	FenceTimeout int64       // In RoleHandingOver, the nanoseconds after which the root aborts the attempt.
	ImportID     uint64      // Not 0 while a key that was never written may have an object in an S3 store (R24).
	DetachCount  uint32      // The detachments of the bucket as an origin. Each ends the earlier standbys' right to fence it (R23).
	// RecreationCount is one above that of the deleted bucket with this name, or that of the origin if the bucket was created as a
	// standby. It never changes, and is 0 in a bucket that was created before version.Cluster5. With it, a key's events have one order (R21).
	RecreationCount uint32
	// IsCompleteCopy says that a handover under version.Cluster5 has opened this former standby, and that its origin had lost no writes.
	IsCompleteCopy bool
}

// OperatorAbortReason is the MoveRecord.AbortReason of a move or a split that no fault has aborted.
const OperatorAbortReason = "an operator requested it"

// MoveRecord describes a bucket's current or most recent move. Times are Unix nanoseconds.
type MoveRecord struct {
	From, To    NodeID
	RequestedAt int64
	ScheduledAt int64  // The windows switch no earlier than this.
	EndedAt     int64  // 0 while the move is in progress.
	AbortReason string // "" unless the move was aborted.
	// Result of the verification (R9), set when the move commits.
	VerifiedCount uint64 // Entries compared with each verified source, summed.
	GapCount      uint64 // Entries that the feed should have delivered and had not.
	Fingerprint   uint64 // Of the keys, versions and checksums in the last verification scan. Before that, see InheritsSchedule.
}

// InheritsSchedule reports whether a running move takes its time from the record of its drain or rebalance, because nobody
// has rescheduled it. The flag is stored in Fingerprint, since the encoding of a Config is fixed.
func (m *MoveRecord) InheritsSchedule() bool { return m.EndedAt == 0 && m.Fingerprint != 0 }

// SetInheritsSchedule sets the result of InheritsSchedule for a running move.
func (m *MoveRecord) SetInheritsSchedule(isInherited bool) {
	if m.Fingerprint = 0; isInherited {
		m.Fingerprint = 1
	}
}

// Interval is a range of routing keys. The zero value holds all keys.
type Interval struct {
	Start    string // Inclusive.
	End      string // Exclusive, or "" if there is no bound.
	IsHashed bool   // A routing key is the hash of an object's key, not that key itself.
}

// SplitStep is the stage of a split (R14).
type SplitStep uint8

// Steps of a split.
const (
	SplitNone SplitStep = iota // It has settled or was aborted.
	SplitPending
	SplitJoint
	SplitCommitted
)

func (s SplitStep) String() string { return getName(int(s), "ended", "pending", "joint", "committed") }

// Split describes a partition's current or most recent split. It is immutable.
type Split struct {
	Step    SplitStep
	Point   string // The child's lowest routing key.
	ChildID PartitionID
	Sources []Source   // The child's, while pending or joint.
	Child   *Config    // The child's first config, while committed.
	Record  MoveRecord // Without nodes and a schedule.
}

// Config is one version of the routing of one partition of a bucket. It is immutable once proposed.
type Config struct {
	PartitionID  PartitionID
	Name         string
	Version      uint64
	JointVersion uint64 // First version of the current joint phase, or 0 if the config is not joint.
	Status       Status
	Sources      []Source // Empty if Status is StatusDeleted.
	Settings     Settings
	Move         MoveRecord
	RootID       PartitionID // The bucket's ID, or 0 in the root, whose own ID that is.
	FirstVersion uint64      // The version of the bucket's first config, or the partition's first with a new Name.
	StateVersion uint64      // The root's version at the last change of Status or Settings (R17).
	Interval     Interval
	Split        *Split  // nil if the partition has never started one.
	Parent       *Config // Set only in a view: see GetChildView.
	// Epoch is 1 in a new bucket, is inherited by a split's child, and rises with each forced recovery, which may have
	// lost writes. A bucket of disk format 1 or 2 starts at 0.
	Epoch uint64
}

// Standing is what a node reports about itself in each reply to a peer, for one bucket.
type Standing struct {
	Incarnation Incarnation
	IsLost      bool // The disk may lack data that this source acknowledged.
	IsConfirmed bool // An operator asserted that the disk was not restored.
	IsFenced    bool // The survivor of a forced recovery has synced from this source under the config (R19).
}

// GetVersion returns the config's version, or 0 if c is nil.
func (c *Config) GetVersion() uint64 {
	if c == nil {
		return 0
	}
	return c.Version
}

// GetClusterID returns the identity of the cluster whose system config is c. It is never 0. A system bucket that was
// created without a random ClusterID is identified by the nanosecond of its creation.
func (c *Config) GetClusterID() uint32 {
	return cmp.Or(c.Settings.ClusterID, uint32(c.Settings.CreatedAt>>32^c.Settings.CreatedAt), 1)
}

// FindSource returns the source on nodeID, or nil. The caller must not modify the source of a proposed config.
func (c *Config) FindSource(nodeID NodeID) *Source {
	if index := c.FindIndex(nodeID); index >= 0 {
		return &c.Sources[index]
	}
	return nil
}

// FindIndex returns the index in Sources of the source on nodeID, or -1.
func (c *Config) FindIndex(nodeID NodeID) int {
	for index := range c.Sources {
		if c.Sources[index].NodeID == nodeID {
			return index
		}
	}
	return -1
}

// IsJoint reports whether the old and new sets differ.
func (c *Config) IsJoint() bool { return c.JointVersion != 0 }

// IsRebuilding reports whether c is the joint config of a forced recovery, whose old set is the survivor alone.
func (c *Config) IsRebuilding() bool { return c.IsJoint() && c.GetOldSet().Count() < CopyCount }

// IsMoving reports whether a move has started and has neither committed nor been aborted.
func (c *Config) IsMoving() bool { return c.SelectStates(StatePending, StateJoining) != 0 }

// IsEqual reports whether both configs have the same content. Either may be nil.
func (c *Config) IsEqual(other *Config) bool {
	if c == nil || other == nil {
		return c == other
	}
	return c.PartitionID == other.PartitionID && c.Name == other.Name && c.Version == other.Version &&
		c.JointVersion == other.JointVersion && c.Status == other.Status && c.Settings == other.Settings &&
		c.Move == other.Move && slices.Equal(c.Sources, other.Sources) && c.RootID == other.RootID &&
		c.FirstVersion == other.FirstVersion && c.StateVersion == other.StateVersion && c.Interval == other.Interval &&
		c.Split.isEqual(other.Split) && c.Parent.IsEqual(other.Parent) && c.Epoch == other.Epoch
}

// ServesClients reports whether the config lets the source accept client requests.
func (s *Source) ServesClients() bool {
	return (s.State == StateActive || s.State == StateJoining) && !s.IsRecovering
}

// IsWindowOpen reports whether a client whose clock reads now should try the source first. State overrides the
// schedule. A client that is refused falls back to the sources that satisfy ServesClients.
func (s *Source) IsWindowOpen(now int64) bool {
	switch {
	case s.IsRecovering || s.State == StateLeaving:
		return false
	case s.State == StatePending:
		return now >= s.WriteFrom
	}
	return s.WriteUntil == 0 || now < s.WriteUntil
}

func (c *Config) String() string {
	sources := make([]string, len(c.Sources))
	for index, source := range c.Sources {
		sources[index] = fmt.Sprintf("%s:%s", source.NodeID, source.State)
		if source.IsRecovering {
			sources[index] += "+recovering"
		}
		if source.IsLost {
			sources[index] += "+lost"
		}
	}
	name, split := c.Name, ""
	if !c.Interval.IsWhole() {
		name += " " + c.Interval.String()
	}
	if c.GetSplitStep() != SplitNone {
		split = fmt.Sprintf(" split at %q %s", c.Split.Point, c.Split.Step)
		for _, source := range c.Split.Sources {
			split += " " + string(source.NodeID)
		}
	}
	return fmt.Sprintf("%s v%d %s [%s]%s", name, c.Version, c.Status, strings.Join(sources, " "), split)
}
