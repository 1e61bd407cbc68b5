package reconfig

import "time"

// blockedRecoveryDelay is the age from which a failing recovery is presumed to wait for another node or for an operator.
const blockedRecoveryDelay = 10 * time.Second

// CountRecoveries returns how many of this node's sources are suspended or recovering, or are listed under another incarnation, address
// or zone. It omits the blocked ones, so that a few waiting buckets do not keep whole nodes out of service.
func (r *Reconfigurer) CountRecoveries() (count int) {
	for _, local := range r.Replicas.ListReplicas() {
		config := local.GetConfig()
		if local.IsSuspended() && time.Since(r.resumption.startedAt) < blockedRecoveryDelay {
			count++
			continue
		}
		if phase, _ := r.selectStep(local, config); phase != phaseRecovery {
			continue
		}
		r.mutex.Lock()
		current := r.tasks[config.PartitionID]
		r.mutex.Unlock()
		if current == nil || time.Since(current.startedAt) < blockedRecoveryDelay || local.GetProgress().WaitReason == "" {
			count++
		}
	}
	return count
}
