package placer

import (
	"cmp"
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A pass plans from this node's copy of the directory, which may lack a command that another node has served. Such a
// command writes its record and then reads the configs. A pass reads the records again before and after it changes configs.

const unconfirmedReason = "the system bucket does not answer, so the placer cannot rule out a cancellation"

// passCommands holds the operators' records from which a pass has planned.
type passCommands struct {
	*Placer
	decisions *pass
	nodes     map[routing.NodeID]*directory.NodeRecord
	executed  *rebalance // May be nil.
}

// proposeConfirmedActions proposes the actions of decisions whose commands still hold. isRefreshed reports that the
// directory was refreshed after the snapshot of decisions.
func (p *Placer) proposeConfirmedActions(ctx context.Context, decisions *pass, executed *rebalance, isRefreshed bool) error {
	if len(decisions.actions) == 0 {
		return nil
	}
	commands := passCommands{p, decisions, map[routing.NodeID]*directory.NodeRecord{}, executed}
	for _, record := range decisions.Nodes {
		commands.nodes[record.NodeID] = record
	}
	isRefreshed = isRefreshed || p.refreshDirectory(ctx)
	configs := indexConfigs(decisions.Configs)
	var confirmed []action
	for _, planned := range decisions.actions {
		if !isRefreshed && !commands.isRepair(planned) {
			p.mutex.Lock()
			p.waitReasons[planned.nodeID] = unconfirmedReason
			p.mutex.Unlock()
		} else if commands.isCurrent(planned) {
			confirmed = append(confirmed, commands.guardAction(ctx, planned, configs[planned.partitionID].Version))
		}
	}
	err := p.proposeActions(ctx, confirmed)
	isCancellable := func(started action) bool { return started.planned != nil || commands.isDrain(started) }
	if slices.ContainsFunc(confirmed, isCancellable) && p.refreshDirectory(ctx) {
		err = cmp.Or(p.proposeActions(ctx, commands.planCorrections(confirmed)), err)
	}
	return err
}

func (c passCommands) isDrain(planned action) bool {
	reason, isEvacuated := c.decisions.evacuations[planned.nodeID]
	return isEvacuated && !reason.isRepair()
}

func (c passCommands) isRepair(planned action) bool {
	return planned.nodeID != "" && !c.isDrain(planned)
}

// isCurrent reports whether this node's copy of the directory still holds the records that planned follows.
func (c passCommands) isCurrent(planned action) bool {
	switch {
	case c.GetLimits() != c.decisions.limits:
		return false
	case planned.splitRecord != nil:
		return c.isUnchanged(planned.splitRecord)
	case planned.planned != nil:
		record, isFound := c.options.Rebalances.Get(singletonID)
		return isFound && *record == c.executed.record
	case c.isDrain(planned):
		record, isFound := c.options.Nodes.Get(string(planned.nodeID))
		return isFound && record.IsDraining && record.DrainAt == c.nodes[planned.nodeID].DrainAt
	}
	return true
}

// guardAction makes planned read its records again at a version after plannedVersion, which may be that of a cancellation.
func (c passCommands) guardAction(ctx context.Context, planned action, plannedVersion uint64) action {
	guarded := planned
	guarded.plan = func(current *routing.Config) (*routing.Config, error) {
		successor, err := planned.plan(current)
		if successor != nil && current.Version != plannedVersion && !c.isRepair(planned) && (!c.refreshDirectory(ctx) || !c.isCurrent(planned)) {
			return nil, nil
		}
		return successor, err
	}
	return guarded
}

// planCorrections applies the commands that have overlapped the proposals of started to the moves that those have begun.
func (c passCommands) planCorrections(started []action) (corrections []action) {
	if started = slices.DeleteFunc(started, c.isCurrent); len(started) == 0 {
		return nil
	}
	snapshot := c.TakeSnapshot()
	configs := indexConfigs(snapshot.Configs)
	for _, outdated := range started {
		switch config := configs[outdated.partitionID]; {
		case config == nil || config.Move.RequestedAt != c.decisions.Now.UnixNano():
		case outdated.planned != nil:
			record, _ := c.options.Rebalances.Get(singletonID)
			corrections = append(corrections, planRebalanceChange(config, record, snapshot.Now.UnixNano())...)
		case c.isDrain(outdated):
			if record, isFound := c.options.Nodes.Get(string(outdated.nodeID)); isFound {
				corrections = append(corrections, planDrainChange(snapshot, config, c.nodes[outdated.nodeID], record)...)
			}
		}
	}
	return corrections
}
