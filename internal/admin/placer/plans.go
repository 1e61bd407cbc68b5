package placer

import (
	"github.com/reelhouse/reelstore/internal/routing"
)

// IsScheduled reports whether config has a move that switches later than instant, in Unix nanoseconds.
func IsScheduled(config *routing.Config, instant int64) bool {
	return config.IsMoving() && !config.IsJoint() && config.Move.ScheduledAt > max(instant, config.Move.RequestedAt)
}

// isRunning reports whether move is in progress in config.
func isRunning(config *routing.Config, move routing.MoveRecord) bool {
	return config.IsMoving() && config.Move.From == move.From && config.Move.To == move.To && config.Move.RequestedAt == move.RequestedAt
}

// PlanAbort returns a plan for Reconfigurer.Propose that aborts move if it is still in progress.
func PlanAbort(move routing.MoveRecord, reason string, now int64) func(*routing.Config) (*routing.Config, error) {
	return func(current *routing.Config) (*routing.Config, error) {
		if !isRunning(current, move) {
			return nil, nil
		}
		return current.AbortMove(reason, now)
	}
}

// PlanReschedule returns a plan for Reconfigurer.Propose that makes move switch at switchAt, or at once if that has
// passed. The plan does nothing if the move has switched or already has that schedule.
func PlanReschedule(move routing.MoveRecord, switchAt, now int64) func(*routing.Config) (*routing.Config, error) {
	return func(current *routing.Config) (*routing.Config, error) {
		if !isRunning(current, move) || current.IsJoint() || current.Move.ScheduledAt == switchAt || switchAt <= now && !IsScheduled(current, now) {
			return nil, nil
		}
		rescheduled := *current
		rescheduled.Move.ScheduledAt = max(switchAt, now)
		return rescheduled.ExtendWindow(rescheduled.Move.ScheduledAt), nil
	}
}
