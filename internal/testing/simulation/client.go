package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// client is a production dispatcher whose operations are recorded in the history. It is safe for concurrent use.
type client struct {
	id         uint32
	name       string
	cluster    *cluster
	dispatcher *dispatch.Dispatcher
	isReadBack bool
}

// newClient completes options with a transport and seeds. Only a peer, such as the S3 gateway, may use hidden keys.
func (c *cluster) newClient(options dispatch.Options, isPeer bool) *client {
	if isPeer {
		return c.newClientAs(options, rpc.Principal{IsPeer: true})
	}
	return c.newClientAs(options, rpc.Principal{AccessKey: accessKeyID})
}

func (c *cluster) newClientAs(options dispatch.Options, principal rpc.Principal) *client {
	created := &client{id: c.clientCount.Add(1), cluster: c}
	created.name = fmt.Sprintf("client%d", created.id)
	options.Transport = &endpoint{network: c.network, name: created.name, principal: principal}
	options.Seeds, options.OnAttempt = c.names, created.recordAttempt
	created.dispatcher = dispatch.New(options)
	return created
}

func (c *client) recordAttempt(attempt dispatch.Attempt) {
	status, monitor := attempt.Status, c.cluster.monitor
	if status == nil {
		return
	}
	if status.Vote != nil && attempt.Method == wire.MethodGet {
		monitor.countEvent("parallel read succeeded")
	}
	var replyPartitionID routing.PartitionID
	if status.Config != nil {
		replyPartitionID = status.Config.PartitionID
		monitor.observeConfig(status.Config)
	}
	isStored, isRedirected := attempt.Method == wire.MethodPut && status.Code == wire.CodeOK, status.Code == wire.CodeRedirect
	if isStored || isRedirected && (attempt.Method == wire.MethodPut || attempt.Method == wire.MethodToken) {
		monitor.updateHistory(func(recorded *history.History) {
			recorded.Attempts = append(recorded.Attempts, history.Attempt{PartitionID: attempt.PartitionID, Address: attempt.Address, Key: attempt.Key, ReplyPartitionID: replyPartitionID,
				Start: attempt.StartedAt.UnixNano(), End: time.Now().UnixNano(), NamedVersion: attempt.ConfigVersion,
				ReplyVersion: status.Config.GetVersion(), IsStored: isStored, IsRedirected: isRedirected, MayForward: attempt.IsForwarded})
		})
	}
}

func (c *client) beginOperation(kind history.Kind, bucket, key string) history.Operation {
	return history.Operation{Kind: kind, Client: c.id, Bucket: bucket, Key: key, Start: time.Now().UnixNano(), IsReadBack: c.isReadBack && kind == history.KindGet}
}

func (c *client) endOperation(operation history.Operation, err error) {
	operation.End, operation.Outcome = time.Now().UnixNano(), history.ClassifyError(err)
	name := [...]string{"get", "put", "delete"}[operation.Kind]
	if operation.Condition != history.Unconditional {
		name = "conditional " + name
	}
	c.cluster.trace.addEvent("client: %s %s/%s by %s: value %x, condition %d on %x, began %v ago: %v", name, operation.Bucket, operation.Key,
		c.name, operation.Value, operation.Condition, operation.ExpectedValue, time.Duration(operation.End-operation.Start), err)
	c.cluster.monitor.countEvent(name + [...]string{" succeeded", " found no key", " failed its condition", " was refused", " had an unknown outcome"}[operation.Outcome])
	c.cluster.monitor.updateHistory(func(recorded *history.History) { recorded.Operations = append(recorded.Operations, operation) })
}

// getObject reads key and checks every byte. It returns nil and no error if the key is absent. It returns the content
// and an error if only the download of the chunks fails.
func (c *client) getObject(bucket, key string, options dispatch.GetOptions) (*content, error) {
	ctx, operation := context.Background(), c.beginOperation(history.KindGet, bucket, key)
	found, err := c.dispatcher.Get(ctx, bucket, key, options)
	if err != nil {
		if c.endOperation(operation, err); wire.GetCode(err) == wire.CodeNotFound {
			return nil, nil
		}
		return nil, err
	}
	expected := c.cluster.contents.findContent(&found.Entry)
	if operation.IsCorrupt = expected == nil; expected != nil {
		operation.Value = expected.value
		c.checkVersion(expected, found.Entry.Version.String())
	}
	c.endOperation(operation, nil)
	c.cluster.monitor.confirmVersion(bucket, found.ConfigVersion, key, confirmedWrite{found.Entry.Version, &found.Entry.MD5}, time.Unix(0, operation.Start))
	c.cluster.monitor.checkServedState(bucket, found.ConfigVersion, key, time.Unix(0, operation.Start))
	if expected == nil || options.IsHeadOnly {
		return expected, nil
	}
	reader := c.dispatcher.OpenBody(ctx, found, options.Range)
	defer reader.Close()
	body, err := io.ReadAll(reader)
	if expectedBody := options.Range.Slice(expected.body); !bytes.HasPrefix(expectedBody, body) || err == nil && len(body) != len(expectedBody) {
		c.cluster.monitor.reportViolation("%s received wrong bytes for range %v of %s/%s, value %x", c.name, options.Range, bucket, key, expected.value)
	}
	return expected, err
}

// checkVersion reports a violation unless the put and all reads of returned agree on its version.
func (c *client) checkVersion(returned *content, version string) {
	if returned.version.CompareAndSwap(nil, &version); *returned.version.Load() != version {
		c.cluster.monitor.reportViolation("value %x of key %s has versions %s and %s", returned.value, returned.key, *returned.version.Load(), version)
	}
}

// write describes a put, or a delete if content is nil.
type write struct {
	bucket, key string
	content     *content
	// isChunked stores even a small body as two blobs, which exercises R6 at little cost.
	isChunked     bool
	shouldReserve bool
	// abandonDelay, unless it is 0, is the time from the client's departure, once it has the token, to the put.
	abandonDelay time.Duration
	condition    history.Condition
	expected     *content // For history.IfValue.
	// delay separates the chunks and the token from the put, so that another partition may receive that.
	delay time.Duration
}

func (w *write) getOptions() dispatch.WriteOptions {
	options := dispatch.WriteOptions{Condition: w.getCondition(), ShouldReserve: w.shouldReserve, NeedsVersion: !w.shouldReserve && w.content != nil}
	if w.delay > 0 {
		options.BeforeStore = func() error {
			time.Sleep(w.delay)
			return nil
		}
	}
	return options
}

func (w *write) getCondition() wire.Condition {
	switch w.condition {
	case history.IfAbsent:
		return wire.Condition{Kind: wire.IfAbsent}
	case history.IfPresent:
		return wire.Condition{Kind: wire.IfPresent}
	case history.IfValue:
		return wire.Condition{Kind: wire.IfETag, ETag: w.expected.getETag()}
	}
	return wire.Condition{}
}

func (c *client) beginWrite(w write) history.Operation {
	operation := c.beginOperation(history.KindDelete, w.bucket, w.key)
	if operation.Condition = w.condition; w.condition == history.IfValue {
		operation.ExpectedValue = w.expected.value
	}
	if w.content != nil {
		operation.Kind, operation.Value, operation.Digest = history.KindPut, w.content.value, history.ComputeDigest(w.content.md5)
	}
	return operation
}

func (c *client) writeObject(w write) error {
	ctx := context.Background()
	entry, inline, err := c.uploadContent(ctx, w)
	if err != nil {
		return err
	}
	entry.Key = w.key
	operation := c.beginWrite(w)
	if w.abandonDelay > 0 {
		return c.abandonWrite(w, operation, &entry, inline)
	}
	result, err := c.dispatcher.Write(ctx, w.bucket, &entry, inline, w.getOptions())
	if c.endOperation(operation, err); err == nil {
		written := confirmedWrite{version: result.Version}
		if result.OverwrittenWriterID == 0 {
			written.md5 = &entry.MD5
		}
		c.cluster.monitor.confirmVersion(w.bucket, result.ConfigVersion, w.key, written, time.Unix(0, operation.Start))
		if w.getOptions().NeedsVersion {
			c.checkVersion(w.content, object.FormatWriteVersion(result.Version, result.OverwrittenWriterID))
		}
		if result.OverwrittenWriterID != 0 {
			c.cluster.monitor.countEvent("write acknowledged as overwritten")
		}
		if !entry.IsInline() {
			c.cluster.monitor.countEvent("chunked put succeeded")
		}
	}
	return err
}

// abandonWrite acts like a gateway that pauses after its last check of the client's connection.
func (c *client) abandonWrite(w write, operation history.Operation, entry *object.Entry, inline []byte) error {
	options := w.getOptions()
	options.InlineBody = inline
	token, err := c.dispatcher.CreateToken(context.Background(), w.bucket, entry, options)
	if err != nil {
		c.endOperation(operation, err)
		return err
	}
	err = wire.NewError(wire.CodeOutcomeUnknown, "the client has closed its connection")
	c.endOperation(operation, err)
	c.cluster.monitor.countEvent("write abandoned")
	time.Sleep(w.abandonDelay)
	_, _ = c.dispatcher.WriteWithToken(context.Background(), w.bucket, token, entry, inline) // Nobody learns the result.
	return err
}

func (c *client) uploadContent(ctx context.Context, w write) (entry object.Entry, inline []byte, err error) {
	if w.content == nil {
		return object.Entry{IsTombstone: true}, nil, nil
	} else if !w.isChunked {
		return c.dispatcher.UploadBody(ctx, w.bucket, w.key, bytes.NewReader(w.content.body), int64(len(w.content.body)))
	}
	entry = object.Entry{Size: int64(len(w.content.body)), MD5: w.content.md5}
	for _, half := range w.content.splitBody() {
		extents, err := c.dispatcher.UploadExtents(ctx, w.bucket, w.key, bytes.NewReader(half))
		if err != nil {
			return entry, nil, err
		}
		entry.Extents = append(entry.Extents, extents...)
	}
	return entry, nil, nil
}

func (c *client) listObjects(bucket string, options dispatch.ListOptions) ([]history.ListedKey, error) {
	listing, err := c.listPage(bucket, options)
	if err != nil {
		return nil, err
	}
	return listing.Items, nil
}

// listPages lists up to pageCount pages, each after the last item of the one before.
func (c *client) listPages(bucket string, options dispatch.ListOptions, pageCount int) error {
	for range pageCount {
		listing, err := c.listPage(bucket, options)
		if err != nil || !listing.IsTruncated {
			return err
		}
		if len(listing.Items) == 0 || listing.Items[0].Key == options.StartAfter || len(listing.Items) > options.Limit && options.Limit > 0 {
			c.cluster.monitor.reportViolation("the truncated listing %+v with limit %d is empty, too long or repeats an item", listing, options.Limit)
			return nil
		}
		options.StartAfter = listing.Items[len(listing.Items)-1].Key
	}
	return nil
}

func (c *client) listPage(bucket string, options dispatch.ListOptions) (*history.Listing, error) {
	listing := history.Listing{Client: c.id, Bucket: bucket, Prefix: options.Prefix, Delimiter: options.Delimiter,
		StartAfter: options.StartAfter, Start: time.Now().UnixNano()}
	page, err := c.dispatcher.List(context.Background(), bucket, options)
	if err != nil {
		return nil, err
	}
	listing.End, listing.IsTruncated = time.Now().UnixNano(), page.IsTruncated
	for _, item := range page.Items {
		listed := history.ListedKey{Key: item.Key, IsPrefix: item.IsPrefix}
		if !item.IsPrefix {
			listed.Digest = history.ComputeDigest(item.MD5)
		}
		listing.Items = append(listing.Items, listed)
	}
	c.cluster.trace.addEvent("client: listing by %s: %+v", c.name, listing)
	c.cluster.monitor.countEvent("listing succeeded")
	c.cluster.monitor.updateHistory(func(recorded *history.History) { recorded.Listings = append(recorded.Listings, listing) })
	if root := c.cluster.monitor.getNewestConfig(bucket); !root.Interval.IsWhole() {
		c.cluster.monitor.countEvent("listing of a split bucket succeeded")
	}
	return &listing, nil
}
