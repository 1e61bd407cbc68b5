package adminapi

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// MoveState is the outcome of a move.
type MoveState string

// Move states.
const (
	MoveRunning   MoveState = "running"
	MoveCommitted MoveState = "committed"
	MoveAborted   MoveState = "aborted"
)

// Move is the record of one move.
type Move struct {
	From          routing.NodeID `json:"from"`
	To            routing.NodeID `json:"to"`
	State         MoveState      `json:"state"`
	RequestedAt   time.Time      `json:"requested_at"`
	ScheduledAt   time.Time      `json:"scheduled_at,omitzero"`
	EndedAt       time.Time      `json:"ended_at,omitzero"`
	AbortReason   string         `json:"abort_reason,omitempty"`
	VerifiedCount uint64         `json:"verified_count"` // Entries compared with each verified source, summed (R9).
	GapCount      uint64         `json:"gap_count"`      // Entries that verification found and the feed had missed.
	Fingerprint   string         `json:"fingerprint,omitempty"`
}

// NewMove returns the current or most recent move of config, or nil if the bucket has never moved.
func NewMove(config *routing.Config) *Move {
	record := &config.Move
	if record.From == "" {
		return nil
	}
	move := &Move{From: record.From, To: record.To, RequestedAt: DecodeTime(record.RequestedAt), EndedAt: DecodeTime(record.EndedAt),
		ScheduledAt: DecodeTime(record.ScheduledAt), AbortReason: record.AbortReason, VerifiedCount: record.VerifiedCount, GapCount: record.GapCount}
	switch {
	case config.IsMoving():
		move.State = MoveRunning
	case record.AbortReason != "":
		move.State = MoveAborted
	default:
		move.State, move.Fingerprint = MoveCommitted, fmt.Sprintf("%016x", record.Fingerprint)
	}
	return move
}

// IsSameMove reports whether both records describe one move, possibly at different stages. other may be nil.
func (m *Move) IsSameMove(other *Move) bool {
	return other != nil && m.From == other.From && m.RequestedAt.Equal(other.RequestedAt)
}

// MoveRequest replaces the source on From. Repeating it changes nothing, except that another At reschedules the move.
type MoveRequest struct {
	Name string         `json:"name"`
	From routing.NodeID `json:"from"`
	To   routing.NodeID `json:"to,omitempty"` // "" lets the cluster choose.
	At   time.Time      `json:"at,omitzero"`  // When the windows switch. Backfill starts at once.
}

// MoveBucket starts a move and returns the config whose Move describes it. That move has already committed if the
// request is a repetition. It fails with CodeConflict while a different move of the bucket is in progress.
func (c *Client) MoveBucket(ctx context.Context, request MoveRequest) (*Config, error) {
	return c.changeMove(ctx, OperationMoveBucket, request)
}

// AbortMove returns the bucket to its old set, and returns the resulting config. It does nothing if the last move was
// aborted, and otherwise fails with CodePreconditionFailed if no move is in progress.
func (c *Client) AbortMove(ctx context.Context, name string) (*Config, error) {
	return c.changeMove(ctx, OperationAbortMove, BucketRequest{Name: name})
}

// changeMove fails with CodeOutcomeUnknown if no attempt got a final answer and one may still take effect.
func (c *Client) changeMove(ctx context.Context, operation string, request any) (*Config, error) {
	config := new(Config)
	isRepeated, err := c.callWithFailover(ctx, operation, request, config)
	if err != nil {
		return nil, classifyBucketChange(isRepeated && isRetryable(wire.GetCode(err)), err)
	}
	return config, nil
}

// WaitForMove blocks until the move in started, a result of MoveBucket, has ended, and returns its record. For an
// aborted move it also returns CodeConflict. onProgress may be nil.
func (c *Client) WaitForMove(ctx context.Context, started *Config, onProgress func(*Bucket)) (*Move, error) {
	move := started.Move
	if move == nil {
		return nil, wire.NewError(wire.CodeInvalid, "version %d of bucket %s records no move", started.Version, started.Name)
	}
	err := pollUntil(ctx, "the move of bucket "+started.Name, 200*time.Millisecond, func() (bool, error) {
		if move.State != MoveRunning {
			return true, nil
		}
		bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: started.Name})
		switch {
		case err != nil:
			return false, err
		case bucket.PartitionID != started.PartitionID:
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
		if onProgress != nil {
			onProgress(bucket)
		}
		return move.State != MoveRunning, nil
	})
	if err == nil && move.State == MoveAborted {
		err = wire.NewError(wire.CodeConflict, "the move of bucket %s from %s to %s was aborted: %s", started.Name, move.From, move.To, move.AbortReason)
	}
	return move, err
}

// findSupersededMove reads the outcome of move from the history, after a later move has replaced its record.
func (c *Client) findSupersededMove(ctx context.Context, started *Config, move *Move, version uint64) (*Move, error) {
	limit := int(min(version-started.Version+16, MaxPageSize))
	bucket, err := c.ShowBucket(ctx, ShowBucketRequest{Name: started.Name, HistoryLimit: limit})
	if err != nil || bucket.HistoryError != "" {
		return move, err
	}
	for _, record := range bucket.Moves {
		if move.IsSameMove(&record) && record.State != MoveRunning {
			return &record, nil
		}
	}
	return move, wire.NewError(wire.CodeConflict, "a later config of bucket %s replaced the move from %s to %s, and the history has no record of its end",
		started.Name, move.From, move.To)
}
