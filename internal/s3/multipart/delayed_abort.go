package multipart

import (
	"context"
	"maps"
	"sync"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// AbortUnlessResumed is Abort for a client whose close a proxy may hide. checkDelay, which must be safe for concurrent use,
// fails once that client may have timed out and resumed the upload. The call then returns that error, unless the parts have
// the versions that it listed while checkDelay still succeeded.
func (s *Service) AbortUnlessResumed(ctx context.Context, name Name, checkDelay func() error) error {
	var initial map[string]object.Version // nil unless it was listed in time.
	var listing sync.WaitGroup
	defer listing.Wait()
	listingCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	listing.Go(func() {
		if versions, err := s.ListPartVersions(listingCtx, name); err == nil && checkDelay() == nil {
			initial = versions
		}
	})
	return s.Abort(requester.WithWaitCheck(ctx, func(context.Context) error {
		if delayErr := checkDelay(); delayErr != nil {
			if listing.Wait(); initial == nil {
				return delayErr
			}
			// The record is unsettled, so a part that this listing misses is acknowledged only if the proposal fails (R6).
			if current, err := s.ListPartVersions(ctx, name); err != nil || !maps.Equal(initial, current) {
				return delayErr
			}
		}
		return requester.CheckWaiting(ctx)
	}), name)
}

// ListPartVersions returns the version of each part by its hidden key.
func (s *Service) ListPartVersions(ctx context.Context, name Name) (map[string]object.Version, error) {
	versions := make(map[string]object.Version)
	for options := (dispatch.ListOptions{Prefix: name.getPartPrefix(), Limit: wire.MaxListLimit}); ; {
		page, err := s.Dispatcher.List(ctx, name.Bucket, options)
		if err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			versions[item.Key], options.StartAfter = item.Version, item.Key
		}
		if !page.IsTruncated {
			return versions, nil
		}
	}
}
