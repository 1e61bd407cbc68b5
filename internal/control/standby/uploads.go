package standby

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A second watch copies the records and parts of multipart uploads (R22). It starts only with the first promotion, because
// the bytes of each upload then cross the link twice.

// feedKind selects the changes that a watch of the origin reports.
type feedKind uint8

const (
	objectFeed feedKind = iota
	uploadFeed
)

const discardConcurrency = 64

// copyChanges is copyFeed for the objects and, once the record asks for them, for the uploads.
func (w *worker) copyChanges(ctx, watchCtx context.Context, endsWhenCaughtUp bool) error {
	if !w.getMode().copiesUploads {
		return w.copyFeed(ctx, watchCtx, objectFeed, endsWhenCaughtUp)
	}
	var feeds errgroup.Group
	watchCtx, cancelWatches := context.WithCancel(watchCtx)
	defer cancelWatches()
	for _, kind := range []feedKind{objectFeed, uploadFeed} {
		feeds.Go(func() error {
			err := w.copyFeed(ctx, watchCtx, kind, endsWhenCaughtUp)
			if err != nil && wire.GetCode(err) != wire.CodeWrongCluster { // After a handover, the other feed ends with its last change.
				cancelWatches()
			}
			return err
		})
	}
	return feeds.Wait()
}

// discardUploads precedes the opening of a standby without a handover, whose copies of uploads may be incomplete or outdated. It deletes
// their records above every version of the origin. The multipart sweeper then deletes the parts.
func (s *Service) discardUploads(ctx context.Context, known *record) error {
	if !known.CopiesUploads || known.FinalState == "" {
		return nil
	}
	root, err := s.options.Reconfigurer.FetchConfig(ctx, known.BucketID)
	if err != nil {
		return err
	}
	version := object.GetUpgradeBase(0, root.Settings.Site.Generation)
	for options := (dispatch.ListOptions{Prefix: object.UploadPrefix, Limit: wire.MaxListLimit}); root.Settings.Site.Role == routing.RoleStandby; {
		page, err := s.options.Dispatcher.List(ctx, root.Name, options)
		if err != nil {
			return wrapError(err, "list the standby's uploads")
		}
		var deletes errgroup.Group
		deletes.SetLimit(discardConcurrency)
		for _, item := range page.Items {
			options.StartAfter = item.Key
			deletes.Go(func() error {
				return s.options.Dispatcher.Import(ctx, root.Name,
					wire.ImportRequest{BucketID: known.BucketID, Entry: object.Entry{Key: item.Key, Version: version, IsTombstone: true}}, nil)
			})
		}
		if err := deletes.Wait(); wire.GetCode(err) == wire.CodePreconditionFailed { // Another node has done this, and has opened the standby.
			return nil
		} else if err != nil || !page.IsTruncated {
			return wrapError(err, "discard the standby's uploads")
		}
	}
	return nil
}
