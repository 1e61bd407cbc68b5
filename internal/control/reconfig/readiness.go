package reconfig

import "time"

// blockedRecoveryDelay is the age from which a failing recovery is presumed to wait for another node or for an operator.
const blockedRecoveryDelay = 10 * time.Second

// CountRecoveries returns how many of this node's sources are recovering, or are listed under another incarnation, address
// or zone, and how many of those are blocked.
func (r *Reconfigurer) CountRecoveries() (count, blockedCount int) {
	for _, local := range r.Replicas.ListReplicas() {
		config := local.GetConfig()
		if phase, _ := r.selectStep(local, config); phase != phaseRecovery {
			continue
		}
		r.mutex.Lock()
		current := r.tasks[config.PartitionID]
		r.mutex.Unlock()
		if count++; current != nil && time.Since(current.startedAt) >= blockedRecoveryDelay && local.GetProgress().WaitReason != "" {
			blockedCount++
		}
	}
	return count, blockedCount
}
