package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// GetHealth returns the health of a bucket.
func (v View) GetHealth(config *routing.Config) adminapi.Health {
	switch voters := v.SelectServing(config); {
	case !config.HasQuorum(voters) || config.Status == routing.StatusSealed || v.isSplitBlocked(config):
		return adminapi.HealthWaiting
	case voters != config.GetMembers() || v.SelectLagging(config) != 0 || v.selectDamaged(config) != 0:
		return adminapi.HealthDegraded
	case config.IsMoving() || config.IsSplitting():
		return adminapi.HealthMoving
	}
	return adminapi.HealthOK
}

// DiagnoseBucket returns the condition of a bucket: its health and load, what it waits for, and which command ends the wait.
// now is the wall-clock time.
func (v View) DiagnoseBucket(config *routing.Config, now time.Time, deadTimeout time.Duration) adminapi.Condition {
	voters, load := v.SelectServing(config), v.GetLoad(config)
	condition := adminapi.Condition{Health: v.GetHealth(config), ObjectCount: load.ObjectCount, ByteCount: load.ByteCount,
		RequestRate: load.RequestRate, StaleShare: load.GetStaleShare(), IsCountUnknown: v.IsCountUnknown(config)}
	var reasons []string
	for index := range (config.GetMembers() &^ voters).All() {
		reasons = append(reasons, v.describeNonVoter(config, &config.Sources[index]))
	}
	for _, nodeID := range listNodeIDs(config, v.selectDamaged(config)) {
		reasons = append(reasons, nodeID+" has damaged data that no peer has replaced; see its log")
	}
	var stalled routing.Set
	for index := range v.SelectLagging(config).All() {
		reasons = append(reasons, fmt.Sprintf("%s %s", config.Sources[index].NodeID, v.DescribeLag(config, index)))
		if !v.GetLag(config, index).IsCatchingUp {
			stalled |= routing.NewSet(index)
		}
	}
	down := v.SelectDown(config) & config.GetOldSet()
	switch {
	case !config.HasQuorum(voters) && config.HasQuorum(voters|v.selectFenced(config)):
		reasons = append(reasons, "start or drain the survivor of that recovery")
	case !config.HasQuorum(voters):
		recoveryStep, command := v.findRecoveryStep(config, v.SelectVoters(config))
		reasons, condition.Command = append(reasons, recoveryStep), command
	case config.Status == routing.StatusSealed:
		reasons = append(reasons, "a deletion has sealed the bucket and has not finished")
		condition.Command = "reelstore bucket delete " + config.Name
	case down != 0 && !config.IsMoving():
		nodeID := listNodeIDs(config, down)[0]
		reasons = append(reasons, fmt.Sprintf("a source is replaced once its node has been down for %s and another node can take it", deadTimeout))
		condition.Command = fmt.Sprintf("reelstore bucket move %s --from %s", config.Name, nodeID)
	case stalled != 0 && !config.IsMoving():
		reasons = append(reasons, "a copy that does not catch up is replaced if another node has room for it")
		condition.Command = fmt.Sprintf("reelstore bucket move %s --from %s", config.Name, listNodeIDs(config, stalled)[0])
	}
	if config.IsMoving() {
		incoming := v.GetIncomingCopy(config)
		reasons = append(reasons, v.describeMove(config, &incoming, now))
		condition.MoveShare = computeMoveShare(&incoming, load)
		if condition.Command == "" && v.GetNode(config.Move.To).IsDown() && config.GetOldSet().Count() >= routing.CopyCount {
			condition.Command = "reelstore bucket abort-move " + config.Name
		}
	}
	if child := config.GetChildView(); child != nil {
		reasons = append(reasons, v.describeSplit(config))
		if config.HasQuorum(voters) && (v.isSplitBlocked(config) || v.SelectDown(child) != 0) {
			condition.Command = "reelstore bucket abort-move " + config.Name
		}
	}
	condition.Reason = strings.Join(reasons, "; ")
	return condition
}

func (v View) selectFenced(config *routing.Config) routing.Set {
	return config.SelectSources(func(source *routing.Source) bool {
		node := v.GetNode(source.NodeID)
		return !config.IsRoot() && !node.IsDown() && node.Copies[config.PartitionID].Phase == wire.PhaseFenced
	})
}

func (v View) selectDamaged(config *routing.Config) routing.Set {
	return config.GetMembers() & config.SelectSources(func(source *routing.Source) bool {
		return v.GetNode(source.NodeID).Copies[config.PartitionID].HasUnrepairedDamage
	})
}

// IsCountUnknown reports whether a source of config is down, and none has reported a copy.
func (v View) IsCountUnknown(config *routing.Config) bool {
	for index := range config.GetOldSet().All() {
		if _, hasCopy := v.GetNode(config.Sources[index].NodeID).Copies[config.PartitionID]; hasCopy {
			return false
		}
	}
	return v.SelectDown(config) != 0
}

// computeMoveShare returns the fraction of load that incoming holds, which is above 0. The chunks of an object arrive
// before its entry, so unreferenced bytes count. They may also be garbage, so only the entries complete the share.
func computeMoveShare(incoming *CopyReport, load Load) float64 {
	const maxIncompleteShare = 0.99
	if incoming.ObjectCount >= load.ObjectCount && incoming.ByteCount >= load.ByteCount {
		return 1
	}
	copied := Load{ObjectCount: incoming.ObjectCount, ByteCount: incoming.ByteCount + incoming.UnreferencedBytes}
	return min(float64(copied.EstimateDiskBytes()+1)/float64(load.EstimateObjectBytes()+1), maxIncompleteShare)
}

func (v View) describeNonVoter(config *routing.Config, source *routing.Source) string {
	node := v.GetNode(source.NodeID)
	report, hasCopy := node.Copies[config.PartitionID]
	var description string
	switch {
	case node.IsDown():
		return fmt.Sprintf("%s is down", source.NodeID)
	case report.IsLost && report.IsConfirmable:
		description = fmt.Sprintf("%s runs on a copy of its data directory, which may be a backup", source.NodeID)
	case report.IsLost || source.IsLost || !hasCopy:
		description = fmt.Sprintf("%s lost its disk and has not recovered", source.NodeID)
	case source.IsRecovering:
		description = fmt.Sprintf("%s is recovering", source.NodeID)
	case node.hasMovedFrom(source):
		description = fmt.Sprintf("%s is at %s, and the config still lists it at %s", source.NodeID, node.Report.Address, source.Address)
	case report.Phase == wire.PhaseFenced:
		description = fmt.Sprintf("%s is fenced by a forced recovery", source.NodeID)
	default:
		description = fmt.Sprintf("%s has restarted, and must sync from its peers before it votes", source.NodeID)
	}
	if report.WaitReason != "" {
		description += " (" + report.WaitReason + ")"
	}
	return description
}

// findRecoveryStep tells what gives a quorum back to a bucket that has none, and the command for it if there is one.
func (v View) findRecoveryStep(config *routing.Config, voters routing.Set) (recoveryStep, command string) {
	members, down := config.GetOldSet(), v.SelectDown(config)
	var lost, copied, confirmed, fenced routing.Set
	for index := range (config.GetMembers() &^ down &^ voters).All() {
		report, hasCopy := v.GetNode(config.Sources[index].NodeID).Copies[config.PartitionID]
		if report.IsLost && report.IsConfirmable {
			copied |= routing.NewSet(index)
		} else if !hasCopy || report.IsLost || config.Sources[index].IsLost {
			lost |= routing.NewSet(index)
		} else if report.IsFenced && config.IsVoter(index, routing.Standing{Incarnation: v.GetNode(config.Sources[index].NodeID).Report.Incarnation}) {
			confirmed, fenced = confirmed|routing.NewSet(index), fenced|routing.NewSet(index) // It is an acceptor without a confirmation.
		} else if report.IsConfirmed {
			confirmed |= routing.NewSet(index)
		}
	}
	if config.IsRebuilding() && members&(down|lost|copied) == 0 { // The survivor is intact, so the new set decides whether its sources recover (R11).
		members = config.GetNewSet()
	}
	lost &= members
	intact, start := members&^down&^lost, "start "+strings.Join(listNodeIDs(config, down&members), " or ")
	switch {
	case voters.HasMajorityOf(members) && !config.IsRebuilding():
		return "the new set of the move has no majority, and the old set has one", "reelstore bucket abort-move " + config.Name
	case fenced != 0 && (voters | fenced).HasMajorityOf(members) && down&members != 0:
		return "an interrupted forced recovery may need its survivor: " + start + "; if that is impossible, force a recovery again", v.formatForceCommand(config)
	case !(voters | confirmed).HasMajorityOf(members) && (members&^down).HasRecoveryQuorumOf(members, lost|copied) && config.PartitionID != routing.SystemBucketID: // R12
		return "the sources that are up recover by themselves, provided that bucket " + routing.SystemBucketName + " serves", ""
	case (voters | confirmed).HasMajorityOf(members) || (members&^down).HasRecoveryQuorumOf(members, lost|copied) && lost == 0:
		return "the sources that are up recover by themselves", ""
	case intact.HasMajorityOf(members):
		if down&members == 0 && copied != 0 {
			start = "start the nodes on their original disks, force a recovery"
		} else if down&members == 0 { // R12 for the system bucket.
			start = "start every node of the cluster"
		}
		unproven := slices.Sorted(slices.Values(listNodeIDs(config, intact&^voters&^confirmed)))[:members.Count()/2+1-((voters|confirmed)&members).Count()]
		return fmt.Sprintf("%s, or confirm that the disk of %s was not restored from a backup", start, strings.Join(unproven, " and ")),
			"reelstore node confirm-disk " + strings.Join(unproven, " && reelstore node confirm-disk ")
	case config.GetMembers()&^down == 0:
		return "no copy is reachable: " + start, ""
	case down&members == 0:
		return "too few copies are intact; a forced recovery may lose writes", v.formatForceCommand(config)
	}
	return start + "; if that is impossible, force a recovery, which may lose writes", v.formatForceCommand(config)
}

func (v View) describeMove(config *routing.Config, incoming *CopyReport, now time.Time) string {
	description := fmt.Sprintf("moving from %s to %s", config.Move.From, config.Move.To)
	switch {
	case v.GetNode(config.Move.To).IsDown():
		return description + ", which is down"
	case incoming.Phase == PhaseScheduled && config.Move.ScheduledAt > now.UnixNano():
		return description + ": backfilled, and scheduled to switch at " + adminapi.DecodeTime(config.Move.ScheduledAt).Format(time.RFC3339)
	case incoming.Phase != "":
		description += ": " + incoming.Phase
	}
	if incoming.WaitReason != "" {
		description += " (" + incoming.WaitReason + ")"
	}
	return description
}

// isSplitBlocked reports whether the keys that a joint split transfers lack a quorum.
func (v View) isSplitBlocked(config *routing.Config) bool {
	if config.GetSplitStep() != routing.SplitJoint {
		return false
	}
	child := config.GetChildView()
	return !child.HasQuorum(v.SelectVoters(config) | v.SelectVoters(child)&^config.GetAllSources())
}

func (v View) describeSplit(config *routing.Config) string {
	var descriptions []string
	for _, source := range config.Split.Sources {
		node, description := v.GetNode(source.NodeID), string(source.NodeID)
		if report := node.Copies[config.Split.ChildID]; node.IsDown() {
			description += " (down)"
		} else if report.WaitReason != "" {
			description += " (" + report.WaitReason + ")"
		}
		descriptions = append(descriptions, description)
	}
	return fmt.Sprintf("splitting at %q to %s", config.Split.Point, strings.Join(descriptions, ", "))
}

func listNodeIDs(config *routing.Config, set routing.Set) []string {
	var nodeIDs []string
	for index := range set.All() {
		nodeIDs = append(nodeIDs, string(config.Sources[index].NodeID))
	}
	return nodeIDs
}
