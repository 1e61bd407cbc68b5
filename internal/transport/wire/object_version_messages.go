package wire

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple VersionSelector GetVersionRequest GetVersionReply ChangeVersionRequest ChangeVersionReply ClockReply
//msgp:limit arrays:1048576

// VersionSelector names one version of a key. The zero value names the current one.
type VersionSelector struct {
	ID     object.Version
	IsNull bool // ID is zero, and the null version is meant.
}

// ParseVersionSelector returns the selector of a version ID of key, or of the current version if text is "".
func ParseVersionSelector(key, text string) (VersionSelector, error) {
	if text == "" || text == object.NullVersionID {
		return VersionSelector{IsNull: text != ""}, nil
	}
	id, err := object.ParseVersionID(key, text)
	if err != nil {
		return VersionSelector{}, WrapInvalid(err)
	}
	return VersionSelector{ID: id}, nil
}

// Matches reports whether s, which is not the zero value, names the version with state.
func (s VersionSelector) Matches(state *object.VersionState) bool {
	return s.IsNull && state.IsNull || !s.IsNull && s.ID == state.ID
}

// GetVersionRequest reads an object's version or a delete marker (A6). It fails with CodeNotFound if there is neither.
type GetVersionRequest struct {
	Target
	Key        string
	Selector   VersionSelector
	IsHeadOnly bool // The read then also succeeds if the body is damaged.
	// AcceptsAbsence replaces CodeNotFound by a reply whose Entry is a tombstone with the zero Version.
	AcceptsAbsence bool
}

// GetVersionReply answers a GetVersionRequest.
type GetVersionReply struct {
	// Entry has the object's key, and the Version and time of the write that created it. A delete marker is a tombstone.
	Entry       object.Entry
	Body        []byte         // The whole inline body.
	HeadVersion object.Version // Of the key's entry.
	LastChange  object.Version // See object.Entry.GetLastChange. Release fbce5825 omits it.
}

// VersionAction is what a ChangeVersionRequest does.
type VersionAction uint8

// Actions on a version. A late or repeated request for any of them undoes no later write.
const (
	// RemoveVersion deletes the version for good, and succeeds if it does not exist (A3). It fails with
	// CodePreconditionFailed if Selector selects another version than ID, or one that has changed since HeadVersion (A7).
	RemoveVersion VersionAction = iota + 1
	// TagVersion replaces its tags. It fails with CodePreconditionFailed unless the key's entry has HeadVersion.
	TagVersion
	// RestoreVersion adds a copy of it, or a delete marker if ID is zero, unless the key was written since StateVersion.
	// If the key has that content under HeadVersion, it rewrites the head, so that no interrupted write follows.
	RestoreVersion
	// ExpireVersion is RemoveVersion, or an ordinary delete if ID is zero. It fails with CodePreconditionFailed unless the
	// version is still due and the bucket has StateVersion (B1), or if it would promote a version. Only a node's own sweeper uses it.
	ExpireVersion
	// SetVersionACL is TagVersion for object.ACLAttribute. It changes only the current version.
	SetVersionACL
	// ReissueVersion repeats a head from before a forced promotion, or gives the current version a new ID if the old one can have no
	// archive row. Only a coordinator uses it.
	ReissueVersion
)

// GetAttribute returns the name of the attribute that a, which is TagVersion or SetVersionACL, replaces.
func (a VersionAction) GetAttribute() string {
	if a == SetVersionACL {
		return object.ACLAttribute
	}
	return object.TagsAttribute
}

// ChangeVersionRequest applies Action to the version ID of Key, by one R7 write of the key's entry.
type ChangeVersionRequest struct {
	Target
	Key          string
	ID           object.Version
	Action       VersionAction
	HeadVersion  object.Version
	Tags         string // The value of the attribute that Action sets.
	StateVersion uint64 // Of the bucket, when the restore or the sweep began (R17).
	// Selector is how the caller has selected ID under HeadVersion. ID is zero if that has selected no version. Selector is
	// nil for a restore, an expiry and a client of release fbce5825.
	Selector *VersionSelector
	// HasTurn says that the coordinator has just refused this change, and holds up the key's other writes for its repetition.
	HasTurn bool

	// A noncurrent version is due for ExpireVersion while the version SuccessorID and KeptCount newer noncurrent ones exist.
	SuccessorID object.Version `msg:"-"`
	KeptCount   int            `msg:"-"`
}

// ChangeVersionReply answers a ChangeVersionRequest.
type ChangeVersionReply struct {
	IsSkipped   bool           // A restore has left the key to a newer write.
	HeadVersion object.Version // Of the entry that has been written, or zero.
}

// ClockReply answers the Fence of MethodReadClock.
type ClockReply struct {
	Vote
	Time int64 // Unix nanoseconds.
}

// ComputeRoutingKey implements RoutedRequest.
func (r *GetVersionRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}

// ComputeRoutingKey implements RoutedRequest.
func (r *ChangeVersionRequest) ComputeRoutingKey(i routing.Interval) string {
	return i.ComputeRoutingKey(r.Key)
}
