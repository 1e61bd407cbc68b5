package coordinator

import (
	"context"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// roleCheck runs under each config that an operation on key meets.
type roleCheck func(config *routing.Config, key string) error

// checkReadRole returns an error unless the site role of config admits a client's read of key, or a listing with that prefix (R23).
func checkReadRole(config *routing.Config, key string) error {
	if config.Settings.Site.Role == routing.RoleStandby {
		return nil
	}
	return checkWriteRole(config, key)
}

// checkWriteRole is checkReadRole for a write. The config history and the cursors belong to one cluster, so every role admits them.
func checkWriteRole(config *routing.Config, key string) error {
	if config.Settings.Site.Role == routing.RolePrimary || strings.HasPrefix(key, object.HistoryPrefix) || strings.HasPrefix(key, object.SubscriptionPrefix) {
		return nil
	}
	return wire.NewRoleError(config)
}

// prepareRead precedes a client's read of key under each config.
func (c *Coordinator) prepareRead(ctx context.Context, config *routing.Config, key string) error {
	if err := checkReadRole(config, key); err != nil {
		return err
	}
	return c.importIfUnwritten(ctx, config, key)
}

// Export is Read in every site role, and fetches nothing for an import.
func (c *Coordinator) Export(ctx context.Context, config *routing.Config, request *wire.GetRequest) (*object.Entry, []byte, error) {
	return c.readIfAdmitted(ctx, config, request, func(*routing.Config, string) error { return nil })
}

// ListRows returns one page of the archive rows of a key, in every site role.
func (c *Coordinator) ListRows(ctx context.Context, config *routing.Config, request *wire.ListRowsRequest) (page *wire.ListReply, err error) {
	from := request.ComputeRoutingKey(config.Interval)
	err = runOperation(config, from, func(config *routing.Config) (err error) {
		page, err = c.ListAtVersion(ctx, config, &wire.ListRequest{Prefix: object.FormatArchivePrefix(request.Key),
			StartAfter: object.FormatArchiveKey(request.Key, request.Before), From: from, Limit: request.Limit, IncludeVersions: true})
		return err
	})
	return page, err
}

// Import stores the entry of an origin on a quorum of a standby, unless that holds a higher version (R22).
func (c *Coordinator) Import(ctx context.Context, config *routing.Config, entry *object.Entry, body []byte) error {
	// A removed version has the highest tombstone. The timestamped delete of a part may exceed the floor, and only follows the end of its upload.
	mayExceedFloor := entry.IsTombstone && object.IsArchiveKey(entry.Key) || object.IsUploadKey(entry.Key)
	if floor := object.GetUpgradeBase(0, config.Settings.Site.Generation); entry.Version.IsZero() || !entry.Version.IsBelow(floor) && !mayExceedFloor {
		return wire.NewError(wire.CodeInvalid, "key %q has version %s, expected one between zero and %s", entry.Key, entry.Version, floor)
	}
	if err := c.waitForWriteLimit(ctx, config, len(body)); err != nil {
		return err
	}
	return c.writeIfAdmitted(ctx, config, replica.Item{Entry: entry, Body: body}, func(config *routing.Config, _ string) error {
		if config.Settings.Site.Role != routing.RoleStandby {
			return wire.NewError(wire.CodePreconditionFailed, "bucket %s is not a standby", config.Name)
		}
		return nil
	})
}
