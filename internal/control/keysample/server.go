package keysample

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// storedSampleCount keys of the maximum length fit in one frame.
	storedSampleCount = 4096
	scanPageRows      = 1024
)

// Server answers wire.MethodSampleKeys.
type Server struct {
	Meter    *Meter
	Replicas *replica.Registry
	Store    *storage.Store
}

// Register adds the handler.
func (s Server) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodSampleKeys, func(ctx context.Context, _ *rpc.Call, request *Request) (wire.Reply, error) {
		if !request.IsStored {
			return wire.Reply{Message: &Reply{Samples: s.Meter.ListSamples(request.PartitionID)}}, nil
		}
		reply, err := s.sampleObjects(ctx, request)
		return wire.Reply{Message: reply}, err
	})
}

// sampleObjects scans the index of the interval, and takes a sample whenever the objects since the last weigh enough. It
// uses at most half of a processor.
func (s Server) sampleObjects(ctx context.Context, request *Request) (*Reply, error) {
	local := s.Replicas.GetReplica(request.PartitionID)
	if local == nil || !local.HasData() || !local.IsVoter() {
		return nil, wire.NewError(wire.CodeUnknownBucket, "the node has no current copy of partition %s", request.PartitionID)
	}
	summary, objectWeight := local.GetSummary(), max(request.ObjectWeight, 1)
	sampleWeight := (float64(summary.ByteCount) + float64(summary.ObjectCount)*float64(objectWeight)) / storedSampleCount
	reply, options := new(Reply), storage.ScanOptions{Limit: scanPageRows, Interval: request.Interval}
	for weight := 0.0; ; {
		startedAt := time.Now()
		rows, isTruncated, err := s.Store.Scan(local.GetSourceID(), options)
		if err != nil {
			return nil, err
		}
		for index := range rows {
			row := &rows[index]
			reply.ObjectCount, reply.ByteCount, options.StartAfter = reply.ObjectCount+1, reply.ByteCount+row.Size, row.Key
			if weight += float64(row.Size + objectWeight); weight >= sampleWeight {
				reply.Samples, weight = append(reply.Samples, Sample{RoutingKey: request.Interval.ComputeRoutingKey(row.Key), Weight: weight}), 0
			}
		}
		// Uploads may extend the scan without end.
		if !isTruncated || len(reply.Samples) > storedSampleCount {
			return reply, nil
		}
		if err := clock.Sleep(ctx, time.Since(startedAt)); err != nil {
			return nil, err
		}
	}
}
