package object

import (
	"cmp"
	"slices"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple VersionState

// VersionStateAttribute holds the encoded VersionState of an entry. Only a coordinator sets it.
const VersionStateAttribute = ReservedAttributePrefix + "version"

// VersionState describes the S3 version that an entry holds. The state of a key's entry, its head, also decides which
// archive rows are versions of the key (docs/internals/rules.md).
type VersionState struct {
	// ID is the Version of the write that created the version. It is zero in the head of a key without versions.
	ID        Version
	CreatedAt int64 // The time of that write.
	IsNull    bool  // The version was created while versioning was not enabled.
	IsMarker  bool  // The version is a delete marker.

	// The other fields are zero in an archive row.

	HasOlder   bool    // The key may have noncurrent versions.
	NullID     Version // Of the noncurrent null version, or zero.
	RestoredID Version // Of the version that a restore has copied to this one, or zero.
	// The write of this head has deleted RemovedID, or has given Tags to the noncurrent RetaggedID. The archive row
	// may not show that until the key's next token (A2).
	RemovedID, RetaggedID Version
	Tags                  string
	IsRemoval             bool // That write has no other effect than RemovedID, so it may use the space of a delete.
	// BucketID and StateVersion are those of the config under which that write began (R17). An expiry keeps those of its base.
	BucketID, StateVersion uint64
	// LastChange is the result of Entry.GetLastChange if that write has changed only another version, and otherwise zero. It
	// follows the encoded tuple, and only if it is set, so that every release encodes an archive row alike.
	LastChange Version `msg:"-"`
}

// Encode returns the value of VersionStateAttribute.
func (s *VersionState) Encode() string {
	encoded, _ := s.MarshalMsg(make([]byte, 0, 128)) // Encoding into memory cannot fail.
	if !s.LastChange.IsZero() {
		encoded, _ = s.LastChange.MarshalMsg(encoded)
	}
	return string(encoded)
}

// DecodeVersionState is the inverse of Encode. It returns the zero state for "".
func DecodeVersionState(encoded string) (state VersionState) {
	if encoded != "" {
		if remainder, _ := state.UnmarshalMsg([]byte(encoded)); len(remainder) > 0 { // A MAC or a checksum covers every encoded state.
			_, _ = state.LastChange.UnmarshalMsg(remainder)
		}
	}
	return state
}

// GetVersionState returns the state of a head or of an archive row. An object without one is a null version.
func (e *Entry) GetVersionState() VersionState {
	encoded := e.GetAttribute(VersionStateAttribute)
	if encoded == "" && e.IsLive() {
		return VersionState{ID: e.Version, CreatedAt: e.GetReportedTime(), IsNull: true}
	}
	state := DecodeVersionState(encoded)
	state.IsMarker = state.HasVersion() && (state.IsMarker || e.IsTombstone)
	return state
}

// GetLastChange returns a Version of the key's entry after which no write has changed the attributes of the version that e,
// a head or an archive row, holds.
func (e *Entry) GetLastChange() Version { return cmp.Or(e.GetVersionState().LastChange, e.Version) }

// HasVersion is false for the head of a key without versions.
func (s *VersionState) HasVersion() bool { return !s.ID.IsZero() }

// GetIdentity returns the fields that an archive row has.
func (s *VersionState) GetIdentity() VersionState {
	return VersionState{ID: s.ID, CreatedAt: s.CreatedAt, IsNull: s.IsNull, IsMarker: s.IsMarker}
}

// HasPendingChange reports whether an archive row may not show the write of this head yet.
func (s *VersionState) HasPendingChange() bool {
	return !s.RemovedID.IsZero() || !s.RetaggedID.IsZero()
}

// IsNoncurrent reports whether the live archive row with the state row is a noncurrent version under the head s.
func (s *VersionState) IsNoncurrent(row *VersionState) bool {
	return row.ID.IsBelow(s.ID) && !s.IsObsolete(row)
}

// IsObsolete reports whether the archive row with the state row is no version under the head s, or under any later head.
func (s *VersionState) IsObsolete(row *VersionState) bool {
	return row.ID == s.RemovedID || row.IsNull && row.ID != s.NullID && (row.ID.IsBelow(s.ID) || !s.HasVersion())
}

// IsKeptBy reports whether the version of the head s becomes noncurrent when a version with isNull is added.
func (s *VersionState) IsKeptBy(isNull bool) bool { return s.HasVersion() && (!s.IsNull || !isNull) }

// CreateSuccessorState returns the state of the head that adds a version after head. A null version replaces the
// previous one (A4). stateVersion is the bucket's.
func CreateSuccessorState(head *Entry, id Version, createdAt int64, isNull bool, stateVersion uint64) VersionState {
	base := head.GetVersionState()
	next := VersionState{ID: id, CreatedAt: createdAt, IsNull: isNull, HasOlder: base.HasOlder || base.IsKeptBy(isNull), NullID: base.NullID}
	// A null version that has always been current, under one state of the bucket, has no archive row, not even that of an
	// abandoned token. So its replacement needs no tombstone.
	if base.IsNull && (!isNull || base.ID != head.Version || base.StateVersion != stateVersion) {
		next.NullID = base.ID
	}
	if isNull {
		next.RemovedID, next.NullID = next.NullID, Version{}
	}
	return next
}

// CreateRewrittenState returns the state of a head that repeats the current version of the head s.
func (s *VersionState) CreateRewrittenState() VersionState {
	next := s.GetIdentity()
	next.HasOlder, next.NullID, next.RestoredID = s.HasOlder, s.NullID, s.RestoredID
	return next
}

// CreateRemovalState returns the state of the head that deletes the version id after the head s. promoted is the newest
// noncurrent version, or the zero state if there is none. It is used only if id is current. The zero id deletes nothing.
func (s *VersionState) CreateRemovalState(id Version, promoted *VersionState) VersionState {
	next := s.CreateRewrittenState()
	if id == s.ID {
		next = promoted.GetIdentity()
		next.HasOlder, next.NullID = promoted.HasVersion(), s.NullID
	}
	if next.NullID == id || next.NullID == next.ID {
		next.NullID = Version{}
	}
	next.RemovedID, next.IsRemoval = id, true
	return next
}

// SetAttribute returns a copy of attributes in which name has value, or is absent if value is "".
func SetAttribute(attributes []Attribute, name, value string) []Attribute {
	changed := append(make([]Attribute, 0, len(attributes)+1), attributes...)
	changed = slices.DeleteFunc(changed, func(attribute Attribute) bool { return attribute.Name == name })
	if value == "" {
		return changed
	}
	return append(changed, Attribute{Name: name, Value: value})
}

// HasContentOf reports whether the head s is the version id or a restored copy of it. The zero id stands for no object.
func (s *VersionState) HasContentOf(id Version) bool {
	if id.IsZero() {
		return s.IsMarker || !s.HasVersion()
	}
	return id == s.ID || id == s.RestoredID
}

// IsWrittenSince reports whether the write of the head s began under stateVersion of the bucket, or under a later one.
func (s *VersionState) IsWrittenSince(bucketID, stateVersion uint64) bool {
	return s.BucketID == bucketID && s.StateVersion >= stateVersion
}
