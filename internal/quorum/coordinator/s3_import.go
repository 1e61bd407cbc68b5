package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// mayNeedImport reports whether the key whose entry has version may have an object in the source of a running import (R24).
func mayNeedImport(config *routing.Config, version object.Version) bool {
	return config.Settings.Site.ImportID != 0 && version.IsZero()
}

// importIfUnwritten returns nil once key has been written, or the source of the bucket's import is known to lack it (R24).
func (c *Coordinator) importIfUnwritten(ctx context.Context, config *routing.Config, key string) error {
	if config.Settings.Site.ImportID == 0 || object.IsHiddenKey(key) {
		return nil
	}
	entry, _, err := c.readEntry(ctx, config, &wire.GetRequest{Key: key, IsHeadOnly: true}, &readOptions{acceptsDamage: true}, c.writeBack)
	if err != nil || !entry.Version.IsZero() {
		return err
	}
	return c.FetchUnwrittenKey(ctx, config, key)
}

// importPrefix returns nil once the source of the bucket's import has no unwritten key that request could list (R24).
func (c *Coordinator) importPrefix(ctx context.Context, config *routing.Config, request *wire.ListRequest) error {
	if config.Settings.Site.ImportID == 0 || object.IsHiddenKey(request.Prefix) || request.GetPosition() >= request.Prefix+wire.AfterPrefix {
		return nil
	}
	return c.FetchUnwrittenPrefix(ctx, config, request.Prefix)
}

// dependsOnBase reports whether the write of request would differ if its key had an object. That of the import itself has its own condition.
func dependsOnBase(config *routing.Config, request *wire.TokenRequest) bool {
	return request.ImportID == 0 && (request.Condition.Kind != wire.Unconditional || addsVersion(config, request))
}
