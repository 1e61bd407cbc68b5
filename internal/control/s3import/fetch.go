package s3import

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxWaiterCount bounds the requests that wait for a node's fetches. Each holds a slot of the node's admission control.
	maxWaiterCount = 256
	// maxFetchWait bounds the wait of a request without a deadline.
	maxFetchWait = time.Minute
)

var errTooManyFetches = wire.NewError(wire.CodeOverloaded, "too many requests wait for objects that are being imported")

// FetchUnwrittenKey returns nil once key has been written, or the source is known to lack it. The fetch continues after ctx has ended.
// One of the partition's sources runs it, so that the hedges and retries of a request do not download the object again.
func (s *Service) FetchUnwrittenKey(ctx context.Context, config *routing.Config, key string) error {
	request := &fetchRequest{BucketID: config.GetBucketID(), ImportID: config.Settings.Site.ImportID, Key: key}
	candidates := slices.Collect(s.options.Caller.SelectReachable(config, config.GetOldSet()).All())
	if len(candidates) == 0 {
		return s.waitForFetch(ctx, request)
	}
	computeRank := func(index int) uint64 { return xxh3.HashString(string(config.Sources[index].NodeID) + key) }
	owner := config.Sources[slices.MaxFunc(candidates, func(first, second int) int { return cmp.Compare(computeRank(first), computeRank(second)) })]
	if owner.NodeID == s.options.Caller.NodeID {
		return s.waitForFetch(ctx, request)
	}
	defer s.waiterCount.Add(-1)
	if s.waiterCount.Add(1) > maxWaiterCount {
		return errTooManyFetches
	}
	// The wait says nothing about the owner's health, so it bypasses Caller.GetTransport.
	response, err := wire.Call(ctx, s.options.Caller.Transport, s.options.Caller.Addresses.Resolve(owner.NodeID, owner.Address), rpc.Request{
		Method: wire.MethodFetchUnwrittenKey, Header: wire.Encode(request), Timeout: maxFetchWait, Recipient: rpc.Recipient{NodeHash: wire.HashNodeID(owner.NodeID)}})
	if err == nil {
		_, err = wire.DecodeResponse(response, nil)
		return err
	} else if ctx.Err() != nil || errors.Is(err, rpc.ErrTimeout) {
		return newUnfinishedError(key)
	}
	return s.waitForFetch(ctx, request)
}

func newUnfinishedError(key string) error {
	return wire.NewError(wire.CodeUnavailable, "key %q is being imported; retry later", key)
}

func (s *Service) serveFetch(ctx context.Context, _ *rpc.Call, request *fetchRequest) (wire.Reply, error) {
	return wire.Reply{}, s.waitForFetch(ctx, request)
}

func (s *Service) waitForFetch(ctx context.Context, request *fetchRequest) error {
	isFinished, err := s.waitForTask(ctx, fmt.Sprintf("key %d/%s", request.ImportID, request.Key), func() error {
		return s.runFetch(request, "key", func(ctx context.Context, c *copier) error { return c.fetchKey(ctx, request.Key) })
	})
	if !isFinished {
		return newUnfinishedError(request.Key)
	}
	return err
}

// waitForTask starts task unless one with name is running, and waits for its result until ctx ends.
func (s *Service) waitForTask(ctx context.Context, name string, task func() error) (isFinished bool, _ error) {
	defer s.waiterCount.Add(-1)
	if s.waiterCount.Add(1) > maxWaiterCount {
		return true, errTooManyFetches
	}
	select {
	case result := <-s.fetches.DoChan(name, func() (any, error) { return nil, task() }):
		return true, result.Err
	case <-ctx.Done():
		return false, nil
	}
}

// loadImport returns the record of the import of request, or nil. If it returns one, this node's copy of the directory also has the
// bucket's root, which a source of another partition may have lacked.
func (s *Service) loadImport(ctx context.Context, request *fetchRequest) *record {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	if s.options.Directory.GetConfig(request.BucketID) == nil {
		if root, _ := s.options.Directory.ReadConfig(ctx, request.BucketID); root == nil {
			return nil
		}
	}
	known, _ := s.records.Get(request.BucketID.String())
	if known == nil || known.ImportID != request.ImportID {
		known, _ = s.records.Read(ctx, request.BucketID.String())
	}
	if known == nil || known.ImportID != request.ImportID {
		return nil
	}
	return known
}

// runFetch calls fetch for request, whose Key is of the given kind: "key" or "prefix". It returns errors for clients, so these name
// neither the source nor its address.
func (s *Service) runFetch(request *fetchRequest, kind string, fetch func(context.Context, *copier) error) error {
	releaseSlot, isAcquired := s.budgets.fetchSlots.TryAcquire(assignment.Owner{Remote: request.BucketID.String()}, 1) // The source is not known yet.
	if !isAcquired {
		return errTooManyFetches
	}
	defer releaseSlot()
	ctx := s.options.Context
	known := s.loadImport(ctx, request)
	if known == nil {
		return wire.NewError(wire.CodeUnavailable, "the import of the bucket is starting or ending, or its record cannot be read")
	}
	c, err := s.newCopier(known, known.getFetchOwner(), s.budgets.fetchChunkedBytes)
	if err == nil {
		err = fetch(ctx, c)
	}
	if err == nil {
		return nil
	}
	s.fetchWarnings.Do(func() {
		s.options.Logger.Warn("a "+kind+" could not be fetched for an import", "source", known.describeSource(), kind, request.Key, "error", err)
	})
	return wire.NewError(wire.CodeUnavailable, "%s %q could not be imported; the log of node %s has the cause", kind, request.Key, s.options.Caller.NodeID)
}

// fetchKey returns nil once key has been written, or a listing of the source lacks it.
func (c *copier) fetchKey(ctx context.Context, key string) error {
	listed, err := findObject(ctx, c.source, key)
	if err == nil && listed != nil {
		_, err = c.copyObject(ctx, *listed)
	}
	return err
}
