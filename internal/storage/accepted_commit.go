package storage

import (
	"errors"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// An entry removes the accepted values that it supersedes. If its own value is in the segment that it is written to, the
// two operations are deleted together. So the entry refers to that body, and needs no operation for the removal.

// ErrBodyRequired means that PutEntry has received no body, and that the entry cannot refer to that of an accepted value.
var ErrBodyRequired = errors.New("the entry has no body, and no intact accepted value in the open segment")

// findSharedValue returns the element of values whose body o may refer to, or nil.
func (t *Transaction) findSharedValue(o *operation, values []*Accepted) *Accepted {
	for _, value := range values {
		row, entry := &value.row, &o.Entry
		if value.Base.GetSuccessor() == entry.Version && row.Position.GetSegment() == t.group.header.Position.GetSegment() && !row.IsDamaged &&
			row.Entry.WriterID == entry.WriterID && row.getBodySize() == o.getBodySize() && row.Entry.Checksum == entry.Checksum && row.Entry.MD5 == entry.MD5 {
			return value
		}
	}
	return nil
}

// putSharingRow is putRow for an entry that refers to the body of value.
func (t *Transaction) putSharingRow(o, previous *operation, value *Accepted) (isApplied bool, err error) {
	// It completes a write whose body has passed the space check, and which reads would otherwise have to complete.
	if err := t.CheckSpace(max(classifyOperation(o, previous), ClassQuorum), o.getLogSize()-o.getBodySize()); err != nil {
		return false, err
	}
	t.group.header.Sequence++
	o.Sequence, o.Keyspace, o.Position, o.Data = t.group.header.Sequence, value.row.Keyspace, value.row.Position, value.row.Data
	o.RemovesAccepted = value.row.FirstHolder == o.Position.GetSegment()
	t.logOperation(o, previous)
	return t.err == nil, t.err
}

// removeSuperseded removes those of values, the accepted values of its key, that o supersedes and has not removed itself.
func (t *Transaction) removeSuperseded(o *operation, values []*Accepted) {
	for _, value := range values {
		if value.Base.IsBelow(o.Entry.Version) && (!o.RemovesAccepted || value.Base.GetSuccessor() != o.Entry.Version) {
			t.removeRow(&value.row)
		}
	}
}

// removeCommitted applies operation.RemovesAccepted of o, and adjusts state.
func (t *Transaction) removeCommitted(o *operation, state *sourceState) {
	base := object.Version{Timestamp: o.Entry.Version.Timestamp, OperationID: o.Entry.Version.OperationID, CASCount: o.Entry.Version.CASCount - 1}
	if value := FindAccepted(t.GetAccepted(o.Source, o.Entry.Key), base); value != nil { // Untraced damage may have erased it.
		removal := t.buildRemoval(&value.row)
		change := value.row.getUsageChange(-1)
		change.hasDeadBody = false // The entry refers to it.
		t.group.usageChanges = append(t.group.usageChanges, change)
		t.replaceSourceRow(&removal, nil, &value.row, state)
		t.setAccepted(&removal, nil)
	}
}
