package routing

import (
	"errors"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// ErrSplitInProgress is returned by StartMove and StartSplit while a split of the partition excludes them.
var ErrSplitInProgress = errors.New("a split is in progress")

// GetSplitStep returns SplitNone unless a split has started and has neither settled nor been aborted.
func (c *Config) GetSplitStep() SplitStep {
	if c.Split == nil {
		return SplitNone
	}
	return c.Split.Step
}

// IsSplitting reports whether a split has started and has neither committed nor been aborted.
func (c *Config) IsSplitting() bool {
	return c.GetSplitStep() == SplitPending || c.GetSplitStep() == SplitJoint
}

// GetCarriedChild returns the child's first config, from the commit of a split until it has settled, and otherwise nil.
func (c *Config) GetCarriedChild() *Config {
	if c.GetSplitStep() != SplitCommitted {
		return nil
	}
	return c.Split.Child
}

// HasChild reports whether the config names or carries the child childID (R14).
func (c *Config) HasChild(childID PartitionID) bool {
	return c.GetSplitStep() != SplitNone && c.Split.ChildID == childID
}

// GetChildView returns the view of the split in progress, or nil. The view describes the split as a move of the child's
// interval from the parent's sources to the child's, so the rules for quorums, syncs and commits apply to it unchanged.
// It has the child's ID and the parent's version. It is never chosen and has no successor.
func (c *Config) GetChildView() *Config {
	if !c.IsSplitting() {
		return nil
	}
	view, parentState, childState := c.createChild(), StateActive, StatePending
	if c.Split.Step == SplitJoint {
		view.JointVersion, parentState, childState = c.Version, StateLeaving, StateJoining
	}
	view.Parent, view.Sources = c, slices.Concat(c.Sources, c.Split.Sources)
	for index := range view.Sources {
		if view.Sources[index].State = childState; index < len(c.Sources) {
			view.Sources[index].State = parentState
		}
	}
	return view
}

// createChild returns the child's config at the version of c.
func (c *Config) createChild() *Config {
	return &Config{PartitionID: c.Split.ChildID, RootID: c.GetBucketID(), Name: c.Name, Version: c.Version, FirstVersion: c.FirstVersion,
		Status: c.Status, Settings: c.Settings, StateVersion: c.StateVersion, Sources: c.Split.Sources, Epoch: c.Epoch,
		Interval: Interval{Start: c.Split.Point, End: c.Interval.End, IsHashed: c.Interval.IsHashed}}
}

// IsView reports whether c is a result of GetChildView.
func (c *Config) IsView() bool { return c.Parent != nil }

// GetChosen returns the config from which c was derived if it is a view, and otherwise c.
func (c *Config) GetChosen() *Config {
	if c.IsView() {
		return c.Parent
	}
	return c
}

// HoldsKey reports whether the sources of the config store a key. Keys that are not routed stay out of a split (R15).
func (c *Config) HoldsKey(key string) bool {
	if c.IsView() {
		if _, isRouted := object.GetObjectKey(key); !isRouted {
			return false
		}
	}
	return c.Interval.ContainsKey(key)
}

// FindOwner returns the config or its carried child, whichever covers routingKey, or nil.
func (c *Config) FindOwner(routingKey string) *Config {
	if c.Interval.Contains(routingKey) {
		return c
	}
	if child := c.GetCarriedChild(); child != nil && child.Interval.Contains(routingKey) {
		return child
	}
	return nil
}

func (c *Config) isJointAt(routingKey string) bool {
	return c.GetSplitStep() == SplitJoint && routingKey >= c.Split.Point
}

// SelectQuorums returns the config whose quorums decide routingKey, which c covers: c or, in a joint split, its view.
func (c *Config) SelectQuorums(routingKey string) *Config {
	if c.isJointAt(routingKey) {
		return c.GetChildView()
	}
	return c
}

// DecidesKey reports whether the quorums of the config itself decide a stored key.
func (c *Config) DecidesKey(key string) bool {
	if c.Interval.IsWhole() && c.Split == nil {
		return true
	}
	routingKey := c.Interval.ComputeRoutingKey(key)
	return !c.IsView() && c.Interval.Contains(routingKey) && !c.isJointAt(routingKey)
}

// GetIntervalFrom returns the routing keys from routingKey on that the quorums of one config decide (R16).
func (c *Config) GetIntervalFrom(routingKey string) Interval {
	interval := Interval{Start: routingKey, End: c.Interval.End, IsHashed: c.Interval.IsHashed}
	if c.GetSplitStep() == SplitJoint && routingKey < c.Split.Point {
		interval.End = c.Split.Point
	}
	return interval
}

// StartSplit starts to move the keys from point on to a new child on destinations.
func (c *Config) StartSplit(point string, destinations []Destination, now int64) (*Config, error) {
	switch {
	case c.PartitionID == SystemBucketID:
		return nil, errors.New("the system bucket cannot be split")
	case c.Status != StatusOpen:
		return nil, fmt.Errorf("bucket %s is %s", c.Name, c.Status)
	case c.IsMoving():
		return nil, fmt.Errorf("bucket %s: %w, from %s to %s", c.Name, ErrMoveInProgress, c.Move.From, c.Move.To)
	case c.GetSplitStep() != SplitNone:
		return nil, fmt.Errorf("bucket %s: %w, at %q", c.Name, ErrSplitInProgress, c.Split.Point)
	}
	successor := c.CreateSuccessor()
	successor.Split = &Split{Step: SplitPending, Point: point, ChildID: DrawID[PartitionID](), Record: MoveRecord{RequestedAt: now}}
	for _, destination := range destinations {
		successor.Split.Sources = append(successor.Split.Sources, destination.createSource(StateActive, now))
	}
	return successor, successor.Validate()
}

func (c *Config) changeSplitStep(step SplitStep) *Config {
	successor := c.CreateSuccessor()
	successor.Split = new(*c.Split)
	if successor.Split.Step = step; step == SplitNone {
		successor.Split.Sources, successor.Split.Child = nil, nil
	}
	return successor
}

// EnterJointSplit makes the child's sources voters for its interval. The caller must have established that all have synced,
// and that the directory has recorded the split.
func (c *Config) EnterJointSplit() *Config { return c.changeSplitStep(SplitJoint) }

// CommitSplit hands the interval to the child (R14). The caller must have established R9 for the view of c.
func (c *Config) CommitSplit(record MoveRecord) (*Config, error) {
	if c.Status != StatusOpen {
		return nil, fmt.Errorf("bucket %s is %s", c.Name, c.Status)
	}
	successor := c.changeSplitStep(SplitCommitted)
	child := successor.createChild().inheritUnread(c)
	successor.Interval.End = c.Split.Point
	successor.Split.Child, successor.Split.Sources, successor.Split.Record = child, nil, record
	return successor, nil
}

// IncludeChild returns c as it would be had it known that its split committed, which child proves. The result is no
// successor, and is only the base of ForceRebuild.
func (c *Config) IncludeChild(child *Config) *Config {
	committed := c.changeSplitStep(SplitCommitted)
	committed.Interval.End, committed.Split.Child, committed.Split.Sources = c.Split.Point, child, nil
	return committed
}

// SettleSplit omits the child. The caller must have established that the child and the directory have its config.
func (c *Config) SettleSplit() *Config { return c.changeSplitStep(SplitNone) }

// AbortSplit ends a split that has not committed.
func (c *Config) AbortSplit(reason string, now int64) (*Config, error) {
	if !c.IsSplitting() {
		return nil, fmt.Errorf("bucket %s is not splitting", c.Name)
	}
	successor := c.changeSplitStep(SplitNone)
	successor.Split.Record.EndedAt, successor.Split.Record.AbortReason = now, reason
	return successor, nil
}

func (c *Config) validateSplit() error {
	if child := c.GetCarriedChild(); child != nil {
		return child.Validate()
	} else if c.GetSplitStep() > SplitJoint {
		return fmt.Errorf("config %s has an invalid split step, or lacks its child", c)
	} else if !c.IsSplitting() {
		return nil
	}
	if len(c.Split.Sources) != CopyCount || c.IsMoving() {
		return fmt.Errorf("config %s splits during a move, or to other than %d sources", c, CopyCount)
	}
	if err := c.Interval.ValidateSplitPoint(c.Split.Point); err != nil {
		return err
	}
	return c.GetChildView().Validate()
}

func (s *Split) isEqual(other *Split) bool {
	if s == nil || other == nil {
		return s == other
	}
	return s.Step == other.Step && s.Point == other.Point && s.ChildID == other.ChildID && s.Record == other.Record &&
		slices.Equal(s.Sources, other.Sources) && s.Child.IsEqual(other.Child)
}
