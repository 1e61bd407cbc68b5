package replica

// inferSettledIncarnation completes the state of a recovering source that was stored without SettledIncarnation, from the
// config history. It skips unreadable configs: an earlier incarnation can only make more restores count.
func (r *Registry) inferSettledIncarnation(loaded *state) error {
	source := loaded.Config.FindSource(r.nodeID)
	if source == nil || !source.IsRecovering || loaded.SettledIncarnation != 0 {
		return nil
	}
	history, err := r.IterateHistory(loaded.SourceID)
	for config := range history {
		if config.Version >= loaded.Config.Version {
			continue
		}
		if earlier := config.FindSource(r.nodeID); earlier != nil && earlier.ID == source.ID && !earlier.IsRecovering {
			loaded.SettledIncarnation = earlier.Incarnation
			break
		}
	}
	return err
}
