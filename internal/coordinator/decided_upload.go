package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// decidedUploadTimeout bounds how long a write waits for the object of a decided upload that precedes it.
const decidedUploadTimeout = time.Second

// writeDecidedUpload writes the object of an upload whose Complete has been decided on base, so that a later write of
// the key follows it (R6). After a failure the two compete in base's instance, and the upload is reopened if it loses.
func (c *Coordinator) writeDecidedUpload(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, decidedUploadTimeout)
	defer cancel()
	request := &wire.ListRequest{Prefix: object.FormatUploadKey(object.UploadPrefix, key, ""), Limit: wire.MaxListLimit}
	for {
		page, err := c.ListAtVersion(ctx, config, request)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			if request.StartAfter = item.Key; !object.IsDecidedUpload(key, item.Key, item.PartCount) {
				continue
			}
			record, _, err := c.readKey(ctx, config, &wire.GetRequest{Key: item.Key, IsHeadOnly: true})
			if err != nil {
				return err
			}
			entry, token, err := wire.DecodeUploadDecision(key, record)
			if err != nil || len(entry.Extents) == 0 || token.Version != computeSuccessor(config, base) { // The record has changed, or has lost its base.
				continue
			}
			write, err := c.prepareWrite(config, &wire.PutRequest{Token: token, Entry: *entry}, nil)
			if err != nil {
				return err
			}
			return c.writeConditionally(ctx, config, write, true)
		}
		if !page.IsTruncated {
			return nil
		}
	}
}
