package wire

// ClipConfigs applies routing.Config.ClipToPrefix to the configs in a handler's result, and returns its new error.
func ClipConfigs(prefix string, reply *Reply, err error) error {
	if err != nil {
		failure := *GetStatus(err) // The error may be shared.
		failure.Config = failure.Config.ClipToPrefix(prefix)
		return &failure
	}
	reply.Status.Config = reply.Status.Config.ClipToPrefix(prefix)
	if prefetch, isPrefetch := reply.Message.(*PrefetchReply); isPrefetch {
		kept := prefetch.Configs[:0]
		for index := range prefetch.Configs {
			if clipped := prefetch.Configs[index].ClipToPrefix(prefix); clipped != nil {
				kept = append(kept, *clipped)
			}
		}
		prefetch.Configs = kept
	}
	return nil
}
