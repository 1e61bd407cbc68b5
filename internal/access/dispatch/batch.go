package dispatch

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// BatchResult holds the verified answers to a batch of reads.
type BatchResult struct {
	Answers       []wire.BatchAnswer // Parallel to the queries.
	Bodies        [][]byte           // Parallel to the queries, and parts of one buffer.
	ConfigVersion uint64             // Of the config under which the batch was served.
}

// GetBatch reads several keys of the bucket of config in one request. Only nodes may call it, after WaitForRound.
func (d *Dispatcher) GetBatch(ctx context.Context, config *routing.Config, queries []wire.BatchQuery, isHot bool) (*BatchResult, error) {
	request, result := &wire.GetBatchRequest{Queries: queries}, new(BatchResult)
	c := &call{method: wire.MethodGetBatch, class: classRead, bucketName: config.Name, config: config, message: request,
		request: request, isInRound: true, deadline: d.computeDeadline(ctx)}
	if isHot {
		c.method = wire.MethodGetHotBatch
	}
	var reply wire.GetBatchReply
	c.decodeReply = func(header, body []byte) (err error) {
		reply = wire.GetBatchReply{}
		if _, err = reply.UnmarshalMsg(header); err == nil {
			result.Answers = reply.Answers
			result.Bodies, err = splitBatchBody(queries, reply.Answers, body)
		}
		return err
	}
	var err error
	if result.ConfigVersion, err = d.executeCall(ctx, c); err != nil {
		return nil, err
	}
	d.advancePartition(config).setRoundInterval(time.Duration(reply.RoundIntervalMicros)*time.Microsecond, time.Now())
	return result, nil
}

// splitBatchBody verifies each answer against its query, and returns the inline body of each changed entry.
func splitBatchBody(queries []wire.BatchQuery, answers []wire.BatchAnswer, body []byte) ([][]byte, error) {
	if len(answers) != len(queries) {
		return nil, fmt.Errorf("batch has %d answers, expected %d", len(answers), len(queries))
	}
	bodies := make([][]byte, len(answers))
	for index, answer := range answers {
		switch query, entry := &queries[index], answer.Entry; {
		case answer.Outcome == wire.BatchUnchanged && query.CachedVersion.IsZero():
			return nil, fmt.Errorf("key %q is reported as unchanged, but the query named no version", query.Key)
		case answer.Outcome != wire.BatchChanged:
		case entry == nil || entry.Key != query.Key:
			return nil, fmt.Errorf("answer %d lacks the entry of key %q", index, query.Key)
		case !entry.IsInline():
		case entry.Size < 0 || entry.Size > int64(len(body)):
			return nil, fmt.Errorf("key %q has %d bytes, and %d remain in the batch", query.Key, entry.Size, len(body))
		default:
			bodies[index], body = body[:entry.Size], body[entry.Size:]
			if err := verifyBody(bodies[index], entry.Size, entry.Checksum); err != nil {
				return nil, fmt.Errorf("key %q: %w", query.Key, err)
			}
		}
	}
	return bodies, nil
}
