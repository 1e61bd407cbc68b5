package expiry

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	pageSize       = 1000
	keyConcurrency = 8
	requestTimeout = 10 * time.Second
	// maxKeyCandidates bounds the memory of one key. Its other versions expire in later sweeps.
	maxKeyCandidates = 100_000
)

// partitionSweep is one pass over one partition.
type partitionSweep struct {
	coordinator *coordinator.Coordinator
	config      *routing.Config
	rules       lifecycle.Rules
	now         time.Time
	day         time.Duration

	deletedCount, removedCount atomic.Int64
}

type candidate struct {
	lifecycle.Candidate
	id, successorID object.Version
}

// listedKey is what a listing has shown of one key, under the entry headVersion.
type listedKey struct {
	key          string
	headVersion  object.Version
	versionCount int
	lastCreated  time.Time      // Of the oldest version so far.
	lastID       object.Version // Of that version.
	candidates   []candidate    // From the newest. They are due unless their tags spare them.
}

func (p *partitionSweep) isDue(c *lifecycle.Candidate) bool {
	rule, expiresAt := p.rules.FindExpiry(c, p.day)
	return rule != nil && !expiresAt.After(p.now)
}

// expireKeys goes on after the failure of a key, so that a damaged one does not block the others. It returns the first error.
func (p *partitionSweep) expireKeys(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(keyConcurrency)
	var current listedKey
	finishKey := func() {
		if listed := current; len(listed.candidates) > 0 {
			workers.Go(func() error { return p.expireKey(ctx, &listed) })
		}
		current = listedKey{}
	}
	var err error
	for _, prefix := range p.rules.ListPrefixes() {
		err = p.listVersions(ctx, prefix, func(item *wire.ListItem) {
			if item.IsLatest {
				finishKey()
				current = listedKey{key: item.Key, headVersion: item.Version, lastCreated: time.Unix(0, item.ModifiedAt)}
			}
			p.addVersion(&current, item)
		})
		if err != nil { // The listing of the current key is incomplete.
			break
		}
		finishKey()
	}
	return cmp.Or(err, workers.Wait())
}

// addVersion takes the versions of a key from the newest.
func (p *partitionSweep) addVersion(listed *listedKey, item *wire.ListItem) {
	state := item.VersionState
	added := candidate{lifecycle.Candidate{Key: item.Key, Size: item.Size, IsMarker: state.IsMarker, MatchesAllTags: true,
		NewerCount: listed.versionCount, Since: listed.lastCreated}, state.ID, listed.lastID}
	if p.isDue(&added.Candidate) && len(listed.candidates) < maxKeyCandidates {
		listed.candidates = append(listed.candidates, added)
	}
	listed.versionCount, listed.lastCreated, listed.lastID = listed.versionCount+1, time.Unix(0, state.CreatedAt), state.ID
}

// listVersions visits the versions with prefix, up to the end of the partition.
func (p *partitionSweep) listVersions(ctx context.Context, prefix string, visit func(*wire.ListItem)) error {
	interval := p.config.Interval
	request := &wire.ListRequest{Prefix: prefix, Limit: pageSize, From: interval.Start, IncludeVersions: true}
	for interval.Contains(request.ComputeRoutingKey(interval)) {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := p.coordinator.List(pageContext, p.config, request)
		if cancel(); err != nil {
			return err
		}
		for _, item := range page.Items {
			request.StartAfter, request.AfterVersion = item.Key, item.GetVersionID()
			if item, isVersion := item.DescribeVersion(); isVersion {
				visit(&item)
			}
		}
		if !page.IsTruncated {
			break
		}
	}
	return nil
}

// expireKey works from the oldest version. A write or a change of rules since the listing that may have spared a version
// leaves the rest of the key to the next sweep (B1).
func (p *partitionSweep) expireKey(ctx context.Context, listed *listedKey) error {
	for _, expired := range slices.Backward(listed.candidates) {
		if expired.NewerCount == 0 && expired.IsMarker && listed.versionCount > 1 {
			continue
		}
		if err := p.expireVersion(ctx, listed, &expired); wire.GetCode(err) == wire.CodePreconditionFailed || wire.GetCode(err) == wire.CodeNotFound {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *partitionSweep) expireVersion(ctx context.Context, listed *listedKey, expired *candidate) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := &wire.ChangeVersionRequest{Key: listed.key, ID: expired.id, Action: wire.ExpireVersion, HeadVersion: listed.headVersion, StateVersion: p.config.StateVersion}
	count := &p.removedCount
	if expired.NewerCount == 0 && !expired.IsMarker {
		request.ID, count = object.Version{}, &p.deletedCount
	}
	if expired.MatchesAllTags = false; !p.isDue(&expired.Candidate) {
		found, err := p.coordinator.ReadVersion(ctx, p.config, &wire.GetVersionRequest{Key: listed.key, Selector: wire.VersionSelector{ID: request.ID}, IsHeadOnly: true})
		if err != nil {
			return err
		}
		if expired.Tags = found.Entry.GetTags(); !p.isDue(&expired.Candidate) {
			return nil
		}
	}
	rule, _ := p.rules.FindExpiry(&expired.Candidate, p.day)
	request.SuccessorID, request.KeptCount = expired.successorID, rule.KeptNoncurrentCount
	reply, err := p.coordinator.ChangeVersion(ctx, p.config, request)
	if err == nil {
		if reply.HeadVersion == consensus.ComputeSuccessor(p.config, listed.key, listed.headVersion) { // No other write has followed the listing.
			listed.headVersion = reply.HeadVersion
		}
		listed.versionCount--
		count.Add(1)
	}
	return err
}
