package wire

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// IsOverwritten reports whether the blind write of t may be acknowledged without being stored, because later has read a
// write that ignored its predecessor and took effect after t was issued (R7). The successor of t's own base does not
// count, since it may be an earlier, abandoned write. Nor does a write with an unconfirmed base, which t may have missed.
//
// A timestamped write that was issued before t may have been abandoned too. It counts only if isOutcomeUnknown says that
// the write of t cannot be repeated above it.
func (t *Token) IsOverwritten(later *Token, isOutcomeUnknown bool) bool {
	if !object.IsBlindWriter(t.WriterID) || !t.Version.IsBelow(later.ReadVersion) {
		return false
	}
	timestamp := later.ReadVersion.Timestamp
	isTimestamped := timestamp > t.Version.Timestamp && t.Version.IsUpgraded() == later.ReadVersion.IsUpgraded()
	return object.HasConfirmedBase(later.ReadWriterID) || isTimestamped && (isOutcomeUnknown || timestamp > uint64(t.ModifiedAt))
}

// IsOverwrittenBy reports whether the blind write of t may be acknowledged without being stored, because winnerID has won its
// instance (W6). That needs a blind write of the same group, whose client has received its token after the request for t.
func (t *Token) IsOverwrittenBy(winnerID uint64) bool {
	return object.HasConfirmedBase(winnerID) && object.IsSameGroup(t.WriterID, winnerID)
}

// IsBypassed reports whether the timestamped write of t sorts above current, although R7 chose that version. R7 ignores
// timestamps, so current may be the later write, and that of t must not be stored. This also holds for every successor of current.
func (t *Token) IsBypassed(current object.Version) bool {
	return t.WriterID == 0 && current.CASCount > 0 && current.IsBelow(t.Version)
}

// CreateEntry checks the content of r against body, and returns what the sources are to store. It does not check the token.
func (r *PutRequest) CreateEntry(body []byte) (*object.Entry, error) {
	entry := r.Entry
	// The client's own attribute may be that of the source of a copy.
	if r.Token.VersionState != "" || slices.ContainsFunc(entry.Attributes, isVersionState) {
		entry.Attributes = object.SetAttribute(entry.Attributes, object.VersionStateAttribute, r.Token.VersionState)
	}
	if err := entry.ValidateContent(body); err != nil {
		return nil, WrapInvalid(err)
	}
	entry.Version, entry.ModifiedAt, entry.WriterID = r.Token.Version, r.Token.ModifiedAt, r.Token.WriterID
	return &entry, nil
}

func isVersionState(attribute object.Attribute) bool {
	return attribute.Name == object.VersionStateAttribute
}
