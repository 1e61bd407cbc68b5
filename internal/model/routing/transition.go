package routing

import (
	"errors"
	"fmt"
	"slices"
)

// Each transition returns the successor of its receiver, which Paxos may then choose (R2). Times are Unix nanoseconds.

// ErrMoveInProgress is returned by StartMove while another move of the bucket has not ended.
var ErrMoveInProgress = errors.New("another move is in progress")

// Destination identifies the node that receives a new source.
type Destination struct {
	NodeID      NodeID
	Incarnation Incarnation
	Address     string
	Zone        string
	Cell        CellID `json:",omitempty"` // Set by placement. It is 0 in a node's record.
}

func (d Destination) createSource(state State, writeFrom int64) Source {
	return Source{ID: DrawID[SourceID](), NodeID: d.NodeID, Incarnation: d.Incarnation, Address: d.Address,
		Zone: d.Zone, Cell: d.Cell, State: state, WriteFrom: writeFrom}
}

// NewConfig returns the first config of a bucket. version is 1 unless the name was used before (R13).
func NewConfig(partitionID PartitionID, name string, version uint64, destinations []Destination, now int64) (*Config, error) {
	config := &Config{PartitionID: partitionID, Name: name, Version: version, FirstVersion: version, Epoch: firstEpoch, Settings: Settings{CreatedAt: now}}
	for _, destination := range destinations {
		config.Sources = append(config.Sources, destination.createSource(StateActive, now))
	}
	return config, config.Validate()
}

// CreateSuccessor returns a modifiable copy of c with the next version.
func (c *Config) CreateSuccessor() *Config {
	successor := *c
	successor.Version++
	successor.Sources = slices.Clone(c.Sources)
	return &successor
}

// StartMove lists destination as a pending source whose window opens at openAt, when that of the source on from closes.
func (c *Config) StartMove(from NodeID, destination Destination, openAt, now int64) (*Config, error) {
	switch {
	case c.Status != StatusOpen:
		return nil, fmt.Errorf("bucket %s is %s", c.Name, c.Status)
	case c.IsMoving():
		return nil, fmt.Errorf("bucket %s: %w, from %s to %s", c.Name, ErrMoveInProgress, c.Move.From, c.Move.To)
	case c.IsSplitting():
		return nil, fmt.Errorf("bucket %s: %w, at %q", c.Name, ErrSplitInProgress, c.Split.Point)
	case c.FindSource(from) == nil:
		return nil, fmt.Errorf("bucket %s has no source on node %s", c.Name, from)
	case c.FindSource(destination.NodeID) != nil:
		return nil, fmt.Errorf("bucket %s already has a source on node %s", c.Name, destination.NodeID)
	}
	successor := c.CreateSuccessor()
	outgoing, incoming := successor.FindSource(from), destination.createSource(StatePending, max(openAt, now))
	outgoing.WriteUntil, incoming.Replaces = incoming.WriteFrom, outgoing.ID
	successor.Sources = append(successor.Sources, incoming)
	successor.Move = MoveRecord{From: from, To: destination.NodeID, RequestedAt: now, ScheduledAt: incoming.WriteFrom}
	return successor, nil
}

// ExtendWindow keeps clients on the outgoing source until openAt, because backfill is late. The move may still switch
// at any time after Move.ScheduledAt.
func (c *Config) ExtendWindow(openAt int64) *Config {
	return c.switchWindows(openAt, StatePending, StateActive)
}

// EnterJoint makes the pending sources joining and the sources that they replace leaving, and stamps the actual time.
func (c *Config) EnterJoint(now int64) *Config {
	successor := c.switchWindows(now, StateJoining, StateLeaving)
	successor.JointVersion = successor.Version
	return successor
}

func (c *Config) switchWindows(switchAt int64, incomingState, outgoingState State) *Config {
	successor := c.CreateSuccessor()
	for index := range c.SelectStates(StatePending).All() {
		incoming := &successor.Sources[index]
		incoming.State, incoming.WriteFrom = incomingState, max(switchAt, c.Move.ScheduledAt)
		for outgoingIndex := range c.SelectSources(func(source *Source) bool { return source.ID == incoming.Replaces }).All() {
			outgoing := &successor.Sources[outgoingIndex]
			outgoing.State, outgoing.WriteUntil = outgoingState, incoming.WriteFrom
		}
	}
	return successor
}

// CommitMove makes the new set the only set. The caller must have established R9.
func (c *Config) CommitMove(record MoveRecord) *Config {
	return c.endMove(c.GetNewSet(), record).inheritUnread(c)
}

// AbortMove makes the old set the only set.
func (c *Config) AbortMove(reason string, now int64) (*Config, error) {
	if !c.IsMoving() {
		return nil, fmt.Errorf("bucket %s is not moving", c.Name)
	}
	if c.GetOldSet().Count() < CopyCount {
		return nil, fmt.Errorf("bucket %s is being rebuilt from one copy, which cannot be aborted", c.Name)
	}
	record := c.Move
	record.SetInheritsSchedule(false)
	record.EndedAt, record.AbortReason = now, reason
	return c.endMove(c.GetOldSet(), record), nil
}

func (c *Config) endMove(remaining Set, record MoveRecord) *Config {
	successor := c.CreateSuccessor()
	successor.Sources, successor.JointVersion, successor.Move = nil, 0, record
	for index := range remaining.All() {
		source := c.Sources[index]
		source.State, source.WriteUntil, source.Replaces = StateActive, 0, 0
		successor.Sources = append(successor.Sources, source)
	}
	return successor
}

// forcedVersionGap separates a forced config from any version that the unreachable sources may have chosen.
const forcedVersionGap = 1_000_000

// ForceRebuild returns a joint config that rebuilds the bucket from survivor alone. It is installed without Paxos,
// and only on an operator's command. It drops a split in progress, so the caller must have applied IncludeChild if that has committed.
func (c *Config) ForceRebuild(survivor Destination, destinations []Destination, now int64) (*Config, error) {
	existing := c.FindSource(survivor.NodeID)
	if existing == nil {
		return nil, fmt.Errorf("bucket %s has no source on node %s", c.Name, survivor.NodeID)
	}
	successor := c.createForcedSuccessor(now)
	if successor.JointVersion = successor.Version; c.IsRoot() {
		successor.Status, successor.StateVersion = StatusOpen, successor.Version
	}
	if c.IsSplitting() {
		successor.Split = nil
	}
	successor.Sources = []Source{survivor.createSource(StateActive, existing.WriteFrom)}
	successor.Sources[0].ID = existing.ID
	successor.Move = MoveRecord{From: survivor.NodeID, RequestedAt: now}
	for _, destination := range destinations {
		successor.Sources = append(successor.Sources, destination.createSource(StateJoining, now))
		successor.Move.To = destination.NodeID
	}
	return successor, successor.Validate()
}
