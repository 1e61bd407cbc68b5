package dispatch

import (
	"cmp"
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
	if err := d.ProbeSources(ctx, bucket, ""); err != nil {
		return nil, err
	}
	return d.GetState(ctx, bucket)
}

// ProbeSources brings the state that a quorum has into the cache (R17). It needs only the partition of key, which may be a prefix or invalid.
func (d *Dispatcher) ProbeSources(ctx context.Context, bucket, key string) error {
	if object.ValidateKey(key) != nil {
		key = "-" // Any partition confirms the state.
	}
	if known, err := d.GetState(ctx, bucket); err != nil {
		return err
	} else if known.Settings.Site.ImportID != 0 { // A get would ask the import's source.
		_, err := d.List(ctx, bucket, NewProbeListOptions(key))
		return err
	}
	if _, err := d.Get(ctx, bucket, key, GetOptions{IsHeadOnly: true}); wire.GetCode(err) != wire.CodeNotFound {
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
	return d.readVersion(ctx, bucket, &wire.GetVersionRequest{Key: key, Selector: selector, IsHeadOnly: options.IsHeadOnly}, options.Range)
}

// FindVersion is GetVersion without the body. If selector selects nothing, the result's Entry has the zero Version.
func (d *Dispatcher) FindVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector) (*Object, error) {
	found, err := d.readVersion(ctx, bucket, &wire.GetVersionRequest{Key: key, Selector: selector, IsHeadOnly: true, AcceptsAbsence: true}, object.Range{})
	if wire.GetCode(err) == wire.CodeNotFound { // Release fbce5825 ignores AcceptsAbsence.
		return &Object{Bucket: bucket, Entry: object.Entry{Key: key, IsTombstone: true}}, nil
	}
	return found, err
}

func (d *Dispatcher) readVersion(ctx context.Context, bucket string, request *wire.GetVersionRequest, selected object.Range) (*Object, error) {
	var reply wire.GetVersionReply
	c, isHeadOnly := createGetVersionCall(request), request.IsHeadOnly
	c.bucketName, c.deadline = bucket, d.computeDeadline(ctx)
	c.decodeReply = func(header, _ []byte) error {
		reply = wire.GetVersionReply{}
		if _, err := reply.UnmarshalMsg(header); err != nil || isHeadOnly {
			return err
		}
		return reply.Entry.ValidateContent(reply.Body)
	}
	configVersion, err := d.executeCall(ctx, c)
	if err != nil {
		return nil, err
	}
	return &Object{Bucket: bucket, Entry: reply.Entry, Body: selected.Slice(reply.Body), ConfigVersion: configVersion,
		HeadVersion: reply.HeadVersion, LastChange: cmp.Or(reply.LastChange, reply.HeadVersion)}, nil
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
	_, err = d.RemoveSelectedVersion(ctx, bucket, key, selector, nil)
	return err
}

// RemoveSelectedVersion is RemoveVersion, and returns what it has deleted, as FindVersion does. check, unless nil, runs before
// each attempt with that result. Its error cancels the call, and is returned as it is.
func (d *Dispatcher) RemoveSelectedVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, check func(found *Object) error) (found *Object, err error) {
	err = d.repeatChange(ctx, key, func(hasTurn bool) (err error) {
		if found, err = d.FindVersion(ctx, bucket, key, selector); err == nil && check != nil {
			err = check(found)
		}
		if err == nil {
			request := CreateChangeRequest(wire.RemoveVersion, selector, found)
			request.HasTurn = hasTurn
			_, err = d.ChangeVersion(ctx, bucket, request)
		}
		return err
	})
	return found, err
}

// CreateChangeRequest returns the request for action on found, which a read with selector has returned (A7).
func CreateChangeRequest(action wire.VersionAction, selector wire.VersionSelector, found *Object) wire.ChangeVersionRequest {
	return wire.ChangeVersionRequest{Key: found.Entry.Key, ID: cmp.Or(found.Entry.Version, selector.ID), Action: action, Selector: &selector, HeadVersion: found.HeadVersion}
}

// repeatChange calls attemptChange, which reads a version of key and changes it, until no write has come between the two.
func (d *Dispatcher) repeatChange(ctx context.Context, key string, attemptChange func(hasTurn bool) error) error {
	deadline := d.computeDeadline(ctx)
	for attempt := 0; ; attempt++ {
		hasTurn := attempt%2 == 1 // Only the refusal of a request that has waited for its turn reserves one.
		err := attemptChange(hasTurn)
		if wire.GetCode(err) != wire.CodePreconditionFailed {
			return err
		}
		d.writeAffinities.getSlot(key).recordRace()
		if hasTurn && clock.Sleep(ctx, clock.ComputeBackoff(attempt, time.Millisecond, 50*time.Millisecond)) != nil || time.Now().After(deadline) {
			return wire.NewError(wire.CodeUnavailable, "key %q has changed during each of %d attempts", key, attempt+1)
		}
	}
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
	err = d.repeatChange(ctx, key, func(hasTurn bool) error {
		found, err := d.GetVersion(ctx, bucket, key, selector, GetOptions{IsHeadOnly: true})
		if err == nil {
			if state = found.Entry.GetVersionState(); check != nil {
				err = check(found, found.HeadVersion)
			}
		}
		if err != nil {
			return err
		}
		request := CreateChangeRequest(action, selector, found)
		request.Tags, request.HasTurn = value, hasTurn
		if _, err = d.ChangeVersion(ctx, bucket, request); wire.GetCode(err) == wire.CodeOutcomeUnknown { // Under another head, no attempt can take effect any more.
			current, readErr := d.GetVersion(ctx, bucket, key, wire.VersionSelector{ID: state.ID}, GetOptions{IsHeadOnly: true})
			if readErr == nil && current.HeadVersion != found.HeadVersion && current.Entry.GetAttribute(action.GetAttribute()) == value {
				return nil
			}
		}
		return err
	})
	return state, err
}

func createGetVersionCall(request *wire.GetVersionRequest) *call {
	return &call{method: wire.MethodGetVersion, class: classList, key: request.Key, message: request, request: request}
}

func createChangeVersionCall(request *wire.ChangeVersionRequest) *call {
	return &call{method: wire.MethodChangeVersion, class: classPut, key: request.Key, message: request, request: request, extraHedgeDelay: versionedWriteDelay}
}
