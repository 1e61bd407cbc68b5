package replica

import (
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// A write's time is not below that of its base. So a higher version with an earlier time belongs to another history: the one
// that a restore with the mark has undone (R11).

// ReplacedWrite is a write that followed such a restore, and that an undone write has replaced.
type ReplacedWrite struct {
	Item
	UndoneVersion object.Version
	replica       *Replica
}

// keepReplacedWrite precedes the application of incoming. The system bucket is exempt, so that no revocation is overwritten.
func (r *Replica) keepReplacedWrite(incoming *object.Entry) error {
	if !r.registry.mayHaveForkedKeys || r.IsVoter() || object.IsHiddenKey(incoming.Key) || r.GetConfig().PartitionID == routing.SystemBucketID {
		return nil
	}
	held, body, err := r.registry.store.ReadEntry(r.GetSourceID(), incoming.Key, object.Range{})
	if errors.Is(err, storage.ErrDamaged) {
		return nil
	}
	if err == nil && !held.IsDamaged && held.Version.IsBelow(incoming.Version) && time.Duration(held.ModifiedAt-incoming.ModifiedAt) >= time.Microsecond {
		r.registry.replacedWrites.Store(&ReplacedWrite{Item{Entry: &held.Entry, Body: body}, incoming.Version, r}, nil)
	}
	return err
}

// ResolveReplacedWrites calls resolve for each ReplacedWrite of this source, and drops those for which it returns nil.
func (r *Replica) ResolveReplacedWrites(resolve func(*ReplacedWrite) error) (lastError error) {
	for key := range r.registry.replacedWrites.Range {
		if replaced := key.(*ReplacedWrite); replaced.replica != r {
			continue
		} else if err := resolve(replaced); err != nil {
			lastError = err
		} else {
			r.registry.replacedWrites.Delete(key)
		}
	}
	return lastError
}
