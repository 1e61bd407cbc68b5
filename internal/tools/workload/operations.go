package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/content"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	listLimit = 100
	// HTTP clients that back off retry like the standard mode of the AWS SDKs, with a shorter base delay.
	maxHTTPAttemptCount = 3
	httpBackoffBase     = 50 * time.Millisecond
)

// request is one logical operation. Each attempt of it by an HTTP client is a separate operation in the history.
type request struct {
	client     *client
	bucket     *bucket
	key        string // For a listing, the key after which it starts.
	prefix     string // Of a listing.
	operation  spec.Operation
	isForeign  bool
	isReadBack bool
	rangeSeed  uint64
	intendedAt time.Time
}

// performRequest returns the bytes transferred. A definite answer, such as "not found", is not an error.
func (r *run) performRequest(ctx context.Context, call *request) (byteCount int64, err error) {
	group := call.client.group
	if group.Protocol != spec.ProtocolNative {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.workload.Timeout.Duration)
		defer cancel()
	}
	for attempt := 1; ; attempt++ {
		byteCount, err = r.attemptRequest(ctx, call)
		if code := wire.GetCode(err); code == wire.CodeOK || code == wire.CodeNotFound || code == wire.CodePreconditionFailed {
			return byteCount, nil
		}
		if !call.client.IsRetryable(err) || ctx.Err() != nil || group.Retry == spec.RetryBackoff &&
			(attempt == maxHTTPAttemptCount || clock.Sleep(ctx, clock.ComputeBackoff(attempt-1, httpBackoffBase, time.Second)) != nil) {
			return 0, err
		}
	}
}

func (r *run) attemptRequest(ctx context.Context, call *request) (byteCount int64, err error) {
	record := history.Operation{Client: call.client.id, Bucket: call.bucket.name, Key: call.key, IsForeign: call.isForeign, IsReadBack: call.isReadBack}
	switch call.operation {
	case spec.List:
		return 0, r.listObjects(ctx, call)
	case spec.Upload, spec.Overwrite:
		return r.putObject(ctx, call, record, wire.Condition{})
	case spec.Delete:
		record.Kind, record.Start = history.KindDelete, r.getTime()
		err = call.client.Delete(ctx, record.Bucket, record.Key)
		r.finishOperation(&record, err)
		return 0, err
	}
	read := record
	md5, byteCount, err := r.getObject(ctx, call, &read)
	switch {
	case call.operation != spec.Conditional:
		return byteCount, err
	case read.Outcome == history.OutcomeNotFound:
		record.Condition = history.IfAbsent
		return r.putConcurrently(ctx, call, record, wire.Condition{Kind: wire.IfAbsent})
	case err == nil && !read.IsCorrupt:
		record.Condition, record.ExpectedValue = history.IfValue, read.Value
		return r.putConcurrently(ctx, call, record, wire.Condition{Kind: wire.IfETag, ETag: object.FormatETag(md5, 0)})
	}
	return 0, err
}

func (r *run) finishOperation(record *history.Operation, err error) {
	record.End, record.Outcome = r.getTime(), history.ClassifyError(err)
	if record.Kind != history.KindGet || record.IsCorrupt || record.Outcome < history.OutcomeRefused {
		r.recorder.addOperation(record)
	}
}

func (r *run) getObject(ctx context.Context, call *request, record *history.Operation) (md5 [16]byte, byteCount int64, err error) {
	verifier := &content.Verifier{KeyHash: content.HashKey(record.Bucket, record.Key)}
	size := computeSize(&call.bucket.group.Size, verifier.KeyHash)
	var selected object.Range
	if slack := size - content.MinRangeLength; call.operation == spec.RangeGet && slack > 0 {
		selected.Offset = int64(call.rangeSeed % uint64(slack))
		selected.Length = content.MinRangeLength + int64(call.rangeSeed>>32)%(slack-selected.Offset)
	}
	verifier.Start, verifier.End = selected.Resolve(size)
	byteCount, record.Start = verifier.End-verifier.Start, r.getTime()
	md5, err = call.client.Get(ctx, record.Bucket, record.Key, selected, verifier)
	value, isIntact := verifier.GetResult()
	record.Value, record.IsCorrupt = value, err == nil && !isIntact || verifier.HasWrongBytes()
	if r.finishOperation(record, err); err != nil {
		return md5, 0, err
	}
	return md5, byteCount, nil
}

func (r *run) putObject(ctx context.Context, call *request, record history.Operation, condition wire.Condition) (int64, error) {
	keyHash := content.HashKey(record.Bucket, record.Key)
	record.Kind, record.Value = history.KindPut, rand.Uint64()|1
	body := content.Generate(keyHash, record.Value, computeSize(&call.bucket.group.Size, keyHash))
	record.Start = r.getTime()
	md5, err := call.client.Put(ctx, record.Bucket, record.Key, body, condition)
	record.Digest = computeDigest(md5)
	if r.finishOperation(&record, err); err != nil {
		return 0, err
	}
	return int64(len(body)), nil
}

// putConcurrently races the workload's competitors against a conditional put, whose result it returns.
func (r *run) putConcurrently(ctx context.Context, call *request, record history.Operation, condition wire.Condition) (int64, error) {
	var competitors sync.WaitGroup
	defer competitors.Wait()
	for range r.workload.ConditionalCompetitors {
		competitors.Go(func() { _, _ = r.putObject(ctx, call, record, condition) }) // The history has the outcome.
	}
	return r.putObject(ctx, call, record, condition)
}

func (r *run) listObjects(ctx context.Context, call *request) error {
	record := history.Listing{Client: call.client.id, Bucket: call.bucket.name, Prefix: call.prefix, StartAfter: call.key,
		Start: r.getTime(), IsPartial: r.Shard.Count > 1}
	page, err := call.client.List(ctx, record.Bucket, record.Prefix, record.StartAfter, listLimit)
	if err != nil {
		return err
	}
	record.End, record.IsTruncated, record.Items = r.getTime(), page.IsTruncated, make([]history.ListedKey, len(page.Items))
	for index, item := range page.Items {
		record.Items[index] = history.ListedKey{Key: item.Key, Digest: computeDigest(item.MD5), IsPrefix: item.IsPrefix}
	}
	r.recorder.addRecord(func(batch *history.History) { batch.Listings = append(batch.Listings, record) })
	return nil
}

// computeDigest returns 0, which matches any body, for an unknown MD5.
func computeDigest(md5 [16]byte) uint64 {
	if md5 == [16]byte{} {
		return 0
	}
	return history.ComputeDigest(md5)
}
