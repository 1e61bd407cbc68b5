package dispatch

import (
	"context"
	"iter"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// versionedWriteDelay extends the hedge delay of a request that may wait for its turn and for an archive row (A2). An
// early hedge would preempt it.
const versionedWriteDelay = 100 * time.Millisecond

// ErrVersioned refuses a write with WriteOptions.RequiresUnversioned. It has stored nothing.
var ErrVersioned = wire.NewError(wire.CodeUnavailable, "versioning has been enabled during the request; send it again")

// IsVersioned reports whether the cached state of the bucket called name has versioning.
func (d *Dispatcher) IsVersioned(name string) bool {
	bucket := d.findBucket(name)
	return bucket != nil && bucket.state.Load().Settings.IsVersioned()
}

// ReadState is GetState with every acknowledged change of the bucket's settings (R17).
func (d *Dispatcher) ReadState(ctx context.Context, bucket string) (*routing.Config, error) {
	if err := d.ProbeSources(ctx, bucket); err != nil {
		return nil, err
	}
	return d.GetState(ctx, bucket)
}

// ProbeSources brings the state that a quorum has into the cache.
func (d *Dispatcher) ProbeSources(ctx context.Context, bucket string) error {
	const anyKey = "-"
	if known, err := d.GetState(ctx, bucket); err != nil {
		return err
	} else if known.Settings.Site.ImportID != 0 { // A get would ask the import's source.
		_, err := d.List(ctx, bucket, NewProbeListOptions())
		return err
	}
	if _, err := d.Get(ctx, bucket, anyKey, GetOptions{IsHeadOnly: true}); wire.GetCode(err) != wire.CodeNotFound {
		return err
	}
	return nil
}

// GetByVersionID is Get for the version with versionID, or for the current one if that is "". A delete marker gives CodeNotFound.
func (d *Dispatcher) GetByVersionID(ctx context.Context, bucket, key, versionID string, options GetOptions) (*Object, error) {
	if versionID == "" {
		return d.Get(ctx, bucket, key, options)
	}
	selector, err := wire.ParseVersionSelector(key, versionID)
	if err != nil {
		return nil, err
	}
	found, err := d.GetVersion(ctx, bucket, key, selector, options)
	if err == nil && found.Entry.IsTombstone {
		return nil, wire.NewError(wire.CodeNotFound, "version %s of key %q is a delete marker", versionID, key)
	}
	return found, err
}

// GetVersion is Get for the selected version, whose Entry is a tombstone if it is a delete marker (A6).
func (d *Dispatcher) GetVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, options GetOptions) (*Object, error) {
	found, _, err := d.readVersion(ctx, bucket, key, selector, options)
	return found, err
}

func (d *Dispatcher) readVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, options GetOptions) (_ *Object, headVersion object.Version, err error) {
	var reply wire.GetVersionReply
	c := createGetVersionCall(&wire.GetVersionRequest{Key: key, Selector: selector, IsHeadOnly: options.IsHeadOnly})
	c.bucketName, c.deadline = bucket, d.computeDeadline(ctx)
	c.decodeReply = func(header, _ []byte) error {
		reply = wire.GetVersionReply{}
		if _, err := reply.UnmarshalMsg(header); err != nil || options.IsHeadOnly {
			return err
		}
		return reply.Entry.ValidateContent(reply.Body)
	}
	configVersion, err := d.executeCall(ctx, c)
	if err != nil {
		return nil, headVersion, err
	}
	return &Object{Bucket: bucket, Entry: reply.Entry, Body: options.Range.Slice(reply.Body), ConfigVersion: configVersion}, reply.HeadVersion, nil
}

// ChangeVersion runs request, which it may repeat.
func (d *Dispatcher) ChangeVersion(ctx context.Context, bucket string, request wire.ChangeVersionRequest) (reply wire.ChangeVersionReply, err error) {
	c := createChangeVersionCall(&request)
	c.bucketName, c.deadline, c.decodeReply = bucket, d.computeDeadline(ctx), createDecoder(&reply)
	c.preferred = d.selectRaceCoordinator(bucket, request.Key)
	return reply, d.executeChange(ctx, c)
}

// executeChange is executeCall for wire.MethodChangeVersion. The refusal of one attempt may be due to the write of another.
func (d *Dispatcher) executeChange(ctx context.Context, c *call) error {
	_, err := d.executeCall(ctx, c)
	if err != nil && c.mayHaveExecuted {
		return wire.NewError(wire.CodeOutcomeUnknown, "an attempt to change key %q may have been stored; last error: %v", c.key, err)
	}
	return err
}

// RemoveVersion deletes the version or delete marker with versionID for good, and succeeds if it does not exist.
func (d *Dispatcher) RemoveVersion(ctx context.Context, bucket, key, versionID string) error {
	selector, err := wire.ParseVersionSelector(key, versionID)
	if err != nil {
		return err
	} else if versionID == "" {
		return wire.NewError(wire.CodeInvalid, "the version ID is empty")
	}
	if selector.IsNull { // A late attempt must not delete a later null version.
		found, err := d.GetVersion(ctx, bucket, key, selector, GetOptions{IsHeadOnly: true})
		if wire.GetCode(err) == wire.CodeNotFound {
			return nil
		} else if err != nil {
			return err
		}
		selector.ID = found.Entry.Version
	}
	_, err = d.ChangeVersion(ctx, bucket, wire.ChangeVersionRequest{Key: key, ID: selector.ID, Action: wire.RemoveVersion})
	return err
}

// IterateVersions yields the versions and common prefixes of a listing, as wire.ListItem.DescribeVersion returns them. An
// error is the last value.
func (d *Dispatcher) IterateVersions(ctx context.Context, bucket string, options ListOptions) iter.Seq2[wire.ListItem, error] {
	options.IncludeVersions = true
	return func(yield func(wire.ListItem, error) bool) {
		for options := options; ; {
			page, err := d.List(ctx, bucket, options)
			if err != nil {
				yield(wire.ListItem{}, err)
				return
			}
			for _, item := range page.Items {
				options.StartAfter, options.AfterVersion = item.Key, item.GetVersionID()
				if item, isVersion := item.DescribeVersion(); (isVersion || item.IsPrefix) && !yield(item, nil) {
					return
				}
			}
			if !page.IsTruncated {
				return
			}
		}
	}
}

// TagVersion sets object.TagsAttribute of the selected version, and returns its state. check, unless nil, runs before each
// attempt with that version, and with the Version of the key's entry. Its error cancels the call, and is returned as it is.
func (d *Dispatcher) TagVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, tags string,
	check func(found *Object, headVersion object.Version) error) (object.VersionState, error) {
	return d.SetVersionAttribute(ctx, bucket, key, selector, wire.TagVersion, tags, check)
}

// SetVersionAttribute is TagVersion for the attribute of action.
func (d *Dispatcher) SetVersionAttribute(ctx context.Context, bucket, key string, selector wire.VersionSelector, action wire.VersionAction, value string,
	check func(found *Object, headVersion object.Version) error) (state object.VersionState, err error) {
	deadline := d.computeDeadline(ctx)
	for attempt := 0; ; attempt++ {
		found, headVersion, err := d.readVersion(ctx, bucket, key, selector, GetOptions{IsHeadOnly: true})
		if err == nil {
			if state = found.Entry.GetVersionState(); check != nil {
				err = check(found, headVersion)
			}
		}
		if err != nil {
			return state, err
		}
		_, err = d.ChangeVersion(ctx, bucket, wire.ChangeVersionRequest{Key: key, ID: state.ID, Action: action, HeadVersion: headVersion, Tags: value})
		if wire.GetCode(err) == wire.CodeOutcomeUnknown { // Under another head, no attempt can take effect any more.
			current, currentHead, readErr := d.readVersion(ctx, bucket, key, wire.VersionSelector{ID: state.ID}, GetOptions{IsHeadOnly: true})
			if readErr == nil && currentHead != headVersion && current.Entry.GetAttribute(action.GetAttribute()) == value {
				err = nil
			}
		}
		if wire.GetCode(err) != wire.CodePreconditionFailed {
			return state, err
		}
		d.writeAffinities.getSlot(key).recordRace()
		if clock.Sleep(ctx, clock.ComputeBackoff(attempt, time.Millisecond, 50*time.Millisecond)) != nil || time.Now().After(deadline) {
			return state, wire.NewError(wire.CodeUnavailable, "key %q has changed during each of %d attempts", key, attempt+1)
		}
	}
}

func createGetVersionCall(request *wire.GetVersionRequest) *call {
	return &call{method: wire.MethodGetVersion, class: classList, key: request.Key, message: request, request: request}
}

func createChangeVersionCall(request *wire.ChangeVersionRequest) *call {
	return &call{method: wire.MethodChangeVersion, class: classPut, key: request.Key, message: request, request: request, extraHedgeDelay: versionedWriteDelay}
}
