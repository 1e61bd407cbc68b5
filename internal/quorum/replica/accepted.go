package replica

import (
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// An acknowledged write may be only accepted, so answers and scans report accepted values (W5). A value disappears only
// after its entry is visible, so a reader that looks at the values first misses neither.

// FindAccepted returns the durable value of the highest open instance of key, or nil. It is not fenced: the caller reads
// the entry under its fence afterwards. It reads the index only for a chunked value of a source that has damaged chunks.
func (r *Replica) FindAccepted(key string) *wire.AcceptedValue {
	return r.registry.findAccepted(r.GetSourceID(), key)
}

func (r *Registry) findAccepted(sourceID routing.SourceID, key string) *wire.AcceptedValue {
	values := r.store.GetAccepted(sourceID, key)
	if len(values) == 0 {
		return nil
	}
	value := values[len(values)-1]
	hidden, isIntact := value.GetHiddenEntry(), r.store.IsAcceptedIntact(value)
	return &wire.AcceptedValue{Version: value.Base.GetSuccessor(), Ballot: getAcceptedBallot(value), WriterID: hidden.WriterID,
		ModifiedAt: hidden.ModifiedAt, IsVote: isIntact && value.IsVote.Load(), IsChosen: isIntact && value.IsChosen.Load(), IsDamaged: !isIntact}
}

// CountObjects returns the number of live objects, or 1 if the copy has none but holds an accepted one. A forced recovery
// must not take such a copy for an empty one.
func (r *Replica) CountObjects() int64 {
	count := r.GetSummary().ObjectCount
	if count == 0 && slices.ContainsFunc(r.registry.store.ListAccepted(r.GetSourceID()), func(value *storage.Accepted) bool {
		return mayBeAcknowledged(value) && !value.GetHiddenEntry().IsTombstone
	}) {
		return 1
	}
	return count
}

// listAcceptedKeys returns wire.ScanReply.AcceptedKeys and HasMoreAcceptedKeys for a scan with options.
func (r *Registry) listAcceptedKeys(sourceID routing.SourceID, options *storage.ScanOptions) (keys []string, hasMore bool) {
	for _, value := range r.store.ListAccepted(sourceID) {
		if key := value.Key; !object.IsHiddenKey(key) && key > options.StartAfter && strings.HasPrefix(key, options.Prefix) && options.Interval.ContainsKey(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), wire.MaxAcceptedKeyCount)], len(keys) > wire.MaxAcceptedKeyCount
}
