package placer

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// IsScheduled reports whether config has a move that switches later than instant, in Unix nanoseconds.
func IsScheduled(config *routing.Config, instant int64) bool {
	return config.IsMoving() && !config.IsJoint() && config.Move.ScheduledAt > max(instant, config.Move.RequestedAt)
}

// replaceJoiningSource returns the successor of a rebuilding config in which destination joins instead of the source on
// nodeID. A rebuild cannot be aborted, and commits only with all its joining sources. Every quorum so far has included
// the survivor, so a new joint phase with another new set loses nothing.
func replaceJoiningSource(config *routing.Config, nodeID routing.NodeID, destination routing.Destination, now int64) *routing.Config {
	if config.FindSource(nodeID).State != routing.StateJoining {
		return nil
	}
	successor := config.CreateSuccessor()
	*successor.FindSource(nodeID) = routing.Source{ID: routing.DrawID[routing.SourceID](), NodeID: destination.NodeID,
		Incarnation: destination.Incarnation, Address: destination.Address, Zone: destination.Zone, State: routing.StateJoining, WriteFrom: now}
	if successor.JointVersion = successor.Version; successor.Move.To == nodeID {
		successor.Move.To = destination.NodeID
	}
	return successor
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
// passed. The plan does nothing if the move has switched or already has that schedule. It also clears a schedule that is due
// at now, because the destination's clock may be behind.
func PlanReschedule(move routing.MoveRecord, switchAt, now int64) func(*routing.Config) (*routing.Config, error) {
	return func(current *routing.Config) (*routing.Config, error) {
		if !isRunning(current, move) || current.IsJoint() || current.Move.ScheduledAt == switchAt || switchAt <= now && !IsScheduled(current, 0) {
			return nil, nil
		}
		rescheduled := *current
		rescheduled.Move.SetInheritsSchedule(false)
		if rescheduled.Move.ScheduledAt = switchAt; switchAt <= now {
			rescheduled.Move.ScheduledAt = min(now, move.RequestedAt) // Such a move waits for no node's clock.
		}
		return rescheduled.ExtendWindow(max(switchAt, now)), nil
	}
}
