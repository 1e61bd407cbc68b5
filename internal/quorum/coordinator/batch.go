package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// slowReadTimeout is how long the finished reads of a batch wait for the others.
	slowReadTimeout = 200 * time.Millisecond
	// maxResolvedKeyCount bounds the keys of one batch that are read singly, and so the memory for their bodies.
	maxResolvedKeyCount = 64
)

// BatchRead is the result of one query of a batch.
type BatchRead struct {
	IsAnswered bool
	Entry      object.Entry // It may be a tombstone, or have the zero version.
	Body       []byte       // Omitted if Entry has the query's CachedVersion.

	isOverBudget bool // Earlier keys have filled the reply.
}

// ReadBatch runs R4 for many keys, with one message to a peer in the common case. A key on which the sources disagree,
// as during a write, would delay all the others. It stays unanswered unless its query has MustResolve. So does a
// key of another partition, always.
func (c *Coordinator) ReadBatch(ctx context.Context, config *routing.Config, queries []wire.BatchQuery) ([]BatchRead, error) {
	if err := checkReadRole(config, ""); err != nil {
		return nil, err
	}
	reads := make([]BatchRead, len(queries))
	answeredCount, err := c.readAgreedKeys(ctx, config, queries, reads)
	if err != nil {
		return nil, err
	}
	var unresolved []int
	for index := range reads {
		if !reads[index].IsAnswered && !reads[index].isOverBudget && (queries[index].MustResolve || len(queries) == 1) &&
			len(unresolved) < maxResolvedKeyCount && config.HoldsKey(queries[index].Key) {
			unresolved = append(unresolved, index)
		}
	}
	if len(unresolved) > 0 {
		err = c.resolveKeys(ctx, config, queries, unresolved, answeredCount > 0, reads)
	}
	return reads, err
}

// readAgreedKeys answers the queries whose local entry a quorum holds.
func (c *Coordinator) readAgreedKeys(ctx context.Context, config *routing.Config, queries []wire.BatchQuery, reads []BatchRead) (answeredCount int, err error) {
	local := c.getLocalVoter(config)
	if local == nil {
		return 0, nil
	}
	indexes, keys, versions := make([]int, 0, len(queries)), make([]string, 0, len(queries)), make([]object.Version, 0, len(queries))
	byteCount := 0
	for index, query := range queries {
		if !config.DecidesKey(query.Key) || local.FindAccepted(query.Key) != nil { // It is read before the entry (W5).
			continue
		}
		stored, err := local.GetEntry(config.Version, query.Key)
		if err == nil && stored.Version != query.CachedVersion && stored.IsLive() {
			if reads[index].isOverBudget = byteCount >= wire.MaxBatchBytes; reads[index].isOverBudget {
				continue
			}
			stored, reads[index].Body, err = local.ReadEntry(config.Version, query.Key, object.Range{})
			byteCount += len(reads[index].Body)
		}
		if err == nil && !stored.IsDamaged && !local.IsFenced(config.Version) && !mayNeedImport(config, stored.Version) {
			reads[index].Entry = stored.Entry
			indexes, keys, versions = append(indexes, index), append(keys, query.Key), append(versions, stored.Version)
		}
	}
	if len(keys) == 0 {
		return 0, nil
	}
	confirmations, err := c.Caller.ConfirmVersions(ctx, config, keys, versions)
	for position, isConfirmed := range confirmations {
		if isConfirmed {
			reads[indexes[position]].IsAnswered = true
			answeredCount++
		}
	}
	return answeredCount, err
}

// resolveKeys runs Read for the queries at indexes. It fails only if the batch then has no answer at all.
func (c *Coordinator) resolveKeys(ctx context.Context, config *routing.Config, queries []wire.BatchQuery, indexes []int, hasAnswer bool, reads []BatchRead) (err error) {
	type result struct {
		index int
		entry *object.Entry
		body  []byte
		err   error
	}
	results := make(chan result, len(indexes))
	for _, index := range indexes {
		go func() {
			entry, body, err := c.Read(ctx, config, &wire.GetRequest{Key: queries[index].Key})
			results <- result{index, entry, body, err}
		}()
	}
	var timeout <-chan time.Time
	for range indexes {
		if timeout == nil && hasAnswer {
			timeout = time.After(slowReadTimeout)
		}
		select {
		case finished := <-results:
			if err = finished.err; err == nil {
				reads[finished.index], hasAnswer = BatchRead{IsAnswered: true, Entry: *finished.entry, Body: finished.body}, true
			}
		case <-timeout:
			return nil
		}
	}
	if hasAnswer {
		return nil
	}
	return err
}
