package adminapi

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const movePollInterval = 200 * time.Millisecond

// MoveState is the outcome of a move or a split.
type MoveState string

// Move states.
const (
	MoveRunning   MoveState = "running"
	MoveCommitted MoveState = "committed"
	MoveAborted   MoveState = "aborted"
)

// Transfer is what the records of a move and of a split have in common.
type Transfer struct {
	State         MoveState `json:"state"`
	RequestedAt   time.Time `json:"requested_at"`
	ScheduledAt   time.Time `json:"scheduled_at,omitzero"`
	EndedAt       time.Time `json:"ended_at,omitzero"`
	AbortReason   string    `json:"abort_reason,omitempty"`
	VerifiedCount uint64    `json:"verified_count"` // Entries compared with each verified source, summed (R9).
	GapCount      uint64    `json:"gap_count"`      // Entries that verification found and the feed had missed.
	Fingerprint   string    `json:"fingerprint,omitempty"`
}

func newTransfer(record *routing.MoveRecord, isRunning bool) Transfer {
	transfer := Transfer{RequestedAt: DecodeTime(record.RequestedAt), EndedAt: DecodeTime(record.EndedAt), ScheduledAt: DecodeTime(record.ScheduledAt),
		AbortReason: record.AbortReason, VerifiedCount: record.VerifiedCount, GapCount: record.GapCount}
	switch {
	case isRunning:
		transfer.State = MoveRunning
	case record.AbortReason != "":
		transfer.State = MoveAborted
	default:
		transfer.State, transfer.Fingerprint = MoveCommitted, fmt.Sprintf("%016x", record.Fingerprint)
	}
	return transfer
}

// Move is the record of one move.
type Move struct {
	From routing.NodeID `json:"from"`
	To   routing.NodeID `json:"to"`
	Transfer
}

// NewMove returns the current or most recent move of config, or nil if the partition has never moved.
func NewMove(config *routing.Config) *Move {
	if config.Move.From == "" {
		return nil
	}
	return &Move{From: config.Move.From, To: config.Move.To, Transfer: newTransfer(&config.Move, config.IsMoving())}
}

// IsSameMove reports whether both records describe one move, possibly at different stages. other may be nil.
func (m *Move) IsSameMove(other *Move) bool {
	return other != nil && m.From == other.From && m.RequestedAt.Equal(other.RequestedAt)
}

// MoveRequest replaces the source on From in each partition that has one.
// Repeating it changes nothing, except that another At reschedules the move.
type MoveRequest struct {
	Name string         `json:"name"`
	From routing.NodeID `json:"from"`
	To   routing.NodeID `json:"to,omitempty"` // "" lets the cluster choose.
	At   time.Time      `json:"at,omitzero"`  // When the windows switch. Backfill starts at once.
	// Intervals, unless it is empty, restricts the request to the partitions that start in one of them.
	Intervals []routing.Interval `json:"intervals,omitempty"`
	// PartitionID, unless it is 0, restricts the request to that partition. It then waits for no poll of the others' sources.
	PartitionID routing.PartitionID `json:"partition_id,omitempty,string"`
	// OnWait, unless it is nil, receives the reason while Client.MoveBucket waits for a split.
	OnWait func(reason string) `json:"-"`
}

// MoveReply answers a MoveRequest.
type MoveReply struct {
	Change
	Splitting []routing.Interval `json:"splitting,omitempty"` // The partitions whose move must wait for a split.
}

// MoveBucket starts the moves and returns the configs whose Move describes them. They have already committed if the
// request is a repetition. It waits for the partitions that are splitting, after it has started the other moves. It
// fails with CodeConflict while a different move of such a partition is in progress.
func (c *Client) MoveBucket(ctx context.Context, request MoveRequest) (*Change, error) {
	started := new(Change)
	for {
		reply, err := callOperation[MoveReply](ctx, c, OperationMoveBucket, request)
		if err != nil {
			return nil, err
		}
		if started.addPartitions(reply.Partitions...); len(reply.Splitting) == 0 {
			break
		}
		if request.Intervals = reply.Splitting; request.OnWait != nil {
			request.OnWait(DescribePartition(request.Name, reply.Splitting[0]) + " is splitting")
		}
		if err := clock.Sleep(ctx, movePollInterval); err != nil {
			return nil, wire.NewError(wire.CodeOutcomeUnknown, "stopped waiting for a split of bucket %s; %d moves have started: %v", request.Name, len(started.Partitions), err)
		}
	}
	if len(started.Partitions) == 0 {
		return nil, wire.NewError(wire.CodePreconditionFailed, "no partition of bucket %s has a source on node %q any more", request.Name, request.From)
	}
	return started, nil
}

// AbortMove returns each partition that is moving or splitting to its old set, cancels the requested splits, and returns
// the configs whose last move or split is aborted. It fails with CodePreconditionFailed if there is nothing of the kind.
func (c *Client) AbortMove(ctx context.Context, name string) (*Change, error) {
	return callOperation[Change](ctx, c, OperationAbortMove, BucketRequest{Name: name})
}

// WaitForMove blocks until the moves in started have ended, and returns the record of the first. If one was aborted, it
// returns that record and CodeConflict. It updates the records in started.Partitions. onProgress, which may be nil,
// receives the partition that it waits for and the number of those before it.
func (c *Client) WaitForMove(ctx context.Context, started *Change, onProgress func(partition *Partition, endedCount int)) (*Move, error) {
	for index := range started.Partitions {
		move, err := c.waitForPartition(ctx, &started.Partitions[index], func(partition *Partition) {
			if onProgress != nil {
				onProgress(partition, index)
			}
		})
		if err != nil {
			return move, err
		}
		started.Partitions[index].Move = move
	}
	for _, config := range started.Partitions {
		if move := config.Move; move.State == MoveAborted {
			return move, wire.NewError(wire.CodeConflict, "the move of %s from %s to %s was aborted: %s", config.Describe(), move.From, move.To, move.AbortReason)
		}
	}
	return started.Partitions[0].Move, nil
}

func (c *Client) waitForPartition(ctx context.Context, started *Config, onProgress func(*Partition)) (*Move, error) {
	move := started.Move
	if move == nil {
		return nil, wire.NewError(wire.CodeInvalid, "version %d of %s records no move", started.Version, started.Describe())
	}
	err := pollUntil(ctx, "the move of "+started.Describe(), movePollInterval, func() (bool, error) {
		if move.State != MoveRunning {
			return true, nil
		}
		bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: started.Name, StartAt: started.Start, PartitionLimit: 1})
		switch {
		case err != nil:
			return false, err
		case bucket.BucketID != started.BucketID:
			return false, wire.NewError(wire.CodeNoSuchBucket, "bucket %s was deleted during the move", started.Name)
		case bucket.Version < started.Version:
			return false, nil
		case move.IsSameMove(bucket.Move):
			move = bucket.Move
		default:
			if move, err = c.findSupersededMove(ctx, started, move, bucket.Version); err != nil {
				return false, err
			}
		}
		onProgress(&bucket.Partition)
		return move.State != MoveRunning, nil
	})
	return move, err
}

// findSupersededMove reads the outcome of move from the history, after a later move has replaced its record.
func (c *Client) findSupersededMove(ctx context.Context, started *Config, move *Move, version uint64) (*Move, error) {
	limit := int(min(version-started.Version+16, MaxPageSize))
	bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: started.Name, StartAt: started.Start, PartitionLimit: 1, HistoryLimit: limit})
	if err != nil || bucket.HistoryError != "" {
		return move, err
	}
	for _, record := range bucket.Moves {
		if move.IsSameMove(&record) && record.State != MoveRunning {
			return &record, nil
		}
	}
	return move, wire.NewError(wire.CodeConflict, "a later config of %s replaced the move from %s to %s, and the history has no record of its end",
		started.Describe(), move.From, move.To)
}
