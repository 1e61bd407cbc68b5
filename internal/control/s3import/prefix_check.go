package s3import

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A listing depends on every object of the source that has its prefix, also on those outside its page: a store need not list in
// the order of the keys, so it cannot be asked for a range (R24).

const (
	// A listing fetches the missing objects of its prefix if they are within these bounds. Otherwise it leaves them to the worker.
	maxListingFetchCount = 32
	maxListingFetchBytes = 32 << 20
	// prefixConcurrency bounds the keys that the check of one prefix reads or fetches at a time.
	prefixConcurrency = 16
	maxPrefixCount    = 4096
)

// prefixID identifies a check. The source does not change, and a key stays written until a forced recovery raises its partition's epoch.
type prefixID struct {
	importID, epoch uint64
	prefix          string
}

// prefixProgress lets the check of a prefix continue in a later request.
type prefixProgress struct {
	token      string // Every key in the source's pages before this one has been written.
	missingKey string // A key of that page that was unwritten, or "".
	isComplete bool
}

// prefixCache holds the progress of up to maxPrefixCount checks. Its zero value is empty. It is safe for concurrent use.
type prefixCache struct {
	mutex   sync.Mutex
	entries map[prefixID]prefixProgress
}

func (c *prefixCache) getProgress(id prefixID) prefixProgress {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[id]
}

func (c *prefixCache) setProgress(id prefixID, current prefixProgress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.entries[id]; c.entries == nil || !isKnown && len(c.entries) == maxPrefixCount {
		c.entries = make(map[prefixID]prefixProgress)
	}
	c.entries[id] = current
}

// FetchUnwrittenPrefix returns nil once every key of the source that starts with prefix has been written. The check continues after
// ctx has ended.
func (s *Service) FetchUnwrittenPrefix(ctx context.Context, config *routing.Config, prefix string) error {
	id := prefixID{importID: config.Settings.Site.ImportID, epoch: config.Epoch, prefix: prefix}
	if s.prefixes.getProgress(id).isComplete {
		return nil
	}
	request := &fetchRequest{BucketID: config.GetBucketID(), ImportID: id.importID, Key: prefix}
	isFinished, err := s.waitForTask(ctx, fmt.Sprintf("prefix %d/%d/%s", id.importID, id.epoch, prefix), func() error {
		return s.runFetch(request, "prefix", func(ctx context.Context, c *copier) error { return s.checkPrefix(ctx, c, config, id) })
	})
	if !isFinished || err == nil && !s.prefixes.getProgress(id).isComplete {
		return wire.NewError(wire.CodeUnavailable, "objects with the prefix %q are being imported, so a listing would be incomplete; retry later", prefix)
	}
	return err
}

// checkPrefix advances the progress of id, up to the first page that has to wait for the worker.
func (s *Service) checkPrefix(ctx context.Context, c *copier, config *routing.Config, id prefixID) error {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	current := s.prefixes.getProgress(id)
	if current.missingKey != "" {
		if isWritten, err := c.isKeyWritten(ctx, current.missingKey); err != nil || !isWritten {
			return err
		}
	}
	for !current.isComplete {
		page, err := c.source.ListPage(ctx, ListQuery{Prefix: id.prefix, Token: current.token})
		if err != nil {
			return err
		}
		missing, byteCount, err := c.selectUnwritten(ctx, page.Objects)
		if err != nil {
			return err
		} else if len(missing) > 0 && (page.NextToken != "" || len(missing) > maxListingFetchCount || byteCount > maxListingFetchBytes) {
			current.missingKey = missing[len(missing)-1] // The worker reaches it last.
			s.prefixes.setProgress(id, current)
			return nil
		}
		var fetches errgroup.Group
		fetches.SetLimit(prefixConcurrency)
		for _, key := range missing {
			fetches.Go(func() error { return s.FetchUnwrittenKey(ctx, config, key) })
		}
		if err := fetches.Wait(); err != nil {
			return err
		}
		current = prefixProgress{token: page.NextToken, isComplete: page.NextToken == ""}
		s.prefixes.setProgress(id, current)
	}
	return nil
}

// selectUnwritten returns the unwritten keys of objects in their order, and the sum of their sizes. It omits the keys that no
// bucket can hold.
func (c *copier) selectUnwritten(ctx context.Context, objects []SourceObject) (keys []string, byteCount int64, _ error) {
	isUnwritten := make([]bool, len(objects))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(prefixConcurrency)
	for index, listed := range objects {
		if object.ValidateKey(listed.Key) != nil {
			continue
		}
		reads.Go(func() error {
			isWritten, err := c.isKeyWritten(ctx, listed.Key)
			isUnwritten[index] = !isWritten
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, 0, err
	}
	for index, listed := range objects {
		if isUnwritten[index] {
			keys, byteCount = append(keys, listed.Key), byteCount+listed.Size
		}
	}
	return keys, byteCount, nil
}
